package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.health.Watchdog;
import io.fencepost.node.loop.Lane;
import io.fencepost.node.loop.Loop;
import io.fencepost.node.loop.Loops;
import io.fencepost.node.routing.Router;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.tls.Role;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.protocol.wire.Frame;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.testbed.Authority;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RelocationTest {
  /** They fill many reads, and many records of TLS, which all arrive with the first byte. */
  private static final int REQUESTS = 1_000;

  private final Loops loops = new Loops(3, new Watchdog());
  private final Set<Optional<Loop>> servedOn = ConcurrentHashMap.newKeySet();

  @TempDir Path folder;

  @AfterEach
  void close() {
    loops.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionsMoveToTheLoopsInTurnAndLoseNoByte(boolean secure) throws IOException {
    Optional<Tls> tls = tlsIf(secure);
    try (ApiServer server = start(tls)) {
      for (int i = 0; i < 10; i++) {
        try (Socket socket = connect(server, tls)) {
          DataInputStream in = answersOn(socket);
          askAndCheck(socket, in, List.of(Frame.hello()));
          askAndCheck(socket, in, List.of());
        }
      }
      assertThat(servedOn).hasSameElementsAs(loops.all().stream().map(Optional::of).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusyConnectionLeavesEachLoopThatBeginsToLeadAndLosesNoByte(boolean secure)
      throws IOException {
    Optional<Tls> tls = tlsIf(secure);
    try (ApiServer server = start(tls);
        Socket socket = connect(server, tls)) {
      DataInputStream in = answersOn(socket);
      askAndCheck(socket, in, List.of(Frame.hello()));
      for (int move = 0; move < 40; move++) {
        // The first connection belongs to the first loop, unless that one leads.
        Lane lane = loops.laneFor(0);
        lane.setLeading(true);
        askUntilServedOn(loops.at(1), socket, in);
        lane.setLeading(false);
        askUntilServedOn(loops.at(0), socket, in);
      }
    }
  }

  @Test
  void aConnectionIsClosedWhileTooManyWaitForTheirLoops() {
    Semaphore room = new Semaphore(0);
    EmbeddedChannel channel = new EmbeddedChannel();

    channel.pipeline().addLast(new Relocation(loops.at(0), ChannelDuplexHandler::new, room));

    assertThat(channel.isOpen()).isFalse();
    assertThat(room.availablePermits()).isZero();
  }

  private void askUntilServedOn(Loop loop, Socket socket, DataInputStream in) throws IOException {
    do {
      servedOn.clear();
      askAndCheck(socket, in, List.of());
    } while (!servedOn.equals(Set.of(Optional.of(loop))));
  }

  private Optional<Tls> tlsIf(boolean secure) throws IOException {
    return secure
        ? Optional.of(Tls.read(new Authority().issue(folder.resolve("node"), Role.NODE.toString())))
        : Optional.empty();
  }

  private ApiServer start(Optional<Tls> tls) {
    ConnectionPolicy policy =
        new ConnectionPolicy(Optional.empty(), Set.of(), AllowedHosts.ANY, tls);
    ApiServer server =
        new ApiServer(node(), policy, new InetSocketAddress("127.0.0.1", 0), List.of(), 2);
    server.start();
    return server;
  }

  private static Socket connect(ApiServer server, Optional<Tls> tls) throws IOException {
    Socket socket =
        tls.<SocketFactory>map(it -> it.context().getSocketFactory())
            .orElse(SocketFactory.getDefault())
            .createSocket("127.0.0.1", server.port());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static DataInputStream answersOn(Socket socket) throws IOException {
    return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  private Host node() {
    return new UnfoundedNode() {
      @Override
      public Loops loops() {
        return loops;
      }

      @Override
      public Optional<Router> router() {
        servedOn.add(Loop.current());
        return Optional.empty();
      }
    };
  }

  private static void askAndCheck(Socket socket, DataInputStream in, List<Frame> first)
      throws IOException {
    List<Frame> frames = new ArrayList<>(first);
    Request.Builder read =
        Request.newBuilder().setEntity("p".repeat(100)).setRead(Read.newBuilder());
    for (int id = 1; id <= REQUESTS; id++) {
      frames.add(Frame.message(read.setId(id).build()));
    }
    socket.getOutputStream().write(Frame.encode(frames));
    for (int id = 1; id <= REQUESTS; id++) {
      assertThat(in.readUnsignedByte()).isEqualTo(Frame.MESSAGE);
      assertThat(Response.parseFrom(in.readNBytes(in.readInt())).getId()).isEqualTo(id);
    }
  }
}
