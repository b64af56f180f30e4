package io.fencepost.core.courier;

/** How fast a count has lately been growing, averaged over about two seconds. */
final class Rate {
  private static final double WINDOW_SECONDS = 2;

  private long lastCount;
  private long lastNanos;
  private double perSecond;

  Rate(long count) {
    lastCount = count;
  }

  void observe(long count, long nowNanos) {
    double seconds = (nowNanos - lastNanos) / 1e9;
    perSecond = (perSecond * WINDOW_SECONDS + (count - lastCount)) / (WINDOW_SECONDS + seconds);
    lastCount = count;
    lastNanos = nowNanos;
  }

  double perSecond() {
    return perSecond < 0.01 ? 0 : perSecond;
  }
}
