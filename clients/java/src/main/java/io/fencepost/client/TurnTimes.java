package io.fencepost.client;

import java.util.concurrent.TimeUnit;

/** How long this client's turns have lately taken, from the grant's arrival to its end. */
final class TurnTimes {
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long longestNanos;
  private long longestEndedNanos;

  void add(long beganNanos, long endedNanos) {
    if (endedNanos - beganNanos >= longestNanos || endedNanos - longestEndedNanos > MEMORY_NANOS) {
      longestNanos = endedNanos - beganNanos;
      longestEndedNanos = endedNanos;
    }
  }

  /** Twice the longest, since the grant must travel too. It is 0 before the first turn. */
  long neededNanos() {
    return 2 * longestNanos;
  }
}
