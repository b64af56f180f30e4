package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.health.Watchdog;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RelocationTest {
  /** They fill many reads, and many records of TLS, which all arrive with the first byte. */
  private static final int REQUESTS = 1_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionsMoveToTheLoopsInTurnAndLoseNoByte(boolean secure, @TempDir Path folder)
      throws IOException {
    Optional<Tls> tls =
        secure
            ? Optional.of(
                Tls.read(new Authority().issue(folder.resolve("node"), Role.NODE.toString())))
            : Optional.empty();
    SocketFactory sockets =
        tls.<SocketFactory>map(it -> it.context().getSocketFactory())
            .orElse(SocketFactory.getDefault());
    Set<Optional<Loop>> servedOn = ConcurrentHashMap.newKeySet();
    try (Loops loops = new Loops(2, new Watchdog());
        ApiServer server =
            new ApiServer(
                nodeOn(loops, servedOn),
                new ConnectionPolicy(Optional.empty(), Set.of(), AllowedHosts.ANY, tls),
                new InetSocketAddress("127.0.0.1", 0),
                List.of(),
                2)) {
      server.start();
      for (int i = 0; i < 10; i++) {
        try (Socket socket = sockets.createSocket("127.0.0.1", server.port())) {
          DataInputStream in =
              new DataInputStream(new BufferedInputStream(socket.getInputStream()));
          askAndCheck(socket, in, List.of(Frame.hello()));
          askAndCheck(socket, in, List.of());
        }
      }
      assertThat(servedOn).containsOnly(Optional.of(loops.at(0)), Optional.of(loops.at(1)));
    }
  }

  @Test
  void aConnectionIsClosedWhileTooManyWaitForTheirLoops() {
    try (Loops loops = new Loops(1, new Watchdog())) {
      Semaphore room = new Semaphore(0);
      EmbeddedChannel channel = new EmbeddedChannel();

      channel.pipeline().addLast(new Relocation(loops.at(0), ChannelDuplexHandler::new, room));

      assertThat(channel.isOpen()).isFalse();
      assertThat(room.availablePermits()).isZero();
    }
  }

  private static Host nodeOn(Loops loops, Set<Optional<Loop>> servedOn) {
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
