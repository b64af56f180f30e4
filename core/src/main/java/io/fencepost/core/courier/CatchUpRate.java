package io.fencepost.core.courier;

import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Commons.Share;

/**
 * How fast a backlog may drain. The rate climbs while both the database and the shard's own commits
 * answer promptly, and falls when either does not, but never below the guaranteed minimum.
 */
final class CatchUpRate {
  private static final long ADJUST_EVERY_NANOS = 100_000_000;
  private static final long SLOW_DATABASE_NANOS = 200_000_000;
  private static final long SLOW_COMMIT_NANOS = 5_000_000;
  private static final int USUAL_SAMPLES = 1_000;
  private static final double BURST_SECONDS = 0.02;

  private final Settings settings;
  private final Share share;
  private double rate;
  private double allowance;
  private double usualCommitNanos;
  private long lastNanos;
  private long nextAdjustNanos;

  CatchUpRate(Settings settings, Share share) {
    this.share = share;
    this.settings = settings;
    rate = leastRate();
  }

  /** How long commits take while nothing is catching up. On a slow network, slow is normal. */
  void observeUsual(long commitNanos) {
    usualCommitNanos += (commitNanos - usualCommitNanos) / USUAL_SAMPLES;
  }

  /**
   * @param cap the operator's, which outranks the minimum; 0 for none
   */
  void advance(long nowNanos, long databaseNanos, long commitNanos, int cap) {
    if (nowNanos >= nextAdjustNanos) {
      nextAdjustNanos = nowNanos + ADJUST_EVERY_NANOS;
      boolean slow =
          databaseNanos > SLOW_DATABASE_NANOS
              || commitNanos > Math.max(SLOW_COMMIT_NANOS, 2 * usualCommitNanos);
      rate *= slow ? 0.85 : 1.15;
      rate = Math.max(leastRate(), Math.min(rate, settings.maxCatchUpRate()));
    }
    double allowed = cap > 0 ? Math.min(rate, cap) : rate;
    double burst = Math.max(1, allowed * BURST_SECONDS);
    allowance = Math.min(burst, allowance + allowed * (nowNanos - lastNanos) / 1e9);
    lastNanos = nowNanos;
  }

  private int leastRate() {
    return share.of(settings.minCatchUpRate(), 1);
  }

  /** How many entries may be read now. */
  int allowance() {
    return (int) Math.max(0, allowance);
  }

  /** It may spend more than its allowance, and then waits that much longer. */
  void spend(int entries) {
    allowance -= entries;
  }
}
