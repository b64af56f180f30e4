package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.Closer;
import io.fencepost.protocol.Echo;
import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.raft.Message.Check;
import io.fencepost.raft.NodeId;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.testbed.Authority;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import javax.net.ServerSocketFactory;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever is not the very peer that was meant gets nothing. */
class StrangersTest extends Stations {
  private static final SocketFactory PLAIN = SocketFactory.getDefault();
  private static final Greeting FROM_B =
      Greeting.newBuilder()
          .setVersion(Greetings.VERSION + 1)
          .setOldestVersion(Greetings.VERSION)
          .setClusterId("ward")
          .setFoundingId(1)
          .setFrom("b")
          .setTo("a")
          .setLoops(1)
          .build();
  private static final List<UnaryOperator<Greeting.Builder>> FLAWS =
      List.of(
          it -> it.setClusterId("another"),
          it -> it.setFoundingId(2),
          it -> it.setTo("c"),
          it -> it.setFrom("z"),
          it -> it.setFrom("a"),
          it -> it.setVersion(0),
          it -> it.setVersion(2).setOldestVersion(2),
          it -> it.setOldestVersion(Greetings.VERSION + 1),
          it -> it.setLoops(0));

  @TempDir Path folder;

  @Test
  void onlyAMemberOfThisFoundingThatMeansThisNodeIsAnswered() throws IOException {
    start(0);
    until(() -> isAnswered(PLAIN, FROM_B));

    for (UnaryOperator<Greeting.Builder> flaw : FLAWS) {
      Greeting flawed = flaw.apply(FROM_B.toBuilder()).build();
      assertThat(isAnswered(PLAIN, flawed)).as("an answer to %s", flawed).isFalse();
    }
    assertThat(isAnswered(PLAIN, FROM_B.toBuilder().setSlot(3).build())).isFalse();
  }

  @Test
  void whoeverElseAnswersAtAPeersAddressIsSentNothing() throws IOException {
    try (ServerSocket port = listen(ServerSocketFactory.getDefault(), 1)) {
      Station a = start(charter(ports.get(0), ports.get(1), ports.get(2)), 0);

      assertThat(isSentMore(port, it -> it.setFrom("c"))).as("another member is served").isFalse();
      for (UnaryOperator<Greeting.Builder> flaw : FLAWS) {
        assertThat(isSentMore(port, flaw)).isFalse();
      }
      // This comes last, since the node then opens further connections, on which it is quiet.
      until(() -> isSentMore(port, it -> it));
      assertThat(a.transport.isHeard(new NodeId("b"), 0)).as("one that only greets").isFalse();
    }
  }

  @Test
  void aGreetingThatShowsThisMachineToBeSetBackIsNotAnswered() throws IOException {
    Station a = start(0);
    until(() -> isAnswered(PLAIN, FROM_B));
    Greeting proof = FROM_B.toBuilder().setEcho(Echo.newBuilder().setHeard(9)).build();

    assertThat(isAnswered(PLAIN, proof)).as("an answer after the proof").isFalse();
    until(a.latch::isTripped);
  }

  @Test
  void aCopyOfANodeCannotSpeakWhileTheNodeDoes() throws IOException {
    outlastStalls();
    awaitLines(start(0), start(1));

    assertThat(isAnswered(PLAIN, FROM_B)).isFalse();
  }

  @Test
  void neitherNoiseNorSilentCallersKeepAPeerOut() throws IOException {
    Station a = start(0);
    try (Closer silent = Closer.create()) {
      assertThat(isAnswered(PLAIN, noise(10_000, 1))).isFalse();
      for (int i = 0; i <= Door.MOST_UNKNOWN; i++) {
        silent.register(new Socket(HOST, ports.get(0)));
      }

      pass(start(1), a, 0, new Check(1, 1));
    }
  }

  @Test
  void aHostThatIsNotAllowedIsNeverTried() throws IOException {
    List<String> allowed = List.of(HOST + ":" + ports.get(0), HOST + ":" + ports.get(1));
    policy = new ConnectionPolicy(Optional.empty(), Set.of(), AllowedHosts.of(allowed));
    try (ServerSocket port = listen(ServerSocketFactory.getDefault(), 2)) {
      awaitLines(start(charter(ports.get(0), ports.get(1), ports.get(2)), 0), start(1));

      port.setSoTimeout(1);
      assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(port::accept);
    }
  }

  @Test
  void withTlsThePortSpeaksToNodesAlone() throws Exception {
    Authority authority = new Authority();
    Tls node = useTls(authority);
    SSLContext anonymous = SSLContext.getInstance("TLS");
    anonymous.init(new KeyManager[0], new TrustManager[] {node.trustManager()}, null);
    Station a = start(0);
    until(() -> isAnswered(node.context().getSocketFactory(), FROM_B));

    assertThat(isAnswered(PLAIN, FROM_B)).isFalse();
    assertThat(isAnswered(anonymous.getSocketFactory(), FROM_B)).isFalse();
    for (Path other :
        List.of(
            authority.issue(folder.resolve("application"), "application"),
            authority.issue(folder.resolve("operator"), "operator"),
            authority.issueForged(folder.resolve("forged")),
            authority.issueExpired(folder.resolve("expired")))) {
      assertThat(isAnswered(Tls.read(other).context().getSocketFactory(), FROM_B))
          .as("an answer to the %s", other.getFileName())
          .isFalse();
    }
    pass(start(1), a, 0, append(1, 200_000, 0));
  }

  @Test
  void aNodeFinishesNoHandshakeWithAnImpostor() throws IOException {
    Authority authority = new Authority();
    useTls(authority);
    start(0);
    for (Path impostor :
        List.of(
            authority.issue(folder.resolve("operator"), "operator"),
            authority.issueForged(folder.resolve("forged")),
            authority.issueExpired(folder.resolve("expired")),
            authority.issueForElsewhere(folder.resolve("elsewhere")))) {
      try (ServerSocket port = listen(Tls.read(impostor).context().getServerSocketFactory(), 1);
          SSLSocket socket = (SSLSocket) port.accept()) {
        assertThatIOException().as("%s", impostor.getFileName()).isThrownBy(socket::startHandshake);
      }
    }
  }

  private Tls useTls(Authority authority) {
    Tls node = Tls.read(authority.issue(folder.resolve("node"), "node"));
    policy = new ConnectionPolicy(Optional.empty(), Set.of(), AllowedHosts.ANY, Optional.of(node));
    return node;
  }

  private ServerSocket listen(ServerSocketFactory kind, int node) throws IOException {
    return kind.createServerSocket(ports.get(node), 50, InetAddress.getByName(HOST));
  }

  private boolean isAnswered(SocketFactory kind, Greeting greeting) throws IOException {
    return isAnswered(kind, bytesOf(greeting));
  }

  private boolean isAnswered(SocketFactory kind, byte[] bytes) throws IOException {
    try (Socket socket = kind.createSocket(HOST, ports.get(0))) {
      return getsAByte(socket, bytes);
    }
  }

  private static boolean isSentMore(ServerSocket port, UnaryOperator<Greeting.Builder> change)
      throws IOException {
    try (Socket socket = port.accept()) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      byte[] head = new byte[in.readInt() - Frame.PREFIX_BYTES];
      in.skipNBytes(Frame.PREFIX_BYTES - Integer.BYTES);
      in.readFully(head);
      long line = Head.parseFrom(head).getGreeting().getLine();
      return getsAByte(socket, bytesOf(change.apply(FROM_B.toBuilder().setLine(line)).build()));
    }
  }

  private static boolean getsAByte(Socket socket, byte[] said) {
    try {
      socket.getOutputStream().write(said);
      return socket.getInputStream().read() >= 0;
    } catch (IOException cutOff) {
      return false;
    }
  }

  private static byte[] bytesOf(Greeting greeting) {
    return Ear.bytesOf(Frame.of(Head.newBuilder().setGreeting(greeting)));
  }
}
