package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.testbed.Authority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String HOST = "127.0.0.1";

  private final Authority authority = new Authority();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final PeerClient client = new PeerClient();
  private final List<Future<?>> serving = new ArrayList<>();
  @TempDir Path folder;
  private Tls node;

  @BeforeEach
  void issue() throws IOException {
    node = Tls.read(authority.issue(folder.resolve("node"), "node"));
    client.connectOnlyTo(AllowedHosts.ANY, Optional.of(node));
  }

  @AfterEach
  void close() {
    client.shutdown();
    threads.shutdown();
  }

  @Test
  void thePortSpeaksToNodesAlone() throws Exception {
    SSLContext anonymous = SSLContext.getInstance("TLS");
    anonymous.init(new KeyManager[0], new TrustManager[] {node.trustManager()}, null);
    try (ClaimedPorts ports = new ClaimedPorts();
        PeerServer unused = serverAt(ports.get(0))) {
      Endpoint peer = new Endpoint(HOST, ports.get(0));
      await().atMost(PATIENCE).until(() -> hearsABeat(node.context().getSocketFactory(), peer));
      await().atMost(PATIENCE).until(() -> connect(peer));

      assertThat(hearsABeat(SocketFactory.getDefault(), peer)).as("one who stays silent").isFalse();
      assertThat(hearsABeat(anonymous.getSocketFactory(), peer)).isFalse();
      for (Path other :
          List.of(
              authority.issue(folder.resolve("application"), "application"),
              authority.issue(folder.resolve("operator"), "operator"),
              authority.issueForged(folder.resolve("forged")),
              authority.issueExpired(folder.resolve("expired")))) {
        assertThat(hearsABeat(Tls.read(other).context().getSocketFactory(), peer))
            .as("%s", other.getFileName())
            .isFalse();
      }
    }
  }

  @Test
  void aReplicaFinishesNoHandshakeWithAnImpostor() throws IOException {
    for (Path impostor :
        List.of(
            authority.issue(folder.resolve("operator"), "operator"),
            authority.issueForged(folder.resolve("forged")),
            authority.issueExpired(folder.resolve("expired")),
            authority.issueForElsewhere(folder.resolve("elsewhere")))) {
      try (SSLServerSocket port =
          (SSLServerSocket)
              Tls.read(impostor).context().getServerSocketFactory().createServerSocket()) {
        port.bind(new InetSocketAddress(HOST, 0));
        PeerClient caller = new PeerClient();
        caller.connectOnlyTo(AllowedHosts.ANY, Optional.of(node));
        caller.connectForCalls(new Endpoint(HOST, port.getLocalPort()));
        try (SSLSocket socket = (SSLSocket) port.accept()) {
          assertThatIOException()
              .as("%s", impostor.getFileName())
              .isThrownBy(socket::startHandshake);
        } finally {
          caller.shutdown();
        }
      }
    }
  }

  @Test
  void messagesOfAnySizeArriveWholeAndInOrder() throws Exception {
    // Each handshake has a deadline, which the loading of classes is not to use up.
    try (ClaimedPorts ports = new ClaimedPorts();
        PeerServer unused = serverAt(ports.get(0))) {
      await().atMost(PATIENCE).until(() -> connect(new Endpoint(HOST, ports.get(0))));
    }
    Random random = new Random(0);
    List<Message> sent = new ArrayList<>();
    List<Message> received = new CopyOnWriteArrayList<>();
    try (ServerSocketChannel port =
            ServerSocketChannel.open().bind(new InetSocketAddress(HOST, 0));
        SocketChannel near = SocketChannel.open(port.getLocalAddress());
        SocketChannel far = port.accept()) {
      Future<Seal> accepted = threads.submit(() -> Seal.shakeHands(far, node.serverEngine()));
      Wire sender = new Wire(near, Seal.shakeHands(near, node.clientEngine(HOST, 1)));
      Wire receiver = new Wire(far, accepted.get());
      serve(sender, (call, message) -> {});
      for (int call = 0; call < 400; call++) {
        int[] sizes = {0, random.nextInt(70_000), (128 << 10) - random.nextInt(40), 3 << 20};
        byte[] data = new byte[sizes[random.nextInt(call % 20 == 0 ? 4 : 3)]];
        random.nextBytes(data);
        sent.add(
            GetFileResponse.newBuilder().setEof(false).setData(ByteString.copyFrom(data)).build());
        assertThat(sender.send(call, sent.get(call))).isTrue();
        if (call == 200) {
          serve(receiver, (number, message) -> received.add(message));
        }
      }
      await()
          .atMost(PATIENCE)
          .until(() -> received.size() == sent.size() || serving.stream().anyMatch(Future::isDone));
      sender.close();
      receiver.close();
      for (Future<?> wire : serving) {
        wire.get();
      }
      assertThat(received.equals(sent)).isTrue();
    }
  }

  private void serve(Wire wire, Wire.Receiver receiver) {
    serving.add(
        threads.submit(
            () -> {
              wire.serve(receiver);
              return null;
            }));
  }

  private PeerServer serverAt(int port) {
    return new PeerServer(
        new Endpoint(HOST, port),
        HOST,
        Optional.of(node),
        call -> Optional.empty(),
        group -> {},
        Beats.EMPTY);
  }

  private boolean connect(Endpoint peer) {
    client.connect(peer);
    return client.checkConnection(peer);
  }

  /** The port sends one as soon as it has a wire. */
  private static boolean hearsABeat(SocketFactory caller, Endpoint peer) throws IOException {
    try (Socket socket = caller.createSocket(HOST, peer.getPort())) {
      return socket.getInputStream().read() >= 0;
    } catch (SSLException | SocketException refused) {
      return false;
    }
  }
}
