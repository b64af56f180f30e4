package io.fencepost.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.NodeHealth;
import io.fencepost.protocol.QueuedBytes;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A replica that is short of room, beside two that are well. Its reserve is 800 bytes. */
class ParticipationTest {
  private static final int GROUP = 3;
  private static final Room JUST_SHORT = new Room(790, 800, true);

  private final Participation part = new Participation(GROUP, new FailureLatch());

  @Test
  void itComesBackForAsLongAsItHoldsABacklogThatTheOthersHaveDelivered() {
    assertThat(standsAside(1_000, queuing(1_000), JUST_SHORT)).isTrue();
    assertThat(standsAside(1_000, queuing(900), JUST_SHORT)).as("with little to gain").isTrue();

    assertThat(standsAside(1_000, queuing(500), JUST_SHORT)).as("once half is delivered").isFalse();
    assertThat(part.bytesForCopy(JUST_SHORT)).isEqualTo(390);
    assertThat(part.ailment()).isEqualTo(Ailment.SHORT_OF_DISK);

    assertThat(standsAside(500, queuing(500), JUST_SHORT)).as("once it has caught up").isTrue();
    assertThat(part.bytesForCopy(JUST_SHORT)).isZero();
    assertThat(standsAside(500, queuing(0), JUST_SHORT)).isFalse();
    assertThat(standsAside(50, queuing(0), JUST_SHORT)).as("with an everyday queue").isTrue();
  }

  @Test
  void aBacklogThatStillWaitsDoesNotHideOneThatWasDelivered() {
    for (long waiting : List.of(0L, 400L, 1_000_000L)) {
      Map<Integer, Long> own = Map.of(1, waiting, 2, 300L);
      assertThat(standsAside(own, queuing(own), JUST_SHORT)).isTrue();
      assertThat(standsAside(own, queuing(waiting), JUST_SHORT)).isFalse();
      assertThat(standsAside(own, queuing(waiting + 300), JUST_SHORT))
          .as("if the other has grown by as much")
          .isTrue();
    }
  }

  @Test
  void lessThanHalfIsEnoughIfTheRestCanBeWrittenAnew() {
    assertThat(standsAside(500, queuing(390), JUST_SHORT)).isFalse();
    assertThat(standsAside(510, queuing(400), JUST_SHORT)).isTrue();
  }

  @Test
  void itSpendsNoMoreThanHalfOfItsReserveOnThat() {
    assertThat(standsAside(1_000, queuing(0), new Room(400, 800, true))).isTrue();
  }

  @Test
  void peersThatDoNotTellOfTheirQueuesHaveDeliveredNothing() {
    assertThat(standsAside(1_000, NodeHealth.getDefaultInstance(), JUST_SHORT)).isTrue();
  }

  private boolean standsAside(long queuedBytes, NodeHealth others, Room room) {
    return standsAside(Map.of(1, queuedBytes), others, room);
  }

  private boolean standsAside(Map<Integer, Long> queuedBytes, NodeHealth others, Room room) {
    NodeHealth own = queuing(queuedBytes).toBuilder().setShortOfDisk(true).build();
    Map<String, NodeHealth> heard = Map.of("a", own, "b", others, "c", others);
    part.noteQueued(queuedBytes);
    part.judge(new Verdicts("a", heard, heard.keySet()), List.of("a", "b", "c"), false, room);
    return part.standsAside();
  }

  private static NodeHealth queuing(long bytes) {
    return queuing(Map.of(1, bytes));
  }

  private static NodeHealth queuing(Map<Integer, Long> bytes) {
    QueuedBytes queued = QueuedBytes.newBuilder().putAllByDatabase(bytes).build();
    return NodeHealth.newBuilder().putQueuedBytes(GROUP, queued).build();
  }
}
