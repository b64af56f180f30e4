package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.disk.Notes;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EchoesTest {
  private static final List<String> ADDRESSES = List.of("127.0.0.1:1", "127.0.0.1:2");

  @TempDir Path folder;
  private final FailureLatch latch = new FailureLatch();

  @Test
  void aProcessThatWentBackCannotCountItsWayUp() {
    EchoBeats peer = start(1, Optional.empty());
    EchoBeats snapshot = start(0, Optional.empty());
    exchange(snapshot, peer, 5);
    ReplicaMark stale = peer.own();
    exchange(start(0, Optional.empty()), peer, 2);
    for (int i = 0; i < 100; i++) {
      assertThat(snapshot.accept(stale)).isTrue();
    }

    assertThat(snapshot.accept(peer.own())).isFalse();
    assertThat(latch.isTripped()).isTrue();
    assertThat(snapshot.accept(stale)).as("any later beat").isFalse();
  }

  @Test
  void aNoteThatWentBackRaisesOneAlarmOnly() {
    EchoBeats peer = start(1, Optional.empty());
    exchange(start(0, Optional.of(folder)), peer, 5);
    exchange(start(0, Optional.empty()), peer, 2);
    assertThat(start(0, Optional.of(folder)).accept(peer.own())).isFalse();
    exchange(start(0, Optional.of(folder)), peer, 5);
  }

  /** A wire ends with either of its processes, and each new one's first beat is fresh. */
  @Test
  void noLossDelayOrRestartRaisesTheAlarm() throws IOException {
    Random random = new Random(1);
    List<Optional<Path>> notes = new ArrayList<>();
    List<EchoBeats> nodes = new ArrayList<>();
    List<List<ReplicaMark>> underWayTo = List.of(new ArrayList<>(), new ArrayList<>());
    for (int node = 0; node < 2; node++) {
      notes.add(Optional.of(Files.createTempDirectory(folder, "")));
      nodes.add(start(node, notes.get(node)));
    }
    for (int step = 0; step < 20_000; step++) {
      int node = random.nextInt(2);
      List<ReplicaMark> inbox = underWayTo.get(node);
      if (random.nextInt(200) == 0) {
        if (random.nextBoolean()) {
          notes.set(node, Optional.of(Files.createTempDirectory(folder, "")));
        }
        nodes.set(node, start(node, notes.get(node)));
        underWayTo.forEach(List::clear);
        exchange(nodes.get(node), nodes.get(1 - node), 1);
      } else if (inbox.isEmpty() || random.nextBoolean()) {
        inbox.add(nodes.get(1 - node).own());
      } else {
        assertThat(nodes.get(node).accept(inbox.remove(random.nextInt(inbox.size())))).isTrue();
      }
    }
    assertThat(latch.isTripped()).isFalse();
  }

  @Test
  void anEarlierVersionAndAnotherClusterAreNeitherCountedNorRefused() {
    EchoBeats node = start(0, Optional.empty());
    EchoBeats stranger = start("another", 1, Optional.empty());
    exchange(start("another", 0, Optional.empty()), stranger, 9);
    assertThat(node.accept(ReplicaMark.getDefaultInstance())).isTrue();
    exchange(node, stranger, 2);
    assertThat(node.own().getEchoesList()).isEmpty();
  }

  private static void exchange(EchoBeats one, EchoBeats other, int times) {
    for (int i = 0; i < times; i++) {
      assertThat(one.accept(other.own())).isTrue();
      assertThat(other.accept(one.own())).isTrue();
    }
  }

  private EchoBeats start(int node, Optional<Path> notes) {
    return start("cluster", node, notes);
  }

  private EchoBeats start(String cluster, int node, Optional<Path> notes) {
    Charter.Builder charter = Charter.newBuilder().setClusterId(cluster);
    ADDRESSES.forEach(it -> charter.addMembers(Member.newBuilder().setReplicationAddress(it)));
    return new EchoBeats(
        new Roster(charter.build()), ADDRESSES.get(node), Notes.open(notes, node), latch);
  }
}
