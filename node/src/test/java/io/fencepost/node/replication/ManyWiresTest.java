package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.util.Endpoint;
import io.fencepost.node.ClaimedPorts;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ManyWiresTest {
  private static final int MOST_WIRES = 4;

  private final List<Socket> wires = new ArrayList<>();

  @Test
  void thePortTakesMoreWiresForEachReplica() throws IOException {
    try (ClaimedPorts ports = new ClaimedPorts();
        PeerServer server =
            new PeerServer(
                new Endpoint("127.0.0.1", ports.get(0)),
                "127.0.0.1",
                Optional.empty(),
                call -> Optional.empty(),
                group -> {},
                Beats.EMPTY)) {
      server.makeRoomFor(MOST_WIRES, 2);

      int served = 0;
      while (served < 100 && isServed(ports.get(0))) {
        served++;
      }

      assertThat(served).isEqualTo(MOST_WIRES + 2 * 8);
    } finally {
      for (Socket wire : wires) {
        wire.close();
      }
    }
  }

  /** A wire that is served begins with a beat. */
  private boolean isServed(int port) throws IOException {
    Socket wire = new Socket("127.0.0.1", port);
    wires.add(wire);
    return wire.getInputStream().read() >= 0;
  }
}
