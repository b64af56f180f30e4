package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Message;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Position;
import io.fencepost.targets.ConnectionPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;

/** Gives a test nodes named a, b and so on, and stops them. */
abstract class Stations {
  static final String HOST = "127.0.0.1";
  static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final String STALL_PATIENCE = "fencepost.stall.patience.ms";

  final ClaimedPorts ports = new ClaimedPorts();
  ConnectionPolicy policy = ConnectionPolicy.DEFAULT;
  private final List<Station> started = new ArrayList<>();

  /** For a test in which nobody falls silent. */
  static void outlastStalls() {
    System.setProperty(STALL_PATIENCE, String.valueOf(2 * PATIENCE.toMillis()));
  }

  static void until(Callable<Boolean> condition) {
    await().atMost(PATIENCE).pollInterval(Duration.ofMillis(10)).until(condition);
  }

  /** Of nodes at those ports, which all share a group. */
  static Charter charter(int... ports) {
    Charter.Builder charter = Charter.newBuilder().setClusterId("ward").setFoundingId(1);
    ShardLayout.Builder shard = charter.addShardsBuilder();
    for (int node = 0; node < ports.length; node++) {
      charter.addMembers(
          Member.newBuilder().setName(name(node)).setReplicationAddress(HOST + ":" + ports[node]));
      shard.addReplicas(name(node));
    }
    return charter.build();
  }

  private static String name(int node) {
    return Character.toString('a' + node);
  }

  static byte[] noise(int bytes, long seed) {
    byte[] noise = new byte[bytes];
    new Random(seed).nextBytes(noise);
    return noise;
  }

  /** It brings one entry, with that index. */
  static Append append(long index, int bytes, long commitIndex) {
    Entry entry = new Entry(new Position(1, index), ByteString.copyFrom(noise(bytes, index)), null);
    return new Append(1, 0, new Position(1, index - 1), List.of(entry), commitIndex);
  }

  /** Sends it until it arrives. */
  static void pass(Station from, Station to, int group, Message message) {
    until(() -> from.send(to, group, message) && to.messages().contains(message));
  }

  /** Until each connection from the one to the other is open. */
  static void awaitLines(Station from, Station to) {
    to.heardLeads.clear();
    until(
        () -> {
          from.transport.leadsChanged();
          return from.hears(to)
              && to.hears(from)
              && to.heardLeads.size() == Station.GROUPS
              && from.transport.hasRoomToCatchUp(to.id);
        });
  }

  Charter pair() {
    return charter(ports.get(0), ports.get(1));
  }

  Station start(int node) {
    return start(pair(), node);
  }

  Station start(Charter charter, int node) {
    return start(charter, node, ports.get(node), 2, new KeptEchoes());
  }

  Station start(Charter charter, int node, int port, int loops, Echoes.Memory memory) {
    Station station = new Station(charter, name(node), port, loops, policy, memory);
    started.add(station);
    return station;
  }

  @AfterEach
  void stopAll() {
    System.clearProperty(STALL_PATIENCE);
    started.forEach(Station::close);
    ports.close();
    started.forEach(station -> assertThat(station.crashes).isEmpty());
  }
}
