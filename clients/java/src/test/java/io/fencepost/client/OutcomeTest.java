package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.PATCH;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A caller is told refused only when no copy of its write can ever be saved. */
class OutcomeTest extends ScriptedCluster {
  private static final Patch VISIT = Patch.create().increment("billing", "/visits", 1);

  private final AtomicInteger runs = new AtomicInteger();

  private CompletableFuture<Result> updateWithToken(long token) {
    CompletableFuture<Result> update =
        client.updateAsync(PATIENT, record -> Change.put("lab", "" + runs.incrementAndGet()));
    first.grantNext(token);
    return update;
  }

  @Test
  void commitOnABrokenStreamIsSentAgainUnchangedAndTheFunctionIsNot() {
    var update = updateWithToken(10);
    Request lost = first.expect(COMMIT);
    first.breakStream();
    second.announceLeading(2);

    Request copy = second.expect(COMMIT);
    second.save(copy);

    assertThat(copy.getCommit()).isEqualTo(lost.getCommit());
    assertSaved(update, 10);
    assertThat(runs).hasValue(1);
  }

  @Test
  void functionRunsAgainOnlyOnceItsCommitIsRefusedForGood() {
    var update = updateWithToken(10);
    first.failCopy(first.expect(COMMIT), Code.OUTCOME_UNKNOWN);
    second.announceLeading(2);
    second.failCopy(second.expect(COMMIT), Code.FENCED);
    loop.advance(LONGEST_BACKOFF);
    assertThat(runs).hasValue(1);

    second.refuseForGood(second.expect(COMMIT), Code.FENCED);
    second.expect(RELEASE);
    second.grantNext(20);
    second.save(second.expect(COMMIT));

    assertSaved(update, 20);
    assertThat(runs).hasValue(2);
  }

  @Test
  void unsettledFailureOfTheOnlyCopyIsARefusalAndFreesTheLock() {
    var update = updateWithToken(10);
    first.failCopy(first.expect(COMMIT), Code.BACKLOG_FULL);

    assertRefused(update, Code.BACKLOG_FULL);
    assertThat(first.expect(RELEASE).getRelease().getToken()).isEqualTo(10);
  }

  @Test
  void unsettledFailureAfterALostCopyLeavesTheWriteUnknown() {
    var update = updateWithToken(10);
    first.expect(COMMIT);
    second.announceLeading(2);
    second.failCopy(second.expect(COMMIT), Code.BACKLOG_FULL);
    assertThat(update).isNotDone();

    loop.advance(TIMEOUT);
    assertUnknown(update);
  }

  @Test
  void timeoutWithACopyUnansweredIsUnknown() {
    var update = updateWithToken(10);
    loop.advance(TIMEOUT);
    assertUnknown(update);
  }

  @Test
  void timeoutAfterEveryCopyWasTurnedAwayIsARefusal() {
    var update = updateWithToken(10);
    first.failCopy(first.expect(COMMIT), Code.NO_QUORUM);
    loop.advance(TIMEOUT);
    assertRefused(update, Code.NO_QUORUM);

    second.takeAll();
    second.announceLeading(2);
    second.expectNothing();
  }

  @Test
  void onlyLaterCopiesSayThatTheyAreRepeats() {
    var unused = client.patchAsync(PATIENT, within(1_000), VISIT);
    Request copy = first.expect(PATCH);
    assertThat(copy.getRepeat()).isFalse();

    first.failCopy(copy, Code.BUSY);
    loop.advance(Duration.ofMillis(100));
    assertThat(first.expect(PATCH).getRepeat()).isTrue();
  }

  @Test
  void busyIsRetriedUntilTheTimeout() {
    var patch = client.patchAsync(PATIENT, within(1_000), VISIT);
    int copies = 0;
    while (!patch.isDone()) {
      for (Request copy : first.takeAll()) {
        first.failCopy(copy, Code.BUSY);
        copies++;
      }
      loop.advance(Duration.ofMillis(1));
    }
    assertThat(copies).isBetween(5, 12);
  }

  @Test
  void busyAtTheTimeoutIsWhatTheCallerHears() {
    var patch = client.patchAsync(PATIENT, within(5), VISIT);
    first.failCopy(first.expect(PATCH), Code.BUSY);
    loop.advance(Duration.ofMillis(5));
    assertRefused(patch, Code.BUSY);
  }

  @Test
  void patchThatIsTooOldTakesANewIdentityFromTheLogsTime() {
    var patch = client.patchAsync(PATIENT, VISIT);
    Request tooOld = first.expect(PATCH);
    first.answer(
        tooOld,
        Response.newBuilder()
            .setFailure(Failure.newBuilder().setCode(Code.TOO_OLD))
            .setLogTimeMs(5_000_000));
    Request young = first.expect(PATCH);
    first.save(young);
    loop.advance(Duration.ofSeconds(3));
    client.patchAsync(PATIENT, VISIT);

    assertThat(patch).isCompleted();
    assertThat(tooOld.getPatch().getWriteId().getBornMs()).isZero();
    assertThat(young.getPatch().getWriteId().getBornMs()).isEqualTo(5_000_000);
    assertThat(first.expect(PATCH).getPatch().getWriteId().getBornMs()).isEqualTo(5_003_000);
  }

  @Test
  void patchInDoubtKeepsItsIdentityAndIsUnknownIfTooOld() {
    var patch = client.patchAsync(PATIENT, VISIT);
    Request lost = first.expect(PATCH);
    loop.advance(Duration.ofMillis(500));
    second.announceLeading(2);
    Request copy = second.expect(PATCH);
    second.failCopy(copy, Code.TOO_OLD);

    assertThat(copy.getPatch()).isEqualTo(lost.getPatch());
    assertUnknown(patch);
    second.expectNothing();
  }

  @Test
  void writeTooLargeForTheStreamIsRefusedWithoutBeingSent() {
    var update =
        client.updateAsync(
            PATIENT, record -> Change.put("lab", new byte[Limits.MAX_MESSAGE_BYTES]));
    first.grantNext(10);

    assertRefused(update, Code.TOO_LARGE);
    first.expect(RELEASE);
  }

  @Test
  void badKeysAreRefusedWithoutBeingSent() {
    var empty = client.getAsync("");
    var tooLong = client.getAsync("é".repeat(Limits.MAX_KEY_BYTES / 2 + 1));
    first.expectNothing();

    assertRefused(empty, Code.INVALID);
    assertRefused(tooLong, Code.INVALID);
  }

  @Test
  void textThatIsNotOneValueNeverLeavesInAPatch() {
    Patch none = Patch.create();
    for (Patch patch :
        List.of(
            none.add("records", "/phone", "\"555\"},{\"op\":\"remove\",\"path\":\"/allergies\""),
            none.replace("records", "/phone", "[],\"path\":\"/allergies\""),
            none.test("records", "/phone", "\"\\\\\",\"op\":\"remove\"").ifVersion(1),
            none.add("records", "/a", "[{\"b\":1").add("records", "/c", "1}]"),
            none.operations("records", "[{\"op\":\"add\",\"value\":[[1]")
                .remove("records", "/a"))) {
      var call = client.patchAsync(PATIENT, patch);
      first.expectNothing();
      assertRefused(call, Code.INVALID);
    }

    client.patchAsync(PATIENT, none.add("records", "/a", " {\"],\\\"\": [1, \"}\\\\\"]} "));
    first.expect(PATCH);
  }

  @Test
  void halfASurrogatePairIsRefusedWhereverItIs() {
    String half = "\ud842";
    var calls =
        List.of(
            client.getAsync("patient/" + half),
            client.patchAsync(PATIENT, VISIT.idempotencyKey("\udf9f" + half)),
            client.patchAsync(PATIENT, VISIT.add("records", "/" + half, "1")),
            client.patchAsync(PATIENT, VISIT.add("records", "/a", '"' + half + '"')));
    first.expectNothing();
    calls.forEach(call -> assertRefused(call, Code.INVALID));

    var update = client.updateAsync("𠮟", record -> Change.put("lab", '"' + half + '"'));
    first.grantNext(10);
    first.expect(RELEASE);
    assertRefused(update, Code.INVALID);
  }

  @Test
  void keyedPatchIsRefusedOnlyIfThatHoldsForEarlierCallsToo() {
    Patch keyed = VISIT.idempotencyKey("visit-1");
    var failedTest = client.patchAsync(PATIENT, keyed);
    first.refuseForGood(first.expect(PATCH), Code.PRECONDITION_FAILED);
    assertRefused(failedTest, Code.PRECONDITION_FAILED);

    for (Code code : List.of(Code.FORBIDDEN, Code.BUSY, Code.NO_QUORUM)) {
      var repeat = client.patchAsync(PATIENT, within(5), keyed);
      first.failCopy(first.expect(PATCH), code);
      loop.advance(Duration.ofMillis(5));
      assertUnknown(repeat);
    }
  }

  @Test
  void firstPatchIsDatedByTheNodeThatTheClientConnectedTo() {
    first.hasLogTime(5_000_000);
    client.patchAsync(PATIENT, VISIT);

    assertThat(first.expect(PATCH).getPatch().getWriteId().getBornMs()).isEqualTo(5_000_000);
  }

  @Test
  void callsBeyondTheBoundAreRefusedAtOnce() {
    for (int i = 0; i < 1_000; i++) {
      client.getAsync(PATIENT);
    }
    assertRefused(client.getAsync(PATIENT), Code.BUSY);

    first.read(first.expect(READ));
    assertThat(client.getAsync(PATIENT)).isNotDone();
  }

  @Test
  void closingTellsEachCallerTheTruth() {
    var committing = updateWithToken(10);
    var waiting = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    loop.runDueTasks();
    client.close();
    loop.runDueTasks();

    assertUnknown(committing);
    assertRefused(waiting, Code.LOCK_TIMEOUT);
    assertThat(failureOf(client.getAsync(PATIENT))).isInstanceOf(IllegalStateException.class);
  }
}
