package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Released;
import io.fencepost.protocol.Renewed;
import io.fencepost.protocol.Response;
import org.jspecify.annotations.Nullable;

/** A grant's life up to its commit: given, renewed, released, or expired. */
final class Grants implements Turns {
  static final Failure LOCK_TIMEOUT =
      Failures.forGood(
          Code.LOCK_TIMEOUT, "Others held the lock for all of wait_ms. Try again, or wait longer.");

  private final Context reign;
  private final ReadAhead readAhead;

  Grants(Context reign, ReadAhead readAhead) {
    this.readAhead = readAhead;
    this.reign = reign;
  }

  void lock(Call call) {
    reign.locks().join(new Waiter(call, reign.proposals().nextSequence()));
  }

  @Override
  public void begin(EntityLock lock, Waiter waiter, boolean confirmed) {
    if (confirmed) {
      // The predecessor has only just written the record, so it is in memory.
      grant(lock, waiter, readAhead.readNow(waiter.call));
    } else {
      reign
          .confirmations()
          .thenWithRecord(
              waiter.call, record -> grant(lock, waiter, record), () -> passOver(lock, waiter));
    }
  }

  @Override
  public void timedOut(Waiter waiter) {
    waiter.call.fail(LOCK_TIMEOUT);
  }

  void renew(Call call) {
    long token = call.request().getRenew().getToken();
    Grant grant = reign.locks().grant(call.entity(), token);
    if (grant == null) {
      reign.confirmations().then(call, () -> call.fail(fenced(token)));
      return;
    }
    int leaseMillis = grant.leaseMillis;
    if (!grant.isCommitting()) {
      long leftMillis = Math.max(0, reign.settings().maxHoldMillis() - heldMillis(grant));
      leaseMillis = (int) Math.min(leaseMillis, leftMillis);
      stopLease(grant);
      startLease(grant, leaseMillis);
    }
    call.answer(Response.newBuilder().setRenewed(Renewed.newBuilder().setLeaseMs(leaseMillis)));
  }

  void release(Call call) {
    Grant grant = reign.locks().grant(call.entity(), call.request().getRelease().getToken());
    Runnable answer =
        () -> call.answer(Response.newBuilder().setReleased(Released.getDefaultInstance()));
    if (grant == null) {
      // The grant may be a successor's, of which a deposed leader knows nothing.
      reign.confirmations().then(call, answer);
      return;
    }
    if (!grant.isCommitting()) {
      revoke(grant);
    }
    answer.run();
  }

  /**
   * After a freeze, a commit may come before its lease's timer has run. Receipts go by token, and
   * allow only the longest hold between a grant and its commit.
   */
  boolean isOverdue(Grant grant) {
    return !grant.isCommitting() && heldMillis(grant) > reign.settings().maxHoldMillis();
  }

  /** Ends a grant that has no commit in flight. */
  void revoke(Grant grant) {
    stopLease(grant);
    reign.locks().passOn(grant.lock, LockTable.NO_ENTRY);
  }

  void stopLease(Grant grant) {
    if (grant.lease != null) {
      reign.timers().cancel(grant.lease);
      grant.lease = null;
    }
  }

  /** Only once the leader is confirmed. */
  Failure fenced(long token) {
    String why =
        reign.tokens().isBeyondAllGiven(token)
            ? " was never granted."
            : " is not this entity's current grant: its lease ran out, it was used or released, or"
                + " the leader changed.";
    return Failures.forGood(
        Code.FENCED,
        "Token " + token + why + " Lock again, and redo the change on the new record.");
  }

  /** The record was read while the waiter had the turn, so it is still the latest. */
  private void grant(EntityLock lock, Waiter waiter, Shown record) {
    offer(lock, waiter, record, /* isPreview= */ false);
  }

  /** For a waiter that has the turn, but has gone or can get no token. */
  void passOver(EntityLock lock, Waiter waiter) {
    waiter.call.fail(reign.tokens().whyNone());
    reign.locks().passOn(lock, LockTable.NO_ENTRY);
  }

  /** Sends a grant or a preview. Null if the waiter was refused, and the next one woken instead. */
  @Nullable Grant offer(EntityLock lock, Waiter waiter, Shown record, boolean isPreview) {
    Lock asked = waiter.call.request().getLock();
    int tokens = tokensFor(waiter);
    long token = waiter.call.caller().isGone() ? 0 : reign.tokens().take(tokens);
    if (token == 0) {
      passOver(lock, waiter);
      return null;
    }
    int wanted = asked.getLeaseMs() == 0 ? Limits.DEFAULT_LEASE_MILLIS : asked.getLeaseMs();
    int leaseMillis = Math.min(wanted, reign.settings().maxHoldMillis());
    long nowNanos = reign.ports().nanoClock().getAsLong();
    Grant grant =
        new Grant(lock, waiter.client(), token, tokens, leaseMillis, nowNanos, record, isPreview);
    lock.grant = grant;
    startLease(grant, leaseMillis);
    if (isPreview) {
      reign.counts().setPreviews(reign.counts().getPreviews() + 1);
    } else {
      reign.counts().setGrants(reign.counts().getGrants() + 1);
    }
    Response.Builder granted =
        Response.newBuilder()
            .setGranted(
                Granted.newBuilder()
                    .setToken(token)
                    .setTokens(tokens)
                    .setPreview(isPreview)
                    .setLeaseMs(leaseMillis)
                    .setRecord(record.record()));
    if (isPreview) {
      waiter.call.answer(granted);
    } else {
      reign.acknowledgements().send(waiter.call, granted);
    }
    return grant;
  }

  /** More callers may have joined a client's request while it queued. */
  private static int tokensFor(Waiter waiter) {
    int callers = waiter.call.request().getLock().getCallers();
    if (callers == 0 || waiter.waitsForDelivery()) {
      return 1;
    }
    boolean queued = waiter.patience != null;
    return queued ? Limits.MAX_TURN_UPDATES : Math.min(callers, Limits.MAX_TURN_UPDATES);
  }

  private void startLease(Grant grant, int millis) {
    grant.lease = reign.timers().after(millis, () -> expire(grant));
  }

  private long heldMillis(Grant grant) {
    return (reign.ports().nanoClock().getAsLong() - grant.grantedNanos) / 1_000_000;
  }

  void expire(Grant grant) {
    reign.counts().setExpiredLeases(reign.counts().getExpiredLeases() + 1);
    reign.locks().leaseRanOut(grant);
    revoke(grant);
  }
}
