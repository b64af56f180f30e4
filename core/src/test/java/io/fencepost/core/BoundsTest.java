package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundsTest {
  @Test
  void aFullQueueTurnsAwayOnlyItsOwnEntitysCallers() {
    LoneShard shard = new LoneShard(Map.of("maxWaitersPerEntity", 1));
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    long waiter = shard.send(lock(PATIENT));

    assertBusy(shard.ask(lock(PATIENT)));
    assertBusy(shard.ask(patch("key", increment("records"))));
    assertThat(shard.ask(lock("patient/7")).hasGranted()).isTrue();

    shard.ask(commit(token, part("records", "{}")));
    assertThat(shard.answerTo(waiter).hasGranted()).isTrue();
  }

  @Test
  void aPatchThatWasTurnedAwayCanBeSentAgain() {
    LoneShard shard = new LoneShard(Map.of("maxWaitersPerEntity", 0));
    shard.ask(lock(PATIENT));
    assertBusy(shard.ask(patch("key", increment("records"))));

    shard.pass(ofSeconds(3));

    assertThat(shard.ask(patch("key", increment("records"))).hasSaved()).isTrue();
  }

  @Test
  void aHotEntityLeavesRoomForOthersToWait() {
    LoneShard shard = new LoneShard(Map.of("maxWaiters", 100));
    for (int caller = 0; caller < 100; caller++) {
      shard.send(lock(PATIENT));
    }
    assertBusy(shard.ask(lock(PATIENT)));

    shard.ask(lock("patient/7"));
    long waiter = shard.send(lock("patient/7"));
    shard.pass(ofSeconds(3));

    assertThat(shard.answerTo(waiter).hasGranted()).isTrue();
  }

  @Test
  void abandonedLocksFillTheTableOnlyUntilTheirLeasesEnd() {
    LoneShard shard = new LoneShard(Map.of("maxLocks", 2));
    shard.ask(lock("patient/1"));
    shard.ask(lock("patient/2"));
    assertBusy(shard.ask(lock(PATIENT)));

    shard.pass(ofSeconds(3));

    assertThat(shard.ask(lock(PATIENT)).hasGranted()).isTrue();
  }

  @Test
  void aFullDiskRefusesNewWritesWithoutUsingUpTheirKeysAndStillGivesReceipts() {
    LoneShard shard = new LoneShard(Map.of());
    assertThat(shard.ask(patch("before", increment("records"))).hasSaved()).isTrue();
    shard.fillDisksOf("node-2");

    Failure patch = shard.ask(patch("key", increment("records"))).getFailure();
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    Failure commit = shard.ask(commit(token, part("pharmacy", "1"))).getFailure();

    assertThat(List.of(commit, patch))
        .allMatch(failure -> failure.getCode() == Code.BUSY && !failure.getSettled())
        .allMatch(failure -> failure.getDetail().contains("disk of node-2"));
    assertThat(shard.ask(patch("before", increment("records"))).hasSaved()).isTrue();
    shard.fillDisksOf();
    assertThat(shard.ask(commit(token, part("pharmacy", "1"))).hasSaved()).isTrue();
    assertThat(shard.ask(patch("key", increment("records"))).hasSaved()).isTrue();
  }

  @Test
  void aFullBacklogRefusesWholeUpdatesThatNameItsDatabaseAndNoOthers() {
    LoneShard shard = new LoneShard(Map.of("backlogBudgetBytes", 10_000));
    Part large = part("pharmacy", "\"" + "x".repeat(9_500) + "\"");
    assertThat(update(shard, large).hasSaved()).isTrue();

    Failure commit = update(shard, part("records", "1"), part("pharmacy", "1")).getFailure();
    Failure patch = shard.ask(patch("key", increment("pharmacy"))).getFailure();

    assertThat(List.of(commit, patch))
        .allMatch(failure -> failure.getCode() == Code.BACKLOG_FULL && failure.getSettled());
    Granted next = shard.ask(lock(PATIENT)).getGranted();
    assertThat(next.getRecord().getPartsList()).containsExactly(large);
    assertThat(shard.ask(commit(next.getToken(), part("records", "1"))).hasSaved()).isTrue();

    shard.bringPharmacyBack();
    shard.pass(ofSeconds(1));
    assertThat(update(shard, part("pharmacy", "1")).hasSaved()).isTrue();
    assertThat(shard.ask(patch("key", increment("pharmacy"))).getFailure()).isEqualTo(patch);
    assertThat(patch.getDetail()).contains("use a new idempotency key");
    assertThat(commit.getDetail()).doesNotContain("key");
  }

  @Test
  void aFullBacklogRefusesNoPatchThatOnlyTestsItsPart() {
    LoneShard shard = new LoneShard(Map.of("backlogBudgetBytes", 10_000));
    update(shard, part("pharmacy", "{\"ward\":7,\"note\":\"" + "x".repeat(9_500) + "\"}"));
    Part condition = part("pharmacy", "[{\"op\":\"test\",\"path\":\"/ward\",\"value\":7}]");

    assertThat(shard.ask(patch("first", increment("pharmacy"))).getFailure().getCode())
        .isEqualTo(Code.BACKLOG_FULL);
    assertThat(shard.ask(patch("second", condition, increment("records"))).hasSaved()).isTrue();
  }

  @Test
  void aFullBacklogLeavesAHealthyDatabaseItsRoomForUpdatesOnTheirWay() {
    LoneShard shard = new LoneShard(Map.of("backlogBudgetBytes", 10_000));
    update(shard, part("pharmacy", "\"" + "x".repeat(9_500) + "\""));
    Part report = part("records", "\"" + "x".repeat(2_000) + "\"");
    update(shard, report);
    shard.pass(ofSeconds(5));
    shard.holdAnswers();

    for (int sent = 0; sent < 3; sent++) {
      assertThat(update(shard, report).hasSaved()).isTrue();
    }
    shard.pass(ofSeconds(5));

    assertThat(update(shard, report).getFailure().getCode())
        .as("once they have gone to disk")
        .isEqualTo(Code.BACKLOG_FULL);
  }

  @Test
  void theAgeOfABacklogIncludesTheTimeWithoutALeader() {
    LoneShard shard = new LoneShard(Map.of());
    update(shard, part("pharmacy", "1"));
    shard.pass(ofSeconds(5));

    shard.interruptReign(ofSeconds(10), Duration.ZERO);

    assertThat(shard.pharmacyQueue().getOldestMs()).isEqualTo(15_000);
  }

  @Test
  void andAnOutageAfterWhichALeaderDiedBeforeItsReignBegan() {
    LoneShard shard = new LoneShard(Map.of());
    update(shard, part("pharmacy", "1"));
    shard.pass(ofSeconds(5));
    shard.freeze(ofSeconds(25));

    shard.restartAsFollowerIn(2, Duration.ZERO);

    assertThat(shard.pharmacyQueue().getOldestMs()).isEqualTo(30_000);
  }

  @Test
  void aReplicaFromASnapshotStillGoesByTheLeaderThatItSawAndNotByAWrongClock() {
    LoneShard shard = new LoneShard(Map.of());
    update(shard, part("pharmacy", "1"));
    shard.pass(ofSeconds(5));

    shard.restartAsFollowerIn(1, Duration.ofHours(25));

    assertThat(shard.pharmacyQueue().getOldestMs()).isBetween(5_000L, 7_000L);
  }

  @Test
  void andAStallAfterWhichTheOldLeaderWasHeardOnceMore() {
    LoneShard shard = new LoneShard(Map.of());
    update(shard, part("pharmacy", "1"));
    shard.pass(ofSeconds(5));
    shard.stallSyncs();
    shard.send(patch("late", increment("records")));

    shard.freeze(ofSeconds(20));
    shard.resumeOnly(1);
    shard.interruptReign(ofSeconds(1), Duration.ZERO);

    assertThat(shard.pharmacyQueue().getOldestMs()).as("the age").isBetween(26_000L, 28_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 25})
  void aWrongWallClockHardlyChangesTheAgeOfABacklog(int hoursOff) {
    LoneShard shard = new LoneShard(Map.of());
    update(shard, part("pharmacy", "1"));
    shard.pass(ofSeconds(5));

    shard.interruptReign(ofSeconds(10), Duration.ofHours(hoursOff));

    assertThat(shard.pharmacyQueue().getOldestMs()).isBetween(15_000L, 17_000L);
  }

  @Test
  void aWallClockThatIsAFewMillisecondsBehindAddsNothingToIt() {
    LoneShard shard = new LoneShard(Map.of());
    update(shard, part("pharmacy", "1"));
    shard.pass(ofSeconds(5));

    shard.interruptReign(ofSeconds(10), Duration.ofMillis(-3));

    assertThat(shard.pharmacyQueue().getOldestMs()).isBetween(14_997L, 15_000L);
  }

  @Test
  void norDoReignsThatBeginWhileEntriesAreOnTheirWay() {
    LoneShard shard = new LoneShard(Map.of());
    update(shard, part("pharmacy", "1"));
    for (int reign = 0; reign < 9; reign++) {
      shard.pass(ofSeconds(1));
      shard.stallSyncs();
      shard.pass(Duration.ofMillis(500));
      shard.send(patch("late-" + reign, increment("records")));
      shard.pass(Duration.ofMillis(500));
      shard.beginAnotherReign();
      shard.resume();
    }

    assertThat(shard.pharmacyQueue().getOldestMs()).isEqualTo(18_000);
  }

  @Test
  void aLeaderSaysHowLongTheFirstInALocksQueueHasWaited() {
    LoneShard shard = new LoneShard(Map.of());
    shard.ask(Requests.lock(Requests.PATIENT));
    shard.send(patch("first", increment("records")));
    shard.pass(ofSeconds(1));
    shard.send(patch("second", increment("records")));
    shard.pass(Duration.ofMillis(500));
    assertThat(shard.report().getLongestWaitMs()).isEqualTo(1_500);

    shard.pass(ofSeconds(1));
    assertThat(shard.report().getLongestWaitMs()).as("after the lease").isZero();
  }

  @Test
  void aCommitToAnUnknownDatabaseLeavesTheGrantStanding() {
    LoneShard shard = new LoneShard(Map.of());
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();

    assertThat(shard.ask(commit(token, part("morgue", "1"))).getFailure().getCode())
        .isEqualTo(Code.UNKNOWN_DATABASE);
    assertThat(shard.ask(commit(token, part("records", "1"))).hasSaved()).isTrue();
  }

  @Test
  void aTurnCannotUseMoreTokensThanItWasGranted() {
    LoneShard shard = new LoneShard(Map.of());
    Request.Builder turn =
        commit(shard.ask(lock(PATIENT)).getGranted().getToken(), part("records", "1"));
    turn.getCommitBuilder().addUpdatesBuilder().addParts(part("records", "2"));

    assertThat(shard.ask(turn).getFailure().getCode()).isEqualTo(Code.INVALID);
  }

  private static Response update(LoneShard shard, Part... parts) {
    return shard.ask(commit(shard.ask(lock(PATIENT)).getGranted().getToken(), parts));
  }

  private static void assertBusy(Response response) {
    assertThat(response.getFailure().getCode()).isEqualTo(Code.BUSY);
    assertThat(response.getFailure().getSettled()).isFalse();
  }
}
