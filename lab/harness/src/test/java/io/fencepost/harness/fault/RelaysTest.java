package io.fencepost.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RelaysTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private static final class TestWay implements Pump.Way {
    volatile boolean cut;
    volatile long delayNanos;

    @Override
    public boolean isCut() {
      return cut;
    }

    @Override
    public long delayNanos() {
      return delayNanos;
    }
  }

  private final Relays relays = new Relays();
  private final TestWay there = new TestWay();
  private final Socket caller = new Socket();
  private Socket callee;

  @BeforeEach
  void connect() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      var address = (InetSocketAddress) server.getLocalSocketAddress();
      var anyPort = new InetSocketAddress(LOOPBACK, 0);
      caller.connect(relays.open(anyPort, address, there, new TestWay()).localAddress());
      callee = server.accept();
    }
  }

  @AfterEach
  void close() throws IOException {
    caller.close();
    callee.close();
    relays.close();
  }

  @Test
  void aCutIsSilentInOneDirectionAndLosesNoByte() throws IOException {
    byte[] sent = new byte[20 << 20];
    new Random(1).nextBytes(sent);
    there.cut = true;
    CompletableFuture<Void> sending = CompletableFuture.runAsync(() -> sendAndClose(sent));

    callee.getOutputStream().write(7);
    assertThat(caller.getInputStream().read()).isEqualTo(7);
    callee.setSoTimeout(200);
    assertThatThrownBy(callee.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

    there.cut = false;
    callee.setSoTimeout(0);
    assertThat(callee.getInputStream().readAllBytes()).isEqualTo(sent);
    sending.join();
  }

  @Test
  void aDelayHoldsBytesBack() throws IOException {
    there.delayNanos = 200_000_000;
    long sentNanos = System.nanoTime();

    sendAndClose(new byte[] {7});

    assertThat(callee.getInputStream().readAllBytes()).containsExactly(7);
    assertThat(System.nanoTime() - sentNanos).isGreaterThanOrEqualTo(there.delayNanos);
  }

  @Test
  void connectingToTheBlackHoleHangs() throws IOException {
    try (BlackHole hole = new BlackHole();
        Socket socket = new Socket()) {
      assertThatThrownBy(() -> socket.connect(new InetSocketAddress(LOOPBACK, hole.port()), 200))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  private void sendAndClose(byte[] bytes) {
    try {
      caller.getOutputStream().write(bytes);
      caller.shutdownOutput();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
