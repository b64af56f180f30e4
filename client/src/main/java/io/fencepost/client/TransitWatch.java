package io.fencepost.client;

import java.util.concurrent.TimeUnit;

/**
 * Tells a {@link Pacer}, once a round, whether requests queue in the network.
 *
 * <p>A request's <em>transit</em> is its round trip less its time at the node, so neither a convoy
 * nor a slow disk shows in it. It is late if it is well above the least of recent times, so mere
 * distance does not show either.
 */
final class TransitWatch {
  static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(Integer.getInteger("x.late", 30));

  /** The least transit is forgotten after one to two of these, since a way can become longer. */
  static final long EPOCH_NANOS = TimeUnit.SECONDS.toNanos(Integer.getInteger("x.epoch", 10));

  private final Timers timers;
  private final Pacer pacer;
  private long roundBeginsNanos;
  private long epochEndsNanos;
  private long leastNanos = Long.MAX_VALUE;
  private long leastBeforeNanos = Long.MAX_VALUE;

  TransitWatch(Timers timers, Pacer pacer) {
    this.timers = timers;
    this.pacer = pacer;
  }

  /** Only what was sent a while after the last verdict can show what that verdict did. */
  boolean wouldJudge(long sentNanos) {
    return sentNanos >= roundBeginsNanos;
  }

  void answered(long sentNanos, long nanosAtNode) {
    if (!wouldJudge(sentNanos)) {
      return;
    }
    long nowNanos = timers.nanos();
    long transitNanos = nowNanos - sentNanos - nanosAtNode;
    roundBeginsNanos = nowNanos + ROUND_NANOS;
    if (nowNanos >= epochEndsNanos) {
      epochEndsNanos = nowNanos + EPOCH_NANOS;
      leastBeforeNanos = leastNanos;
      leastNanos = transitNanos;
    }
    leastNanos = Math.min(leastNanos, transitNanos);
    if (transitNanos - Math.min(leastNanos, leastBeforeNanos) > LATE_NANOS) {
      pacer.late();
    } else {
      pacer.timely();
    }
  }

  /** Another leader is at another distance. */
  void forget() {
    leastNanos = Long.MAX_VALUE;
    leastBeforeNanos = Long.MAX_VALUE;
  }
}
