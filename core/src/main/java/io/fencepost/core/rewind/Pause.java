package io.fencepost.core.rewind;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Where one sequence of steps rests after trouble, and where it can be stopped. */
final class Pause {
  private static final long NANOS = 500_000_000;

  private final LongSupplier nanoClock;
  private @Nullable Runnable next;
  private long untilNanos;
  private String trouble = "";
  private boolean isStopped;

  Pause(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** In words for an operator, or empty. */
  String trouble() {
    return trouble;
  }

  void after(String why, Runnable again) {
    trouble = why;
    next = again;
    untilNanos = nanoClock.getAsLong() + NANOS;
  }

  void goOn(Runnable step) {
    trouble = "";
    if (!isStopped) {
      step.run();
    }
  }

  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  void tick() {
    Runnable due = next;
    if (due != null && !isStopped && nanoClock.getAsLong() >= untilNanos) {
      next = null;
      due.run();
    }
  }
}
