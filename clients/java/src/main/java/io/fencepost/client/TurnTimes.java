package io.fencepost.client;

import java.util.concurrent.TimeUnit;

/** How long this client's turns have lately taken, from the grant's arrival to its end. */
final class TurnTimes {
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MOST_WAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private long longestNanos;
  private long longestEndedNanos;

  void add(long beganNanos, long endedNanos) {
    if (endedNanos - beganNanos >= longestNanos || endedNanos - longestEndedNanos > MEMORY_NANOS) {
      longestNanos = endedNanos - beganNanos;
      longestEndedNanos = endedNanos;
    }
  }

  /** The longest, and up to as much again for the grant's way. It is 0 before the first turn. */
  long neededNanos() {
    return longestNanos + Math.min(longestNanos, MOST_WAY_NANOS);
  }
}
