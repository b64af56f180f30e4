package io.fencepost.client;

import java.util.concurrent.TimeUnit;

/**
 * Judges, once a round, whether the requests to one node queue in the network, and steers its
 * {@link Pacer} by that.
 *
 * <p>A request's <em>transit</em> is its round trip less its time at the node, so neither a convoy
 * nor a slow disk shows in it. It is late if it is well above the least so far, so mere distance
 * does not show either. Nor does the time for which it waited in a socket because the node or this
 * client was short of processors: holding back would only keep them from working in batches.
 */
final class TransitWatch {
  static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Pacing begins at twice this. It must be well under what a switch can queue. */
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** Less than both of these is a pause of either process, or a lost packet. */
  private static final long LATE_NANOS_TO_BEGIN = TimeUnit.SECONDS.toNanos(1);

  private static final int LATE_ROUNDS_TO_BEGIN = 3;

  /** So many more late rounds than timely ones show that slowing down does not help. */
  private static final int CUTS_IN_VAIN = 12;

  private static final long LENIENT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Timers timers;
  private final Pacer pacer;
  private long roundBeginsNanos;
  private long leastNanos = Long.MAX_VALUE;
  private long toleranceNanos = TOLERANCE_NANOS;
  private long lenientUntilNanos;
  private long lateSinceNanos;
  private int lateRounds;
  private int cutsOutstanding;

  TransitWatch(Timers timers, Pacer pacer) {
    this.timers = timers;
    this.pacer = pacer;
  }

  /** Only what was sent a while after the last verdict can show what that verdict did. */
  boolean wouldJudge(long sentNanos) {
    return sentNanos >= roundBeginsNanos;
  }

  void answered(long sentNanos, long nanosAtNode, long nodeBehindNanos) {
    if (!wouldJudge(sentNanos)) {
      return;
    }
    long nowNanos = timers.nanos();
    roundBeginsNanos = nowNanos + ROUND_NANOS;
    if (nowNanos >= lenientUntilNanos) {
      toleranceNanos = TOLERANCE_NANOS;
    }
    long transitNanos = nowNanos - sentNanos - nanosAtNode;
    leastNanos = Math.min(leastNanos, transitNanos);
    if (transitNanos - leastNanos > toleranceNanos) {
      // The request waited for this loop on its way out, and the answer on its way in.
      transitNanos = Math.max(leastNanos, transitNanos - nodeBehindNanos - 2 * timers.lagNanos());
    }
    if (pacer.isPacing()) {
      steer(transitNanos, nowNanos);
    } else {
      watch(transitNanos, nowNanos);
    }
  }

  /** Another connection may take a longer way. */
  void forget() {
    leastNanos = Long.MAX_VALUE;
  }

  private void watch(long transitNanos, long nowNanos) {
    if (transitNanos - leastNanos <= 2 * toleranceNanos) {
      lateRounds = 0;
    } else if (++lateRounds == 1) {
      lateSinceNanos = nowNanos;
    } else if (lateRounds >= LATE_ROUNDS_TO_BEGIN
        && nowNanos - lateSinceNanos >= LATE_NANOS_TO_BEGIN) {
      lateRounds = 0;
      cutsOutstanding = 1;
      pacer.slowDown();
    }
  }

  private void steer(long transitNanos, long nowNanos) {
    if (transitNanos - leastNanos <= toleranceNanos) {
      cutsOutstanding = Math.max(0, cutsOutstanding - 1);
      pacer.speedUp();
    } else if (++cutsOutstanding < CUTS_IN_VAIN && !pacer.isAtItsSlowest()) {
      pacer.slowDown();
    } else {
      // The way has become longer, or is unsteady whatever it carries.
      cutsOutstanding = 0;
      leastNanos = transitNanos;
      toleranceNanos *= 2;
      lenientUntilNanos = nowNanos + LENIENT_NANOS;
      if (!pacer.hasHelped() || pacer.isAtItsSlowest()) {
        pacer.lift();
      }
    }
  }
}
