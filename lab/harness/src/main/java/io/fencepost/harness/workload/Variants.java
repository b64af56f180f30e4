package io.fencepost.harness.workload;

/**
 * How a run switches between two variants, A and B. Whole runs on a shared host differ more than
 * most changes do, but two variants that take turns within one run meet the same disturbances.
 *
 * @param locking whether updates take the lock before their function runs
 * @param sliceSeconds how long a turn lasts, or 0 if the run does not switch
 * @param command run by a shell with {@code a} or {@code b} as each turn begins, unless empty
 */
public record Variants(Locking locking, double sliceSeconds, String command) {
  public static final Variants NONE = new Variants(Locking.AHEAD, 0, "");

  /** The queues of one turn carry over into the next, so its beginning counts for neither. */
  private static final double SETTLING_SHARE = 0.2;

  /** How {@code update} gets its record. */
  public enum Locking {
    AHEAD,
    FIRST,
    FIRST_IN_B
  }

  public boolean locksFirstAt(double seconds) {
    return locking == Locking.FIRST || (locking == Locking.FIRST_IN_B && isSecondAt(seconds));
  }

  public boolean alternate() {
    return sliceSeconds > 0;
  }

  /** The turns go ABBA BAAB and so on, which neither a drift nor anything periodic can favour. */
  public boolean isSecondAt(double seconds) {
    return alternate() && Long.bitCount((long) Math.floor(seconds / sliceSeconds)) % 2 == 1;
  }

  public boolean hasSettledAt(double seconds) {
    double slices = seconds / sliceSeconds;
    return alternate() && slices - Math.floor(slices) >= SETTLING_SHARE;
  }
}
