package io.fencepost.client;

/** Allows a few things at once, and after those one for each period. */
final class Ration {
  private static final int AT_ONCE = 8;

  private final Timers timers;
  private final long periodNanos;
  private long paidUntilNanos;

  Ration(Timers timers, long periodNanos) {
    this.timers = timers;
    this.periodNanos = periodNanos;
    paidUntilNanos = timers.nanos();
  }

  boolean isLeft() {
    return paidUntilNanos - timers.nanos() < AT_ONCE * periodNanos;
  }

  void take() {
    paidUntilNanos = Math.max(paidUntilNanos, timers.nanos()) + periodNanos;
  }

  void refill() {
    paidUntilNanos = timers.nanos();
  }

  boolean tryTake() {
    boolean left = isLeft();
    if (left) {
      take();
    }
    return left;
  }
}
