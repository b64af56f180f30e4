package io.fencepost.core.reign;

/**
 * The time to leave between two rounds with the followers.
 *
 * @param usualNanos that of the settings
 * @param cheap see {@link io.fencepost.core.port.Log#hasCheapRounds}
 */
record RoundGap(long usualNanos, boolean cheap) {
  private static final int MOST_GAPS = 4;

  /**
   * Cheap rounds go at once while they are quick, and are otherwise spread over the time that one
   * takes. The others cost packets, syncs and a dozen wake-ups each, which make a busy machine
   * slower still, so their gap is two thirds of that time.
   */
  long nanosFor(long roundNanos) {
    long nanos =
        cheap
            ? Math.max(0, roundNanos - usualNanos) / Proposals.MAX_ENTRIES_IN_FLIGHT
            : Math.max(usualNanos, roundNanos * 2 / 3);
    return Math.min(nanos, MOST_GAPS * usualNanos);
  }
}
