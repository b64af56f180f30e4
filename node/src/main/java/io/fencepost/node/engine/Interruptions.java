package io.fencepost.node.engine;

import java.util.concurrent.TimeUnit;

/**
 * Counts how often a loop has stood still for long, or the wall clock has leapt. A machine that was
 * reverted with its memory may show either. It is handed the time, several times a second.
 */
final class Interruptions {
  private static final long LONG_MILLIS = 2_000;

  private long awakeNanos;
  private long awakeMillis;
  private long count;

  Interruptions(long nowNanos, long wallMillis) {
    awakeNanos = nowNanos;
    awakeMillis = wallMillis;
  }

  long until(long nowNanos, long wallMillis) {
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - awakeNanos) > LONG_MILLIS
        || Math.abs(wallMillis - awakeMillis) > LONG_MILLIS) {
      count++;
    }
    awakeNanos = nowNanos;
    awakeMillis = wallMillis;
    return count;
  }
}
