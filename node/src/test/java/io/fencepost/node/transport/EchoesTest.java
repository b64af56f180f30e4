package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.health.FailureLatch;
import io.fencepost.protocol.Echo;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EchoesTest {
  /** What each of two nodes calls the other. */
  private static final long PEER = 1;

  private final FailureLatch latch = new FailureLatch();

  @Test
  void aProcessThatWentBackCannotCountItsWayUp() {
    Echoes peer = start(new KeptEchoes());
    Echoes snapshot = start(new KeptEchoes());
    exchange(snapshot, peer, 5);
    Echo stale = peer.toldTo(PEER);
    exchange(start(new KeptEchoes()), peer, 2);
    for (int i = 0; i < 100; i++) {
      assertThat(snapshot.hear(PEER, stale)).isTrue();
    }

    assertThat(snapshot.hear(PEER, peer.toldTo(PEER))).isFalse();
    assertThat(latch.isTripped()).isTrue();
    assertThat(snapshot.hear(PEER, stale)).as("any later beat").isFalse();
  }

  @Test
  void aNoteThatWentBackRaisesOneAlarmOnly() {
    Echoes peer = start(new KeptEchoes());
    KeptEchoes note = new KeptEchoes();
    exchange(start(note), peer, 5);
    exchange(start(new KeptEchoes()), peer, 2);

    assertThat(start(note).hear(PEER, peer.toldTo(PEER))).isFalse();
    assertThat(note.vouches).isFalse();
    exchange(start(note), peer, 5);
  }

  /** A connection ends with either of its processes, and each new one's greeting is fresh. */
  @Test
  void noLossDelayOrRestartRaisesTheAlarm() {
    Random random = new Random(1);
    KeptEchoes[] notes = {new KeptEchoes(), new KeptEchoes()};
    Echoes[] nodes = {start(notes[0]), start(notes[1])};
    List<List<Echo>> underWayTo = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 20_000; step++) {
      int node = random.nextInt(2);
      List<Echo> inbox = underWayTo.get(node);
      if (random.nextInt(200) == 0) {
        if (random.nextBoolean()) {
          notes[node] = new KeptEchoes();
        }
        nodes[node] = start(notes[node]);
        underWayTo.forEach(List::clear);
        exchange(nodes[node], nodes[1 - node], 1);
      } else if (inbox.isEmpty() || random.nextBoolean()) {
        inbox.add(nodes[1 - node].toldTo(PEER));
      } else {
        assertThat(nodes[node].hear(PEER, inbox.remove(random.nextInt(inbox.size())))).isTrue();
      }
    }
    assertThat(latch.isTripped()).isFalse();
  }

  @Test
  void aStrangerAndANumberThatNoCountReachesAreIgnored() {
    Echoes node = start(new KeptEchoes());
    exchange(node, start(new KeptEchoes()), 2);
    List<Echo> before = node.toldToAll();

    assertThat(node.hear(PEER + 1, Echo.newBuilder().setHeard(99).build())).isTrue();
    assertThat(node.hear(PEER, Echo.newBuilder().setHeard(Long.MAX_VALUE).build())).isTrue();

    assertThat(node.toldToAll()).isEqualTo(before);
  }

  private static void exchange(Echoes one, Echoes other, int times) {
    for (int i = 0; i < times; i++) {
      assertThat(one.hear(PEER, other.toldTo(PEER))).isTrue();
      assertThat(other.hear(PEER, one.toldTo(PEER))).isTrue();
    }
  }

  private Echoes start(KeptEchoes notes) {
    return new Echoes(node -> node == PEER, notes, latch);
  }
}
