package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.CANCEL;
import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static io.fencepost.protocol.Request.OperationCase.RENEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Renewed;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GrantTest extends ScriptedCluster {
  private static final Duration THIRD_OF_LEASE = Duration.ofMillis(667);

  private Grant lock(Options options) {
    var lock = client.lockAsync(PATIENT, options);
    first.grantNext(10);
    return lock.join();
  }

  @Test
  void leaseIsRenewedUntilTheGrantIsClosed() {
    Grant grant = lock(Options.DEFAULTS);
    for (int i = 0; i < 100; i++) {
      loop.advance(THIRD_OF_LEASE);
      first.answer(
          first.expect(RENEW), Response.newBuilder().setRenewed(Renewed.getDefaultInstance()));
    }
    grant.close();
    first.expect(RELEASE);
    loop.advance(TIMEOUT);
    first.expectNothing();
  }

  @Test
  void grantThatIsNotRenewedSaysNothingAndItsLateCommitIsFenced() {
    Grant grant = lock(Options.DEFAULTS.withAutoRenew(false));
    loop.advance(Duration.ofSeconds(8));
    first.expectNothing();

    var commit = grant.commitAsync(Change.delete("lab"));
    first.refuseForGood(first.expect(COMMIT), Code.FENCED);
    assertRefused(commit, Code.FENCED);
  }

  @Test
  void grantAllowsOneCommitAndClosingItThenDoesNothing() {
    Grant grant = lock(Options.DEFAULTS);
    var commit = grant.commitAsync(Change.delete("lab"));
    grant.close();
    first.save(first.expect(COMMIT));

    assertSaved(commit, 10);
    first.expectNothing();
    assertThatThrownBy(() -> grant.commitAsync(Change.none()))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void lockThatIsGivenUpIsCancelledAndItsLateGrantReleased() {
    var update = client.updateAsync(PATIENT, within(100), ScriptedCluster::noteVersion);
    Request lock = first.expect(LOCK);
    loop.advance(Duration.ofMillis(100));
    assertRefused(update, Code.LOCK_TIMEOUT);
    assertThat(first.expect(CANCEL).getId()).isEqualTo(lock.getId());

    first.grant(lock, 10, 1);
    first.expect(RELEASE);
  }

  @Test
  void cancellingTheFutureCancelsTheLock() {
    var lock = client.lockAsync(PATIENT);
    first.expect(LOCK);
    lock.cancel(false);
    first.expect(CANCEL);
  }

  @Test
  void updateInAProcessThatWasFrozenIsFencedAndStartsOver() {
    AtomicInteger runs = new AtomicInteger();
    var update =
        client.updateAsync(
            PATIENT,
            record -> {
              if (runs.incrementAndGet() == 1) {
                loop.freeze(Duration.ofSeconds(8));
              }
              return noteVersion(record);
            });
    first.grantNext(10);
    first.expect(RENEW);
    first.refuseForGood(first.expect(COMMIT), Code.FENCED);
    first.expect(RELEASE);
    first.grantNext(20);
    first.save(first.expect(COMMIT));
    assertSaved(update, 20);
  }

  @Test
  void resultOfAFunctionThatOutlastsItsTimeoutIsNeverCommitted() {
    CompletableFuture<Change> change = new CompletableFuture<>();
    var update = client.updateComposeAsync(PATIENT, within(100), record -> change);
    first.grantNext(10);
    loop.advance(Duration.ofMillis(100));
    change.complete(Change.delete("lab"));

    assertRefused(update, Code.LOCK_TIMEOUT);
    first.expect(RELEASE);
    first.expectNothing();
  }

  @Test
  void blockingCallOnTheNetworkThreadIsAnErrorAndNotADeadlock() {
    assertThatThrownBy(() -> client.get(PATIENT)).hasMessageContaining("Use the Async form");
  }
}
