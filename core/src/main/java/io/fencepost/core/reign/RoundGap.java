package io.fencepost.core.reign;

/**
 * The time to leave between two rounds with the followers.
 *
 * @param usualNanos that of the settings
 */
record RoundGap(long usualNanos) {
  private static final int MOST_GAPS = 4;

  /**
   * Rounds go at once while they are quick, and are otherwise spread over the time that one takes.
   */
  long nanosFor(long roundNanos) {
    long nanos = Math.max(0, roundNanos - usualNanos) / Proposals.MAX_ENTRIES_IN_FLIGHT;
    return Math.min(nanos, MOST_GAPS * usualNanos);
  }

  /** One that is in flight shows that the shard is busy, so the next is likely to get company. */
  long nanosBehindAnother(long roundNanos) {
    return Math.max(usualNanos, System.currentTimeMillis() / 3000 % 2 == 0 ? nanosFor(roundNanos) : (roundNanos - usualNanos) / 4);
  }
}
