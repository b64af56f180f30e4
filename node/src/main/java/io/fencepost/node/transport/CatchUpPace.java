package io.fencepost.node.transport;

/**
 * Holds the old entries for one peer to a few times the live ones, so that its return spares the
 * links and disks that callers wait for, and yet it gains on the log at any load. The thread of the
 * beats sets the allowance, and any may ask.
 */
final class CatchUpPace {
  /** With less in a beat, few callers would notice, or all wait for this very peer. */
  static final long BUSY_BYTES = 50 << 10;

  static final long LEAST_BYTES = 1 << 20;
  private static final int TIMES_LIVE = 3;

  private volatile long limitBytes = Long.MAX_VALUE;

  /**
   * @param liveBytes the most that the loops sent to any one peer during the last beat
   * @param bulkBytes all that the line of the bulk has taken so far
   */
  void beat(long liveBytes, long bulkBytes) {
    limitBytes =
        liveBytes < BUSY_BYTES ? Long.MAX_VALUE : bulkBytes + LEAST_BYTES + TIMES_LIVE * liveBytes;
  }

  boolean allows(long bulkBytes) {
    return bulkBytes < limitBytes;
  }
}
