package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Renew;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Update;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A grant, from its arrival to its commit or release. Renews the lease in between. */
final class Lease {
  private static final int RENEWALS_PER_LEASE = 3;

  private final ShardRouter router;
  private final String entity;
  private final String actor;
  private final long token;
  private final long beganNanos;
  private final long renewalNanos;
  private final Timers.Timer nextRenewal;
  private Runnable onLost = () -> {};
  private @Nullable RetryingRequest renewal;
  private @Nullable RetryingRequest commit;

  Lease(ShardRouter router, String entity, String actor, Granted granted) {
    this.actor = actor;
    this.router = router;
    this.entity = entity;
    token = granted.getToken();
    beganNanos = router.timers().nanos();
    renewalNanos = TimeUnit.MILLISECONDS.toNanos(granted.getLeaseMs()) / RENEWALS_PER_LEASE;
    nextRenewal = router.timers().create(this::renew);
  }

  /** A Lock that the leader drops soon after its last caller has given up, even a frozen one. */
  static Request.Builder lock(Operation<?> caller, long waitNanos, Lock.Builder lock) {
    Options options = caller.options;
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, waitNanos)) + 1;
    lock.setLeaseMs((int) options.lease().toMillis())
        .setWaitMs((int) Math.min(waitMillis, Limits.MAX_WAIT_MILLIS))
        .setClient(options.autoRenew() ? caller.session.clientId() : 0)
        .addAllWaitFor(options.lockAfterDelivery());
    options.ifOnly(lock::setOnly);
    return Request.newBuilder().setAllowUnknownParts(true).setActor(options.actor()).setLock(lock);
  }

  void keepRenewing(Runnable onLost) {
    this.onLost = onLost;
    nextRenewal.setAfter(renewalNanos);
  }

  void commit(List<Update> updates, Runnable onSaved, Consumer<FencepostException> onFailure) {
    stopRenewing();
    Commit message = Commit.newBuilder().setToken(token).addAllUpdates(updates).build();
    commit =
        new RetryingRequest(
            router,
            entity,
            route -> Request.newBuilder().setActor(actor).setCommit(message),
            saved -> {
              ended();
              onSaved.run();
            },
            failure -> {
              // A refusal that is not settled leaves the grant held.
              release();
              onFailure.accept(tooOldAsFenced(failure));
            });
    commit.dispatch();
  }

  /**
   * Gives up on the commit and says how it stands. Releasing is safe even if it is in doubt: the
   * leader ignores that once it has accepted the commit.
   */
  FencepostException abandonCommit() {
    FencepostException outcome = Objects.requireNonNull(commit).abandon();
    release();
    return outcome;
  }

  /** Sent only once: if it is lost, the lease ends the grant. */
  void release() {
    ended();
    stopRenewing();
    Route route = router.routeTo(KeyHash.of(entity));
    if (route != null) {
      route.tell(RetryingRequest.release(entity, token));
    }
  }

  private void ended() {
    router.turnTimes().add(beganNanos, router.timers().nanos());
  }

  private void renew() {
    long nextNanos = router.timers().nanos() + renewalNanos;
    renewal =
        new RetryingRequest(
            router,
            entity,
            route -> Request.newBuilder().setRenew(Renew.newBuilder().setToken(token)),
            renewed -> nextRenewal.setAt(nextNanos),
            refused -> onLost.run());
    renewal.dispatch();
  }

  private void stopRenewing() {
    nextRenewal.cancel();
    if (renewal != null) {
      renewal.cancel();
    }
  }

  /** A commit that is too old, and had no other copy, is just one whose grant ended long ago. */
  private static FencepostException tooOldAsFenced(FencepostException failure) {
    return failure.isRefusal(Code.TOO_OLD)
        ? new RefusedException(Code.FENCED, "The grant ended long ago. Lock again and start over.")
        : failure;
  }
}
