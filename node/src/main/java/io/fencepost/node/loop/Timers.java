package io.fencepost.node.loop;

import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The timers of one loop's duties, to the nanosecond. */
final class Timers {
  /** A longer wait is taken for none, so that times can be compared by their difference. */
  private static final long NEVER_NANOS = TimeUnit.DAYS.toNanos(10_000);

  private final TreeSet<Duty> byTime =
      new TreeSet<>(
          (one, other) ->
              one.dueNanos == other.dueNanos
                  ? Long.compare(one.timerNumber, other.timerNumber)
                  : Long.signum(one.dueNanos - other.dueNanos));
  private long lastNumber;

  void set(Duty duty, long inNanos) {
    cancel(duty);
    if (inNanos < NEVER_NANOS) {
      duty.dueNanos = System.nanoTime() + inNanos;
      duty.timerNumber = ++lastNumber;
      byTime.add(duty);
    }
  }

  long nanosToFirst(long nowNanos) {
    return byTime.isEmpty() ? Long.MAX_VALUE : byTime.first().dueNanos - nowNanos;
  }

  @Nullable Duty takeDue(long nowNanos) {
    if (nanosToFirst(nowNanos) > 0) {
      return null;
    }
    Duty due = byTime.first();
    cancel(due);
    return due;
  }

  private void cancel(Duty duty) {
    if (duty.timerNumber != 0) {
      byTime.remove(duty);
      duty.timerNumber = 0;
    }
  }
}
