package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static io.fencepost.protocol.Request.OperationCase.RENEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedGrantTest extends ScriptedCluster {
  private static final Duration LONGEST_TURN =
      Duration.ofNanos((Turn.TICKS_TO_START + 1) * Turn.TICK_NANOS);
  private static final RuntimeException ALLERGY = new IllegalArgumentException("allergy");

  private final List<CompletableFuture<Change>> slowRuns = new ArrayList<>();

  private CompletableFuture<Result> writer() {
    return client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
  }

  private CompletableFuture<Result> reader() {
    return client.updateAsync(PATIENT, record -> Change.none());
  }

  private CompletableFuture<Result> thrower() {
    return client.updateAsync(
        PATIENT,
        record -> {
          throw ALLERGY;
        });
  }

  private CompletableFuture<Result> slowWriter() {
    return client.updateComposeAsync(
        PATIENT,
        record -> {
          CompletableFuture<Change> run = new CompletableFuture<>();
          slowRuns.add(run);
          return run;
        });
  }

  private void writerThatHoldsTheLoopFor(Duration time) {
    client.updateAsync(
        PATIENT,
        record -> {
          loop.freeze(time);
          return noteVersion(record);
        });
  }

  private void finishSlowRun(int number) {
    slowRuns.get(number).complete(Change.put("lab", "" + number));
  }

  private static List<String> values(Request commit) {
    return commit.getCommit().getUpdatesList().stream()
        .map(update -> update.getParts(0).getValue().toStringUtf8())
        .toList();
  }

  @Test
  void waitingCallersShareOneLockAndOneCommitAndEachSeesTheOneBefore() {
    var writers = List.of(writer(), writer(), writer());
    first.grantNext(10);
    Request commit = first.expect(COMMIT);
    first.expectNothing();
    assertThat(values(commit)).containsExactly("7", "10", "11");
    assertThat(writers).noneMatch(CompletableFuture::isDone);

    first.save(commit);
    for (int i = 0; i < writers.size(); i++) {
      assertSaved(writers.get(i), 10 + i);
    }
  }

  /** After a turn of 100 ms, an older and a newer writer get a grant when the older has so long. */
  private List<CompletableFuture<Result>> grantedWith(Duration left) {
    writer();
    first.grantNext(5);
    loop.advance(Duration.ofMillis(100));
    first.save(first.expect(COMMIT));
    Options brief = Options.DEFAULTS.withTimeout(Duration.ofMillis(1_200));
    var older = client.updateAsync(PATIENT, brief, ScriptedCluster::noteVersion);
    var newer = writer();
    Request lock = first.expect(LOCK);
    loop.advance(brief.timeout().minus(left));
    first.grant(lock, 10, 2);
    first.save(first.expect(COMMIT));
    return List.of(older, newer);
  }

  @Test
  void aCallerThatHasTimeForATurnKeepsItsPlace() {
    var writers = grantedWith(Duration.ofMillis(250));

    assertSaved(writers.get(0), 10);
    assertSaved(writers.get(1), 11);
  }

  @Test
  void aCallerThatIsPassedForWantOfTimeIsNeverSaved() {
    var writers = grantedWith(Duration.ofMillis(50));

    assertRefused(writers.get(0), Code.LOCK_TIMEOUT);
    assertSaved(writers.get(1), 10);
  }

  @Test
  void callersBeyondTheGrantsTokensQueueAgainWithoutWaitingForTheCommit() {
    writer();
    writer();
    var leftOver = writer();
    first.grant(first.expect(LOCK), 10, 2);
    Request nextLock = first.expect(LOCK);
    assertThat(values(first.expect(COMMIT))).hasSize(2);

    first.grant(nextLock, 20, 1);
    first.save(first.expect(COMMIT));
    assertSaved(leftOver, 20);
  }

  @Test
  void callerThatThrowsLosesOnlyItselfAndUsesNoToken() {
    var before = writer();
    var thrower = thrower();
    var after = writer();
    first.grantNext(10);
    assertThat(thrower).isNotDone();

    first.save(first.expect(COMMIT));
    assertSaved(before, 10);
    assertThat(failureOf(thrower)).isSameAs(ALLERGY);
    assertSaved(after, 11);
  }

  @Test
  void turnThatWritesNothingReleasesTheLockAndWaitsForNothing() {
    var reader = reader();
    var thrower = thrower();
    first.grantNext(10);

    first.expect(RELEASE);
    assertThat(reader).isCompletedWithValue(new Result(ScriptedNode.VERSION, false));
    assertThat(failureOf(thrower)).isSameAs(ALLERGY);
  }

  @Test
  void decisionThatRestedOnARefusedUpdateIsMadeAgain() {
    var writer = writer();
    var reader = reader();
    first.grantNext(10);
    first.failCopy(first.expect(COMMIT), Code.INVALID);
    assertRefused(writer, Code.INVALID);
    assertThat(reader).isNotDone();

    first.expect(RELEASE);
    first.grantNext(20);
    assertThat(reader).isCompletedWithValue(new Result(ScriptedNode.VERSION, false));
  }

  @Test
  void afterARefusalCallersRunSinglySoThatOnlyTheBadUpdateFails() {
    var bad = writer();
    var good = writer();
    first.grantNext(10);
    first.failCopy(first.expect(COMMIT), Code.UNKNOWN_DATABASE);
    first.expect(RELEASE);

    first.grantNext(20);
    Request nextLock = first.expect(LOCK);
    first.failCopy(first.expect(COMMIT), Code.UNKNOWN_DATABASE);
    first.expect(RELEASE);
    first.grant(nextLock, 30, 64);
    first.save(first.expect(COMMIT));

    assertRefused(bad, Code.UNKNOWN_DATABASE);
    assertSaved(good, 30);
  }

  @Test
  void afterALostGrantCallersRunAgainTogether() {
    var writers = List.of(writer(), writer(), writer());
    first.grantNext(10);
    first.refuseForGood(first.expect(COMMIT), Code.FENCED);
    first.expect(RELEASE);

    first.grantNext(20);
    first.save(first.expect(COMMIT));
    for (int i = 0; i < writers.size(); i++) {
      assertSaved(writers.get(i), 20 + i);
    }
  }

  @Test
  void slowCallerIsLeftBehindAndThenGetsThroughAlone() {
    var before = writer();
    var slow = slowWriter();
    var after = writer();
    first.grantNext(10);
    loop.advance(LONGEST_TURN);
    Request nextLock = first.expect(LOCK);
    first.save(first.expect(COMMIT));
    first.grant(nextLock, 20, 64);
    first.save(first.expect(COMMIT));
    assertSaved(before, 10);
    assertSaved(after, 20);
    assertThat(slowRuns).as("no second run while the first lasts").hasSize(1);

    finishSlowRun(0);
    first.grantNext(30);
    loop.advance(Duration.ofMillis(500));
    finishSlowRun(1);
    Request commit = first.expect(COMMIT);
    first.save(commit);
    assertThat(values(commit)).containsExactly("1");
    assertSaved(slow, 30);
  }

  @Test
  void callersBehindAStuckFirstCallerGetTheLockWhenItsGrantEnds() {
    var stuck = slowWriter();
    var behind = writer();
    first.grantNext(10);
    loop.advance(Duration.ofMillis(700));
    Request nextLock = first.expect(LOCK);
    first.failCopy(first.expect(RENEW), Code.FENCED);
    first.expect(RELEASE);
    first.grant(nextLock, 20, 64);
    first.save(first.expect(COMMIT));
    assertSaved(behind, 20);

    finishSlowRun(0);
    first.expect(LOCK);
    assertThat(stuck).isNotDone();
  }

  @Test
  void onePauseOfTheWholeProcessDoesNotCutATurnShort() {
    writer();
    writerThatHoldsTheLoopFor(Duration.ofMillis(100));
    writer();
    writer();
    first.grantNext(10);
    loop.runDueTasks();
    assertThat(values(first.expect(COMMIT))).hasSize(4);
  }

  @Test
  void callersThatAreAllSlowOnTheLoopItselfStillHaveBoundedTurns() {
    for (int i = 0; i < 10; i++) {
      writerThatHoldsTheLoopFor(Duration.ofNanos(Turn.TICK_NANOS));
    }
    first.grantNext(10);
    loop.advance(LONGEST_TURN);
    first.expect(LOCK);
    assertThat(values(first.expect(COMMIT))).hasSize(Turn.TICKS_TO_START);
  }

  @Test
  void turnEndsOnceItsCommitIsLarge() {
    client.updateAsync(PATIENT, record -> Change.put("lab", new byte[Turn.FULL_BYTES]));
    writer();
    first.grantNext(10);
    assertThat(first.expect(COMMIT).getCommit().getUpdatesCount()).isEqualTo(1);
    first.expect(LOCK);
  }

  @Test
  void callerWhoTimesOutInASharedCommitHearsUnknownWhileTheOthersGoOn() {
    var impatient = client.updateAsync(PATIENT, within(100), ScriptedCluster::noteVersion);
    var patient = writer();
    first.grantNext(10);
    first.failCopy(first.expect(COMMIT), Code.NOT_LEADER);
    loop.advance(Duration.ofMillis(100));
    assertUnknown(impatient);

    second.takeAll();
    second.announceLeading(2);
    Request commit = second.expect(COMMIT);
    second.save(commit);
    assertThat(values(commit)).hasSize(2);
    assertSaved(patient, 11);
  }

  @Test
  void callerWhoTimesOutInLineLeavesTheLockToTheOthers() {
    var impatient = client.updateAsync(PATIENT, within(100), ScriptedCluster::noteVersion);
    var patient = writer();
    Request lock = first.expect(LOCK);
    loop.advance(Duration.ofMillis(100));
    first.failCopy(lock, Code.LOCK_TIMEOUT);
    first.grantNext(10);
    first.save(first.expect(COMMIT));

    assertRefused(impatient, Code.LOCK_TIMEOUT);
    assertSaved(patient, 10);
  }
}
