package io.fencepost.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.wire.Frame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The real network thread and sockets, against a port that accepts and then says nothing. */
class UnreachableClusterTest {
  private final ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final String address = "127.0.0.1:" + silent.getLocalPort();
  private final Fencepost client = Fencepost.connect(address);

  UnreachableClusterTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    client.close();
    silent.close();
  }

  @Test
  void updateIsRefusedAtItsTimeoutAndNamesTheNodeThatWasTried() {
    Options brief = Options.DEFAULTS.withTimeout(Duration.ofMillis(300));
    assertThatThrownBy(() -> client.update("patient/42", brief, record -> Change.delete("lab")))
        .hasMessageContaining(address)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refused -> assertThat(refused.code()).isEqualTo(Code.NO_QUORUM));
  }

  @Test
  void aConnectionThatStaysSilentIsMadeAnew() throws IOException {
    silent.setSoTimeout(60_000);
    try (Socket first = silent.accept();
        Socket second = silent.accept()) {
      assertThat(first.isConnected()).isTrue();
      assertThat(second.getInputStream().read()).isEqualTo(Frame.HELLO);
    }
  }

  @Test
  void aServerThatIsNoNodeIsNamedAsSuch() throws IOException {
    silent.setSoTimeout(60_000);
    try (Socket first = silent.accept()) {
      first.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
      try (Socket second = silent.accept()) {
        assertThat(second.isConnected()).isTrue();
        Options brief = Options.DEFAULTS.withTimeout(Duration.ofMillis(1));
        assertThatThrownBy(() -> client.get("patient/42", brief))
            .hasMessageContaining("does not speak Fencepost's wire");
      }
    }
  }

  @Test
  void interruptEndsABlockingCallWithItsTrueOutcomeAndStaysSet() {
    Options endless = Options.DEFAULTS.withTimeout(Duration.ofDays(1));
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> client.lock("patient/42", endless))
        .isInstanceOf(RefusedException.class);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void completionsDoNotRunOnTheNetworkThread() {
    var read = client.getAsync("patient/42");
    var thread = read.handle((record, failure) -> Thread.currentThread().getName());
    client.close();
    // Joining may make this very thread run the handler, which is fine too.
    assertThat(thread.join()).doesNotStartWith("fencepost-client");
  }
}
