package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.NamedNode;
import io.fencepost.protocol.ReplicaMark;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestartGuardTest {
  private static final Mark FAR_AHEAD = new Mark(99, 99, 99);
  private static final Mark LEVEL = new Mark(2, 2, 5);

  private final RestartGuard guard = new RestartGuard("b", floor -> {});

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
    guard.hear("e", answer(Mark.ORIGIN, Disk.NEW));
    assertThat(guard.mayVoteFor(new Mark(1, 0, 0))).isTrue();
  }

  @Test
  void anOverrideKeepsTheMarksHeardSoFar() {
    hear(new Mark(3, 3, 8), "b", "a");
    assertThat(guard.override(List.of("e"))).isTrue();
    assertThat(guard.waitingFor()).isEmpty();
    long nextTerm = guard.floor().term() + 1;
    assertThat(guard.mayVoteFor(new Mark(nextTerm, 3, 7))).isFalse();
    assertThat(guard.mayVoteFor(new Mark(nextTerm, 3, 8))).isTrue();
    assertThat(guard.mayVoteFor(new Mark(1_000, 3, 8))).as("a term of the silent").isFalse();
  }

  @Test
  void afterAnOverrideOnlyAnEntryOfItsLeaptTermsIsKnownToBeNew() {
    hear(new Mark(3, 3, 8), "b", "a");
    assertThat(guard.override(List.of("e"))).isTrue();
    long leapt = guard.floor().term();
    assertThat(guard.mayHaveReplayedBefore(9, leapt)).as("an entry since the override").isFalse();
    assertThat(guard.mayHaveReplayedBefore(9, 3)).as("an entry of the silent node").isTrue();
    assertThat(guard.mayHaveReplayedBefore(9, 0)).as("an entry whose term is unknown").isTrue();
    assertThat(guard.mayHaveReplayedBefore(8, leapt)).as("an entry that was heard of").isTrue();
  }

  @Test
  void anOverrideThatLowersTheFloorKnowsItsEntriesToBeNewToo() {
    hear(new Mark(3, 3, 8), "b", "a", "c", "d");
    hear(new Mark(3, 3, 50), "e");
    assertThat(guard.leapDownTo(new Mark(3, 3, 8))).isTrue();
    long leapt = guard.floor().term();
    assertThat(guard.mayHaveReplayedBefore(9, leapt)).as("an entry since the override").isFalse();
    assertThat(guard.mayHaveReplayedBefore(9, 3)).as("an entry of the silent node").isTrue();
    assertThat(guard.mayHaveReplayedBefore(9, 0)).as("an entry whose term is unknown").isTrue();
    assertThat(guard.mayHaveReplayedBefore(8, leapt)).as("an entry that was heard of").isTrue();
  }

  @Test
  void lostDisksAreAskedAgainUntilAllButOneHaveCaughtUp() {
    loseDisks("b", "a", "c");
    hear(new Mark(2, 2, 5), "d", "e");
    assertThat(guard.lostDisks()).containsExactly("a", "b", "c");
    assertThat(guard.waitingFor()).containsExactly("a", "c", "d", "e");
    loseDisks("c");
    hear(new Mark(2, 2, 6), "a", "d", "e");
    assertThat(guard.lostDisks()).containsExactly("b", "c");
    hear(new Mark(2, 2, 6), "a", "c", "d", "e");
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
    loseDisks("b");
    beRebuilding("a", "c");
    hear(new Mark(2, 2, 5), "d", "e");
    assertThat(guard.isWaiting()).isTrue();
    loseDisks("a", "c");
    hear(new Mark(2, 2, 6), "d", "e");
    assertThat(guard.isWaiting()).as("beside lost disks with no floor, it may be old").isTrue();
    beRebuilding("a", "c");
    hear(new Mark(2, 2, 6), "d", "e");
    assertThat(guard.floor()).isEqualTo(new Mark(4, 2, 6));
  }

  @Test
  void whomItMustHearFollowsTheAnswers() {
    guard.hear("b", settledAt(0, voter("a", 1), voter("b", 1), voter("c", 1)).build());
    guard.hear("c", settledAt(0, voter("a", 7), voter("c", 7), learner("d", 7)).build());
    assertThat(guard.waitingFor()).containsExactly("a", "d");
    guard.hear("d", settledAt(9, voter("b", 9), voter("c", 9), voter("d", 9)).build());
    assertThat(guard.isWaiting()).as("a snapshot has released it from a").isFalse();
  }

  @Test
  void onlyASnapshotProvesARemovalAndAnyLaterMentionUndoesIt() {
    guard.hear("b", settledAt(0, voter("a", 8), voter("b", 7), voter("c", 8)).build());
    assertThat(guard.proofOfRemoval()).isEmpty();
    guard.hear("a", settledAt(8, voter("a", 8), voter("c", 8)).build());
    assertThat(guard.proofOfRemoval()).isPresent();
    guard.hear("c", settledAt(8, voter("a", 9), voter("c", 9), learner("b", 9)).build());
    assertThat(guard.proofOfRemoval()).isEmpty();
  }

  @Test
  void aLearnersEmptyDiskIsNoSecondLostDisk() {
    NamedNode[] members = {voter("a", 7), voter("b", 7), learner("d", 7)};
    guard.hear("b", settledAt(0).setLogIndex(0).setLostDisk(true).build());
    guard.hear("d", settledAt(0).setLogIndex(0).setLostDisk(true).build());
    guard.hear("a", settledAt(0, members).build());
    assertThat(guard.isWaiting()).isFalse();
  }

  @Test
  void aReviewSkipsALogOnlyIfItWasIdleInTheRoundBefore() {
    ReplicaMark usual = settledAt(0, voter("b", 7), learner("d", 7)).build();
    ReplicaMark ahead = usual.toBuilder().setLogIndex(30).build();
    guard.hear("b", usual);
    guard.hear("d", ahead);
    for (long expected : new long[] {30, usual.getLogIndex()}) {
      RestartGuard review = guard.forReview();
      review.hear("b", usual);
      review.hear("d", ahead.toBuilder().setIdle(true).build());
      guard.reviewed(review);
      assertThat(review.floor().logIndex()).isEqualTo(expected);
    }
  }

  /**
   * a and b saved an update, and began to remove c. b came back on an old disk and a on an empty
   * one, so only c has the update, and it can no longer stand.
   */
  @Test
  void aLogThatAReviewLeavesOutEndsNoDoubt() {
    Mark withUpdate = new Mark(2, 2, 8);
    ReplicaMark idle = answer(withUpdate, Disk.KEPT).toBuilder().setIdle(true).build();
    ReplicaMark emptied = withFloor(answer(Mark.ORIGIN, Disk.LOST), withUpdate);
    hearOldDiskBeside(guard, emptied, idle);
    assertThat(guard.floor()).isEqualTo(withUpdate);

    RestartGuard review = guard.forReview();
    hearOldDiskBeside(review, emptied, idle);
    guard.lowerTo(review.floor());
    assertThat(guard.mayVoteFor(new Mark(3, 2, 5))).as("a vote for a log without it").isFalse();
    assertThat(review.lostDisks()).containsExactly("a");
  }

  @Test
  void aReplicaWhoseOwnLogReachesItsFloorIsNotInDoubtThoughThatLogIsLeftOut() {
    Mark uncommitted = new Mark(2, 2, 8);
    ReplicaMark idle = withFloor(answer(uncommitted, Disk.KEPT), uncommitted);
    idle = idle.toBuilder().setIdle(true).build();
    ReplicaMark running = answer(LEVEL, Disk.KEPT);
    guard.hear("b", answer(Mark.ORIGIN, Disk.LOST));
    guard.hear("c", idle);
    hear(LEVEL, "a", "d", "e");

    RestartGuard review = guard.forReview();
    review.hear("b", withFloor(answer(Mark.ORIGIN, Disk.LOST), uncommitted));
    review.hear("c", idle);
    Stream.of("a", "d", "e").forEach(node -> review.hear(node, running));
    assertThat(review.floor()).isEqualTo(LEVEL);
  }

  private void hearOldDiskBeside(RestartGuard round, ReplicaMark fromA, ReplicaMark fromC) {
    round.hear("b", guard.describeIn(answer(LEVEL, Disk.KEPT).toBuilder()).build());
    round.hear("a", fromA);
    round.hear("c", fromC);
    Stream.of("d", "e").forEach(node -> round.hear(node, answer(LEVEL, Disk.KEPT)));
  }

  @Test
  void anOverrideDropsTheLogOfANodeThatHasSinceFallenSilent() {
    hear(new Mark(3, 3, 8), "b", "a");
    hear(new Mark(4, 3, 9), "e");
    assertThat(guard.override(List.of("c", "d", "e"))).isTrue();
    assertThat(guard.acceptsLogOf(new Mark(3, 3, 8))).isTrue();
  }

  /** That one was not listed, and leapt to a clock that was as far ahead as a clock can be. */
  @Test
  void anOverrideLeapsPastOneThatItHasMissed() {
    long mostOfALeapThen = Duration.ofNanos(Long.MAX_VALUE).toMillis() * 100 + 400_000;
    hear(new Mark(3, 3, 8), "b", "a");
    List<String> silent = List.of("c", "d", "e");
    guard.leapBeyond(Overrides.lastTerm(Overrides.add(Charter.getDefaultInstance(), silent, 3)));
    guard.override(silent);
    assertThat(guard.mayFollow(mostOfALeapThen)).as("a leader from the earlier override").isFalse();
  }

  @Test
  void aDiskThatNamesNobodyElseMustHearTheVotersOfTheCharter() {
    guard.askIfAlone(List.of("a", "b", "c"));
    guard.hear("b", settledAt(0, voter("b", 1)).build());
    assertThat(guard.waitingFor()).containsExactly("a", "c");
  }

  @Test
  void aLostDiskWaitsWhileAnotherHasNoFloor() {
    loseDisks("b");
    guard.hear("a", answer(LEVEL, Disk.KEPT).toBuilder().setRestarted(true).build());
    hear(LEVEL, "c", "d", "e");
    assertThat(guard.lostDisks()).containsExactly("b");
    guard.hear("a", withFloor(answer(LEVEL, Disk.KEPT), LEVEL));
    hear(LEVEL, "c", "d", "e");
    assertThat(guard.isWaiting()).isFalse();
  }

  @Test
  void aKeptDiskWaitsUntilSomeLogReachesTheFloorOfALostOne() {
    guard.hear("b", guard.describeIn(answer(LEVEL, Disk.KEPT).toBuilder()).build());
    ReplicaMark lost = withFloor(answer(Mark.ORIGIN, Disk.LOST), new Mark(7, 2, 6));
    guard.hear("a", lost);
    hear(LEVEL, "c", "d", "e");
    assertThat(guard.lostDisks()).containsExactly("a");
    guard.hear("a", lost);
    hear(new Mark(2, 2, 6), "c", "d", "e");
    assertThat(guard.floor()).as("with the term of a's floor").isEqualTo(new Mark(7, 2, 6));
  }

  @Test
  void aFounderThatHasNeverRunIsNotInDoubt() {
    guard.founding();
    guard.hear("b", guard.describeIn(answer(Mark.ORIGIN, Disk.NEW).toBuilder()).build());
    loseDisks("a");
    hear(Mark.ORIGIN, "c", "d", "e");
    assertThat(guard.isWaiting()).isFalse();
  }

  private static ReplicaMark withFloor(ReplicaMark answer, Mark floor) {
    return answer.toBuilder().setFloor(floor.toMessage(Disk.KEPT)).build();
  }

  private static ReplicaMark.Builder settledAt(long index, NamedNode... members) {
    return new Mark(2, 2, 20)
        .toMessage(Disk.KEPT)
        .setSettledIndex(index)
        .addAllMembers(List.of(members));
  }

  private static NamedNode voter(String node, long index) {
    return learner(node, index).toBuilder().setVoterAt(index).build();
  }

  private static NamedNode learner(String node, long index) {
    return NamedNode.newBuilder().setAddress(node).setNamedAt(index).build();
  }

  private static ReplicaMark answer(Mark mark, Disk disk) {
    ReplicaMark.Builder answer = mark.toMessage(disk);
    Stream.of("a", "b", "c", "d", "e").forEach(node -> answer.addMembers(voter(node, 1)));
    return answer.build();
  }

  private void beRebuilding(String... nodes) {
    for (String node : nodes) {
      guard.hear(node, withFloor(answer(Mark.ORIGIN, Disk.LOST), LEVEL));
    }
  }

  private void loseDisks(String... nodes) {
    for (String node : nodes) {
      guard.hear(node, answer(Mark.ORIGIN, Disk.LOST));
    }
  }

  private void hear(Mark mark, String... nodes) {
    for (String node : nodes) {
      guard.hear(node, answer(mark, Disk.KEPT));
    }
  }
}
