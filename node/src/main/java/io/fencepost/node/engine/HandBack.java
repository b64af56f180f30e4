package io.fencepost.node.engine;

import java.time.Duration;

/** When the replica that should lead may ask for that. It is handed the time. */
final class HandBack {
  static final Duration STEADY = Duration.ofSeconds(3);
  static final Duration PROVEN = Duration.ofSeconds(10);
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  private long waitNanos = STEADY.toNanos();
  private boolean steady;
  private long steadySinceNanos;
  private long lookedNanos;
  private boolean leads;
  private long leadsSinceNanos;

  /** Call it several times a second while that holds. Says whether it has held for long enough. */
  boolean keepsUp(long nowNanos) {
    // After a freeze, what the replica hears first is as old as what it has.
    if (!steady || nowNanos - lookedNanos >= STEADY.toNanos() / 2) {
      steadySinceNanos = nowNanos;
    }
    steady = true;
    lookedNanos = nowNanos;
    return nowNanos - steadySinceNanos >= waitNanos;
  }

  /** It has to show anew that it keeps up. */
  void interrupt() {
    steady = false;
  }

  /** A failed transfer stalls the shard, so each request doubles the wait for the next. */
  void asked() {
    interrupt();
    waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT.toNanos());
  }

  /** A reign that has lasted forgives the earlier tries. */
  void leads(boolean now, long nowNanos) {
    if (!leads) {
      leadsSinceNanos = nowNanos;
    } else if (nowNanos - leadsSinceNanos >= PROVEN.toNanos()) {
      waitNanos = STEADY.toNanos();
    }
    leads = now;
  }
}
