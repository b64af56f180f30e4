package io.fencepost.core.base;

/**
 * Moments that recur by the wall clock, so that all of a node's shards share them, and with them a
 * wake-up, a sync or a transaction. However wrong that clock is, none is more than a period away.
 */
public record Beat(long periodNanos, long offsetNanos) {
  /** On which the couriers of a busy shard are run. */
  public static final Beat BUSY = new Beat(5_000_000, 0);

  /** On which those of an idle one are. */
  public static final Beat IDLE = new Beat(1_000_000_000, 0);

  /** Its multiples spread evenly, however many there are. */
  private static final double GOLDEN_RATIO = 0.618_034;

  /** Shards then notice a beat in the same run of their couriers, even if some runs are late. */
  private static final long LEAD_NANOS = 1_000_000;

  /**
   * Each database has moments of its own. Left to themselves they would all fall due together, and
   * hold up the thread, and the disk if databases share one, for the sum of their work.
   */
  public static Beat ofDatabase(int id, long periodNanos) {
    long spreadNanos = (long) (id * GOLDEN_RATIO % 1 * periodNanos);
    return new Beat(periodNanos, spreadNanos - spreadNanos % BUSY.periodNanos - LEAD_NANOS);
  }

  public long nanosAfter(long wallMicros) {
    return periodNanos == 0
        ? 0
        : periodNanos - Math.floorMod(wallMicros * 1_000 - offsetNanos, periodNanos);
  }
}
