package io.fencepost.node.engine;

import java.time.Duration;

/** When a leader that should not lead tries to be rid of that. It is handed the time. */
final class HandOver {
  /** For this long a slow leader may try to finish what it has begun. */
  static final Duration GRACE = Duration.ofMillis(700);

  static final Duration FIRST_WAIT = Duration.ofSeconds(3);
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private long waitNanos;
  private long offeredNanos;
  private boolean offering;

  boolean mayOffer(long nowNanos) {
    return waitNanos == 0 || nowNanos - offeredNanos >= waitNanos;
  }

  /** A try that fails stalls the shard, so each doubles the wait for the next. */
  void offered(long nowNanos) {
    offering = true;
    offeredNanos = nowNanos;
    waitNanos = Math.min(Math.max(2 * waitNanos, FIRST_WAIT.toNanos()), LONGEST_WAIT.toNanos());
  }

  boolean isOverdue(long nowNanos) {
    return offering && nowNanos - offeredNanos >= GRACE.toNanos();
  }

  /** The reign is over. Says whether it had been offered. */
  boolean end() {
    boolean offered = offering;
    offering = false;
    return offered;
  }

  /** The node is fit again. */
  void forgive() {
    waitNanos = 0;
  }
}
