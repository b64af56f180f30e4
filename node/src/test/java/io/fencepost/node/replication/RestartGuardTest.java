package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RestartGuardTest {
  private static final Mark FAR_AHEAD = new Mark(99, 99, 99);

  private final RestartGuard guard = new RestartGuard(List.of("a", "c", "d", "e"));

  @Test
  void aMajorityOfTheOthersIsNotEnough() {
    hear(new Mark(2, 2, 5), "b", "a", "c", "d", "d");
    assertThat(guard.waitingFor()).containsExactly("e");
    assertThat(guard.mayVoteFor(FAR_AHEAD)).isFalse();
    assertThat(guard.acceptsLogOf(FAR_AHEAD)).isFalse();
    assertThat(guard.mayFollow(99)).isFalse();
  }

  @Test
  void theFloorIsTheHighestTermWithTheBestLog() {
    hear(new Mark(7, 2, 50), "b", "a", "c", "d");
    hear(new Mark(4, 3, 10), "e");
    assertThat(guard.mayVoteFor(new Mark(8, 3, 10))).isTrue();
    assertThat(guard.mayVoteFor(new Mark(7, 3, 10))).as("it may have voted in term 7").isFalse();
    assertThat(guard.mayVoteFor(new Mark(8, 3, 9))).isFalse();
    assertThat(guard.mayVoteFor(new Mark(8, 2, 50))).isFalse();
    assertThat(guard.mayFollow(7)).isTrue();
    assertThat(guard.mayFollow(6)).isFalse();
  }

  @Test
  void lateMarksDoNotMoveTheFloor() {
    hear(new Mark(2, 2, 5), "b", "a", "c", "d", "e");
    hear(FAR_AHEAD, "a");
    assertThat(guard.floor()).isEqualTo(new Mark(2, 2, 5));
  }

  @Test
  void aLaterFloorLowersOnlyTheLogAndNeverToNothing() {
    hear(new Mark(7, 2, 5), "b", "a", "c", "d", "e");
    assertThat(guard.lowerTo(FAR_AHEAD)).isFalse();
    assertThat(guard.lowerTo(Mark.ORIGIN)).isFalse();
    assertThat(guard.lowerTo(new Mark(3, 2, 4))).isTrue();
    assertThat(guard.floor()).isEqualTo(new Mark(7, 2, 4));
  }

  @Test
  void emptyDisksAreAskedAgainUntilOneHasTheShard() {
    hear(Mark.ORIGIN, "b", "a", "c", "d", "e");
    assertThat(guard.waitingFor()).containsExactly("a", "c", "d", "e");
    assertThat(guard.override(List.of("e"))).isFalse();
    hear(new Mark(2, 2, 5), "a");
    hear(Mark.ORIGIN, "c", "d", "e");
    assertThat(guard.isWaiting()).isFalse();
  }

  @Test
  void oneFounderMakesEmptyDisksANewShard() {
    hear(Mark.ORIGIN, "b", "a", "c", "d");
    guard.hear("e", Mark.ORIGIN, Disk.NEW);
    assertThat(guard.mayVoteFor(new Mark(1, 0, 0))).isTrue();
  }

  @Test
  void anOverrideKeepsTheMarksHeardSoFar() {
    hear(new Mark(3, 3, 8), "b", "a");
    assertThat(guard.override(List.of("e"))).isTrue();
    assertThat(guard.waitingFor()).isEmpty();
    assertThat(guard.mayVoteFor(new Mark(4, 3, 7))).isFalse();
    assertThat(guard.mayVoteFor(new Mark(4, 3, 8))).isTrue();
  }

  @Test
  void aMajorityOfLostDisksIsAskedAgainUntilOneHasCaughtUp() {
    loseDisks("b", "a", "c");
    hear(new Mark(2, 2, 5), "d", "e");
    assertThat(guard.lostDisks()).containsExactly("a", "b", "c");
    assertThat(guard.waitingFor()).containsExactly("a", "c", "d", "e");
    loseDisks("c");
    hear(new Mark(2, 2, 6), "a", "d", "e");
    assertThat(guard.floor()).isEqualTo(new Mark(2, 2, 6));
  }

  @Test
  void aMajorityOfLostDisksIsOverriddenOnlyIfAllSkipTokensAndThenEndsTheTerm() {
    loseDisks("b", "a", "c");
    hear(new Mark(2, 2, 5), "d", "e");
    assertThat(guard.override(List.of("e"))).isFalse();
    assertThat(guard.override(List.of("not a replica"))).isTrue();
    assertThat(guard.mayFollow(2)).isFalse();
  }

  @Test
  void aDamagedReplicaGoesOnOnlyIfAnotherHasAllThatItHad() {
    guard.recall(new Mark(4, 2, 6));
    loseDisks("b", "a", "c");
    hear(new Mark(2, 2, 5), "d", "e");
    assertThat(guard.isWaiting()).isTrue();
    loseDisks("a", "c");
    hear(new Mark(2, 2, 6), "d", "e");
    assertThat(guard.floor()).isEqualTo(new Mark(4, 2, 6));
  }

  private void loseDisks(String... nodes) {
    for (String node : nodes) {
      guard.hear(node, Mark.ORIGIN, Disk.LOST);
    }
  }

  private void hear(Mark mark, String... nodes) {
    for (String node : nodes) {
      guard.hear(node, mark, Disk.KEPT);
    }
  }
}
