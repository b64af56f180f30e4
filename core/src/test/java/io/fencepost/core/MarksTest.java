package io.fencepost.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.marks.LastMark;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ShardMark;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarksTest {
  private final MarkedShard node = new MarkedShard();

  @BeforeEach
  void start() {
    startOn(List.of());
    node.pass(1_000);
  }

  @Test
  void aDatabaseGetsNoUpdateThatItsMarkDoesNotCoverAndDelaysNoOther() {
    node.records.hung = true;
    node.save("records");
    long token = node.save("pharmacy");
    node.pass(1_000);

    assertThat(node.records.tokens).isEmpty();
    assertThat(node.pharmacy.tokens).containsExactly(token);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDatabaseThatGoesBackToBeforeAnAdoptionRaisesTheAlarm(boolean hadAMark) {
    Database.Builder records = Database.newBuilder().setId(1).setName("records");
    node.shard.adoptDatabases(1, List.of(records.setImporting(true).build()));
    node.pass(1_000);
    ShardMark backup = markOf(node.records);
    assertThat(node.read().getRecord().getPartsCount()).isOne();
    node.pass(1_000);
    startOn(node.log);
    node.pass(10_000);
    assertThat(node.shard.report().orElseThrow().getQueues(0).hasAlarm()).isFalse();

    node.records.marks.compute(backup.getShard(), (shard, mark) -> hadAMark ? backup : null);
    LastMark last = node.shard.lastMark().orElseThrow();
    assertThat(last.changeOf(records.build(), List.copyOf(node.records.marks.values())))
        .as("A last mark that would hide it")
        .isEmpty();
    node.pass(5_000);
    assertThat(node.shard.report().orElseThrow().getQueues(0).hasAlarm()).isTrue();
  }

  @Test
  void aDatabaseWithoutUpdatesIsMarkedOnASlowBeatAndOnceASecondWhileTheShardIsIdle() {
    int before = node.pharmacy.markCalls;
    for (int i = 0; i < 100; i++) {
      node.save("records"); // In 1.5 s.
    }
    int lastUpdateAt = node.log.size();
    node.pass(400);
    assertThat(markOf(node.pharmacy).getIndex()).isGreaterThanOrEqualTo(lastUpdateAt);
    assertThat(node.pharmacy.markCalls - before).isBetween(6, 8);

    int calls = node.pharmacy.markCalls;
    for (int second = 0; second < 60; second++) {
      int copyEndsAt = node.log.size();
      node.pass(1_000);
      assertThat(markOf(node.pharmacy).getIndex()).isGreaterThan(copyEndsAt);
    }
    assertThat(node.pharmacy.markCalls - calls).isBetween(60, 61);
    assertThat(node.shard.outline().getSilentList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIsLoggedThatADatabaseTakesNoMarksButNotAtOnce(boolean hangs) {
    node.pharmacy.hung = hangs;
    node.pharmacy.down = !hangs;
    node.save("records");
    node.pass(1_000);
    assertThat(node.shard.outline().getSilentList()).as("As in a power cut").isEmpty();
    node.pass(1_000);
    assertThat(node.shard.outline().getSilentList()).containsExactly(2);

    startOn(node.log);
    node.pass(500);
    assertThat(node.shard.outline().getSilentList()).as("In the next reign").containsExactly(2);

    node.pharmacy.hung = false;
    node.pharmacy.down = false;
    startOn(node.log);
    node.pass(500);
    assertThat(node.shard.outline().getSilentList()).isEmpty();
  }

  @Test
  void aDatabaseThatIsResumedStaysSilentUntilItTakesAMark() {
    pausePharmacy(true);
    node.pass(2_000);
    node.pharmacy.down = true;

    pausePharmacy(false);

    assertThat(node.shard.outline().getSilentList()).containsExactly(2);
  }

  @Test
  void aPausedDatabaseIsLeftAloneAndMarkedAnewAfterItsRestore() {
    ShardMark backup = markOf(node.pharmacy);
    node.save("pharmacy");
    node.pass(500);
    pausePharmacy(true);
    int calls = node.pharmacy.markCalls;
    node.save("pharmacy");
    node.pass(2_000);
    assertThat(node.pharmacy.markCalls).isEqualTo(calls);

    node.pharmacy.marks.put(0, backup);
    pausePharmacy(false);
    node.pass(1_000);

    assertThat(node.pharmacy.tokens).hasSize(2);
    assertThat(markOf(node.pharmacy).getIndex()).isGreaterThan(backup.getIndex());
    assertServes();
  }

  @Test
  void aLostPastThatTurnsUpLateStopsItsDatabaseAndTheShardUntilANewHistory() {
    long lost = loseAnUpdateWhileBothAreDown();
    for (int i = 0; i < 50; i++) {
      node.save("records"); // The log gets longer than the lost one was.
    }

    node.records.down = false;
    node.pass(2_000);
    assertThat(node.records.tokens).containsExactly(lost);
    assertRefuses();

    node.records.down = true;
    startOn(node.log);
    assertRefuses();

    long ceiling = node.shard.tokenCeiling();
    node.history = 7;
    node.records.down = false;
    node.pharmacy.down = false;
    node.pass(2_000);
    assertThat(node.save("records")).isGreaterThan(ceiling + Shard.FORGOTTEN_TOKENS);
    node.pass(2_000);
    assertThat(node.records.tokens).hasSize(52);
    assertThat(markOf(node.pharmacy).getHistory()).isEqualTo(7);
  }

  @Test
  void afterThatAnUpdateWithALostTokenIsNotTakenForARepeat() {
    loseAnUpdateWhileBothAreDown();
    node.records.tokens.add(node.save("records")); // As if the lost past had drawn it too.
    node.records.down = false;
    node.pass(2_000);

    node.history = 7;
    node.pass(2_000);

    QueueReport queue = node.shard.report().orElseThrow().getQueues(0);
    assertThat(queue.getParked()).isOne();
    assertThat(queue.hasAlarm()).isTrue();
  }

  @Test
  void anIdleShardNoticesItToo() {
    loseAnUpdateWhileBothAreDown();

    node.pharmacy.down = false;
    node.pass(2_000);

    assertThat(node.shard.lineage().lossShownBy()).contains("pharmacy");
    assertRefuses();
  }

  @Test
  void aCopyFromBeforeAnOverrideIsNotForgivenByIt() {
    List<LogEntry> copy = List.copyOf(node.log);
    node.history = 7;
    node.pass(1_000);

    node.history = 0;
    startOn(copy);
    node.pass(1_000);

    assertRefuses();
  }

  @Test
  void aLeaderThatWentBackWithinItsReignIsNoticedThoughItHasComeAsFarAgain() {
    node.pass(300);
    node.save("records");
    ShardMark.Builder forgotten = markOf(node.records).toBuilder();
    forgotten.getReignBuilder().setEntries(forgotten.getReign().getEntries() + 1);
    node.save("pharmacy");
    node.save("pharmacy"); // Both come before the next beat.
    List<Long> delivered = List.copyOf(node.records.tokens);
    node.records.marks.put(0, forgotten.build());

    node.save("records");
    node.pass(1_000);

    assertThat(node.records.tokens).isEqualTo(delivered);
    assertRefuses();
  }

  @Test
  void theMarkThatThisReignMadeForAnotherDatabaseInTheSameFenceShowsNoLoss() {
    node.pharmacy.down = true;
    node.pass(5_000);
    for (int i = 0; i < 3; i++) {
      node.save("records");
      node.pass(100);
    }
    node.pharmacy.marks.put(0, markOf(node.records));
    node.pharmacy.down = false;

    node.pass(2_000);

    assertServes();
  }

  @Test
  void theMarkOfAChildThatTheLogNeverHadCountsAndThatOfANeighbourDoesNot() {
    ShardMark.Builder child = markOf(node.records).toBuilder().setShard(1);
    child.getReignBuilder().setNumber(9);
    HashRange.Builder beyond = HashRange.newBuilder().setFrom(KeyHash.SPACE).setUntil(1L << 33);
    node.records.marks.put(1, child.setRange(beyond).build());
    startOn(node.log);
    node.pass(1_000);
    assertServes();

    node.records.marks.put(1, child.setRange(beyond.setFrom(KeyHash.SPACE / 2)).build());
    startOn(node.log);
    node.pass(1_000);
    assertRefuses();
  }

  @Test
  void aBackupOfADatabaseFromBeforeAllRememberedReignsRaisesNoAlarm() {
    ShardMark ancient = markOf(node.records);
    for (int term = 2; term < 1_100; term++) {
      node.shard.beganLeading(term, 0);
      node.pass(15);
    }
    assertThat(node.shard.image().get().getLineage().getReignsList())
        .hasSize(1_024)
        .doesNotContain(ancient.getReign());

    node.records.marks.put(0, ancient);
    node.save("records");
    node.pass(1_000);

    assertThat(node.records.tokens).hasSize(1);
    assertServes();
  }

  @Test
  void marksBeginOnALogThatHasNone() {
    MarkedShard upgraded = new MarkedShard();
    upgraded.history = 7;
    upgraded.startWithoutMarks(List.of());
    long first = upgraded.save("records");
    upgraded.pass(1_000);
    assertThat(upgraded.records.tokens).containsExactly(first);
    assertThat(upgraded.records.markCalls).isZero();

    upgraded.start(upgraded.log);
    upgraded.pass(1_000);

    assertThat(markOf(upgraded.records).getHistory()).isEqualTo(7);
    assertThat(upgraded.save("records")).isGreaterThan(first);
    assertThat(upgraded.shard.lineage().outline().getMarkedList()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpgradeThatWasRolledBackShowsALossOnlyIfItHadSavedSomething(boolean saved) {
    node.records.marks.clear();
    node.pharmacy.marks.clear();
    node.startWithoutMarks(List.of());
    node.save("records");
    List<LogEntry> copy = List.copyOf(node.log);
    startOn(copy);
    node.pass(1_000);
    if (saved) {
      node.save("records");
    }
    startOn(node.log);
    node.pass(1_000);

    node.startWithoutMarks(copy);
    node.save("records");
    startOn(node.log);
    node.pass(1_000);

    assertThat(node.read().hasRecord()).isEqualTo(!saved);
  }

  @Test
  void aStoreThatCannotKeepAnIdleMarkShowsNoLoss() {
    MarkedShard upgraded = new MarkedShard();
    upgraded.records.isEarlierVersion = true;
    upgraded.startWithoutMarks(List.of());

    upgraded.start(upgraded.log);
    upgraded.pass(1_000);

    assertThat(upgraded.read().hasRecord()).isTrue();
  }

  @Test
  void theLastMarkCoversEveryUpdateAndSparesPausedDatabasesAndOthersMarks() {
    pausePharmacy(true);
    node.pass(1_000);
    node.records.hung = true;
    node.save("pharmacy");
    node.shard.stoppedLeading();

    LastMark last = node.shard.lastMark().orElseThrow();
    assertThat(last.databases()).extracting(Database::getName).containsExactly("records");
    Database records = last.databases().get(0);
    ShardMark.Builder held = markOf(node.records).toBuilder();
    ShardMark next = last.changeOf(records, List.of(held.build())).orElseThrow().getNext();
    assertThat(next.getIndex()).isEqualTo(node.log.size()).isGreaterThan(held.getIndex());

    held.getReignBuilder().setNumber(next.getReign().getNumber() + 1);
    assertThat(last.changeOf(records, List.of(held.build()))).isEmpty();
  }

  @Test
  void anIdleLeaderNoticesTheMarkOfAFutureThatItHasLost() {
    ShardMark.Builder later = markOf(node.records).toBuilder();
    later.getReignBuilder().setNumber(9);
    node.records.marks.put(0, later.build());

    node.pass(2_000);

    assertRefuses();
  }

  @Test
  void aPausedDatabaseShowsEveryCopyFromBeforeItsPauseToBeOld() {
    int copyEndsAt = node.log.size();

    pausePharmacy(true);

    assertThat(markOf(node.pharmacy).getIndex()).isGreaterThan(copyEndsAt);
    assertThat(node.shard.outline().getPausedList()).containsExactly(2);
  }

  @Test
  void oneThatHangsIsPausedAllTheSame() {
    node.pharmacy.hung = true;

    pausePharmacy(true);
    node.pass(1_500);

    assertThat(node.shard.outline().getPausedList()).containsExactly(2);
  }

  @Test
  void whatWasSavedOnOldDisksSupersedesTheRowsOfTheLostPastOnly() {
    loseAnUpdateWhileBothAreDown();
    long saved = node.save("records");
    node.records.down = false;
    node.pass(2_000);
    node.history = 7;
    node.pass(2_000);

    assertThat(node.shard.lineage().supersedes(1, saved, saved + 1)).isTrue();
    assertThat(node.shard.lineage().supersedes(1, 1, 2)).isFalse();
    assertThat(node.shard.lineage().supersedes(1, saved, node.save("records"))).isFalse();
  }

  @Test
  void whatTheCopyHadQueuedSupersedesNoRow() {
    node.records.down = true;
    startOn(node.log);
    long queued = node.save("records");
    List<LogEntry> copy = List.copyOf(node.log);
    node.records.down = false;
    long lost = node.save("records");
    node.pass(3_000);

    startOn(copy);
    node.pass(1_000);

    assertRefuses();
    assertThat(node.shard.lineage().supersedes(1, queued, lost)).isFalse();
  }

  @Test
  void theAgeOfABacklogCountsAStopInWhichTheClockWasSetBack() {
    node.records.down = true;
    node.save("records");
    node.shard.stoppedLeading();
    node.pass(15_000);

    node.wallAheadMillis = -3_600_000;
    node.onStart = shard -> shard.recallClock(1, 0);
    startOn(node.log);

    assertThat(node.shard.report().orElseThrow().getQueues(0).getOldestMs())
        .isBetween(15_000L, 19_000L);
  }

  private long loseAnUpdateWhileBothAreDown() {
    List<LogEntry> copy = List.copyOf(node.log);
    long lost = node.save("records");
    node.pass(1_000);
    node.records.down = true;
    node.pharmacy.down = true;
    startOn(copy);
    assertServes();
    return lost;
  }

  private void startOn(List<LogEntry> disk) {
    node.start(disk);
  }

  private void pausePharmacy(boolean paused) {
    QueueControl pause =
        QueueControl.newBuilder().setDatabase("pharmacy").setPaused(paused).build();
    node.shard.control(pause, failure -> assertThat(failure).isEmpty());
    node.pass(50);
  }

  private void assertServes() {
    assertThat(node.read().hasRecord()).as("Whether a read is answered").isTrue();
  }

  private void assertRefuses() {
    assertThat(node.read().getFailure().getCode()).isEqualTo(Code.NO_QUORUM);
    assertThat(node.save("pharmacy")).isZero();
  }

  private static ShardMark markOf(MarkedShard.Department department) {
    return Objects.requireNonNull(department.marks.get(0));
  }
}
