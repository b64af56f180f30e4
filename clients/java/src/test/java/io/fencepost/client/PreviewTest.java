package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nothing that rests on a preview reaches the application, except through a saved write. */
class PreviewTest extends ScriptedCluster {
  private static final RuntimeException ALLERGY = new IllegalArgumentException("allergy");

  private void previewNext(long token) {
    Request lock = first.expect(LOCK);
    assertThat(lock.getLock().getAhead()).isTrue();
    first.preview(lock, token);
  }

  private Request expectLockFirst() {
    Request lock = first.expect(LOCK);
    assertThat(lock.getLock().getAhead()).isFalse();
    return lock;
  }

  @Test
  void aSavedWriteNeedsNothingMore() {
    CompletableFuture<Result> update = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    previewNext(10);
    first.save(first.expect(COMMIT));

    assertSaved(update, 10);
    first.expectNothing();
  }

  @Test
  void anExceptionIsReportedOnceAReadReturnsThatVeryRecord() {
    CompletableFuture<Result> update =
        client.updateAsync(
            PATIENT,
            record -> {
              throw ALLERGY;
            });
    previewNext(10);
    assertThat(update).isNotDone();

    first.read(first.expect(READ), ScriptedNode.VERSION);
    assertThat(failureOf(update)).isSameAs(ALLERGY);
  }

  @Test
  void aFunctionThatChangedNothingRunsAgainUnderTheLockIfTheReadDiffers() {
    CompletableFuture<Result> update = client.updateAsync(PATIENT, record -> Change.none());
    previewNext(10);
    Request read = first.expect(READ);
    first.expect(RELEASE);
    first.read(read, ScriptedNode.VERSION - 1);
    assertThat(update).isNotDone();

    first.grant(expectLockFirst(), 20, 1, ScriptedNode.VERSION - 1);
    assertThat(update).isCompletedWithValue(new Result(ScriptedNode.VERSION - 1, false));
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCED", "TOO_LARGE", "BACKLOG_FULL", "UNKNOWN_DATABASE"})
  void aRefusalCountsOnlyUnderTheLock(Code code) {
    CompletableFuture<Result> update = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    previewNext(10);
    first.refuseForGood(first.expect(COMMIT), code);
    first.expect(RELEASE);
    assertThat(update).isNotDone();

    first.grant(expectLockFirst(), 20, 1);
    first.save(first.expect(COMMIT));
    assertSaved(update, 20);
  }

  @Test
  void aWriteInDoubtIsSentAgainAndNotRunAgain() {
    CompletableFuture<Result> update = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    previewNext(10);
    Request commit = first.expect(COMMIT);
    first.failCopy(commit, Code.OUTCOME_UNKNOWN);
    first.announceLeading(2);

    Request copy = first.expect(COMMIT);
    assertThat(copy.getCommit()).isEqualTo(commit.getCommit());
    first.save(copy);
    assertSaved(update, 10);
  }

  @Test
  void explicitLocksAndUpdatesThatSaySoNeverAskForOne() {
    client.lockAsync(PATIENT);
    expectLockFirst();

    client.updateAsync(PATIENT, Options.DEFAULTS.withLockFirst(true), ScriptedCluster::noteVersion);
    expectLockFirst();
  }
}
