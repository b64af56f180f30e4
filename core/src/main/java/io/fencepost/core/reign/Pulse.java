package io.fencepost.core.reign;

import io.fencepost.core.base.Beat;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs a reign's couriers every few milliseconds while it has work, and otherwise seldom. */
final class Pulse {
  private final LongSupplier wallMicros;
  private final BooleanSupplier hasWork;
  private final Runnable action;
  private long dueNanos = Beat.BUSY.periodNanos();
  private boolean idle;

  Pulse(LongSupplier wallMicros, BooleanSupplier hasWork, Runnable action) {
    this.wallMicros = wallMicros;
    this.hasWork = hasWork;
    this.action = action;
  }

  /** To be called after anything has happened. Returns when it must be called at the latest. */
  long advance(long nowNanos) {
    if (nowNanos >= dueNanos || (idle && hasWork.getAsBoolean())) {
      long beganMicros = wallMicros.getAsLong();
      action.run();
      idle = !hasWork.getAsBoolean();
      dueNanos = nowNanos + (idle ? Beat.IDLE : Beat.BUSY).nanosAfter(beganMicros);
    }
    return dueNanos;
  }
}
