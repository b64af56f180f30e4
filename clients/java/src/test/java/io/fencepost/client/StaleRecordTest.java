package io.fencepost.client;

import static io.fencepost.client.ScriptedNode.VERSION;
import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Whatever a caller learns rests on a record that was the latest at some moment during its call. A
 * late caller is one that began after the Lock had left, so that the grant may be older than it.
 */
class StaleRecordTest extends ScriptedCluster {
  private static final long NEWER = 15;
  private static final RuntimeException ALLERGY = new IllegalArgumentException("allergy");
  private static final Function<EntityRecord, Change> NOTHING = record -> Change.none();
  private static final Function<EntityRecord, Change> THROW =
      record -> {
        throw ALLERGY;
      };

  private CompletableFuture<Result> update(Function<EntityRecord, Change> function) {
    return client.updateAsync(PATIENT, function);
  }

  /** Returns a Lock that has left for an earlier caller, who will write nothing. */
  private Request earlierLock() {
    update(NOTHING);
    return first.expect(LOCK);
  }

  private void grant(Request lock) {
    loop.runDueTasks();
    first.grant(lock, 10, 64);
  }

  private Request expectReadAndRelease() {
    Request read = first.expect(READ);
    first.expect(RELEASE);
    return read;
  }

  private static void assertUnchanged(CompletableFuture<Result> update, long version) {
    assertThat(update).isCompletedWithValue(new Result(version, false));
  }

  @Test
  void lateCallerThatChangesNothingOnADeadGrantRunsAgain() {
    Request lock = earlierLock();
    var stopDrug =
        update(record -> record.version() == VERSION ? Change.none() : Change.delete("pharmacy"));
    grant(lock);
    assertThat(stopDrug).as("told of a record from before its call").isNotDone();

    first.read(expectReadAndRelease(), NEWER);
    first.grant(first.expect(LOCK), 20, 64, NEWER);
    first.save(first.expect(COMMIT));
    assertSaved(stopDrug, 20);
  }

  @Test
  void soDoesOneThatInheritsTheGrantOfACallerWhoGaveUp() {
    var early = update(NOTHING);
    Request lock = first.expect(LOCK);
    var stopDrug =
        update(record -> record.version() == VERSION ? Change.none() : Change.delete("pharmacy"));
    early.cancel(false);
    loop.runDueTasks();
    first.grant(lock, 10, 1);
    assertThat(stopDrug).as("told of a record from before its call").isNotDone();

    first.read(expectReadAndRelease(), NEWER);
    first.grant(first.expect(LOCK), 20, 1, NEWER);
    first.save(first.expect(COMMIT));
    assertSaved(stopDrug, 20);
  }

  @Test
  void lateCallerThatThrowsOnADeadGrantRunsAgainAndThenNeedsNoRead() {
    Request lock = earlierLock();
    var late = update(record -> record.version() == VERSION ? THROW.apply(record) : Change.none());
    grant(lock);
    assertThat(late).as("told of a record from before its call").isNotDone();

    first.read(expectReadAndRelease(), NEWER);
    first.grant(first.expect(LOCK), 20, 64, NEWER);
    first.expect(RELEASE);
    assertUnchanged(late, NEWER);
  }

  @Test
  void oneReadOfTheSameRecordAnswersAllLateCallersAndTheEarlyOneWaitsForNothing() {
    var early = update(NOTHING);
    Request lock = first.expect(LOCK);
    var reader = update(NOTHING);
    var thrower = update(THROW);
    grant(lock);
    assertUnchanged(early, VERSION);

    first.read(expectReadAndRelease(), VERSION);
    first.expectNothing();
    assertUnchanged(reader, VERSION);
    assertThat(failureOf(thrower)).isSameAs(ALLERGY);
  }

  @Test
  void sameVersionWithOtherPartsIsAnotherRecord() {
    Request lock = earlierLock();
    var late = update(NOTHING);
    grant(lock);
    Response.Builder answer = Response.newBuilder();
    answer.getRecordBuilder().setVersion(VERSION).addParts(Part.newBuilder().setDatabase("lab"));
    first.answer(expectReadAndRelease(), answer);

    first.expect(LOCK);
    assertThat(late).isNotDone();
  }

  @Test
  void savedCommitOfTheSameTurnServesInPlaceOfARead() {
    Request lock = earlierLock();
    var reader = update(NOTHING);
    var writer = update(ScriptedCluster::noteVersion);
    grant(lock);
    assertThat(reader).isNotDone();

    first.save(first.expect(COMMIT));
    first.expectNothing();
    assertUnchanged(reader, VERSION);
    assertSaved(writer, 10);
  }

  @Test
  void callersThatWroteNothingRunAgainIfTheirTurnsOutcomeIsUnknown() {
    Request lock = earlierLock();
    var before = update(NOTHING);
    var writer = update(ScriptedCluster::noteVersion);
    var after = update(THROW);
    grant(lock);
    first.failCopy(first.expect(COMMIT), Code.OUTCOME_UNKNOWN);
    second.announceLeading(2);
    second.failCopy(second.expect(COMMIT), Code.TOO_OLD);

    assertUnknown(writer);
    assertThat(before).isNotDone();
    assertThat(after).isNotDone();
  }

  /** A node checks a commit's JSON before it looks at the token. */
  @Test
  void refusalOfWhatALateCallerMadeOfTheRecordIsNotBelievedAtOnce() {
    Request lock = earlierLock();
    var late = update(ScriptedCluster::noteVersion);
    grant(lock);
    first.failCopy(first.expect(COMMIT), Code.INVALID);
    first.expect(RELEASE);
    assertThat(late).as("told of a record from before its call").isNotDone();

    first.grantNext(20);
    first.failCopy(first.expect(COMMIT), Code.INVALID);
    assertRefused(late, Code.INVALID);
  }

  @Test
  void refusalOfALockIsOnlyForThoseWhoBeganBeforeItLeft() {
    var early = update(NOTHING);
    Request lock = first.expect(LOCK);
    var late = update(NOTHING);
    loop.runDueTasks();
    first.failCopy(lock, Code.TOO_LARGE);
    assertRefused(early, Code.TOO_LARGE);
    assertThat(late).isNotDone();

    first.grantNext(10);
    assertUnchanged(late, VERSION);
  }

  @Test
  void lockThatIsSentAgainIsLaterThanAllWhoWait() {
    earlierLock();
    var late = update(NOTHING);
    loop.runDueTasks();
    second.announceLeading(2);
    second.grantNext(10);

    second.expect(RELEASE);
    assertUnchanged(late, VERSION);
  }

  @Test
  void lateCallerDoesNotWaitForASlowOneBehindIt() {
    Request lock = earlierLock();
    var late = update(NOTHING);
    CompletableFuture<Change> change = new CompletableFuture<>();
    var slow = client.updateComposeAsync(PATIENT, record -> change);
    grant(lock);
    loop.advance(Duration.ofMillis(100));
    first.read(first.expect(READ), VERSION);
    assertUnchanged(late, VERSION);

    change.complete(Change.delete("lab"));
    first.save(first.expect(COMMIT));
    assertSaved(slow, 10);
  }

  @Test
  void lateCallerWhoseReadIsNeverAnsweredLearnsNothingAndTheReadIsGivenUp() {
    Request lock = earlierLock();
    var late = client.updateAsync(PATIENT, within(100), THROW);
    grant(lock);
    expectReadAndRelease();
    loop.advance(Duration.ofMillis(100));
    assertRefused(late, Code.NO_QUORUM);

    second.announceLeading(2);
    second.expectNothing();
  }

  @Test
  void lateCallerWhoseReadIsRefusedRunsAgain() {
    Request lock = earlierLock();
    var late = update(NOTHING);
    grant(lock);
    first.failCopy(expectReadAndRelease(), Code.TOO_LARGE);
    first.grant(first.expect(LOCK), 20, 64, NEWER);
    assertUnchanged(late, NEWER);
  }

  private CompletableFuture<Result> commitNothingUnderAnOwnGrant(Options options) {
    var lock = client.lockAsync(PATIENT, options);
    first.grantNext(10);
    return lock.join().commitAsync(Change.none());
  }

  @Test
  void commitOfNothingIsFencedOnceAnotherHasWritten() {
    var commit = commitNothingUnderAnOwnGrant(Options.DEFAULTS);
    loop.runDueTasks();
    assertThat(commit).as("told of a record from before its call").isNotDone();

    first.read(first.expect(READ), NEWER);
    assertRefused(commit, Code.FENCED);
  }

  @Test
  void commitOfNothingKeepsTheLockUntilItsReadIsAnswered() {
    var commit = commitNothingUnderAnOwnGrant(Options.DEFAULTS);
    Request read = first.expect(READ);
    first.expectNothing();

    first.read(read, VERSION);
    first.expect(RELEASE);
    assertUnchanged(commit, VERSION);
  }

  @Test
  void commitOfNothingThatTimesOutFreesTheLock() {
    var commit = commitNothingUnderAnOwnGrant(within(100));
    first.expect(READ);
    loop.advance(Duration.ofMillis(100));

    first.expect(RELEASE);
    assertRefused(commit, Code.NO_QUORUM);
  }
}
