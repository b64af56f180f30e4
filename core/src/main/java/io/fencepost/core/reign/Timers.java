package io.fencepost.core.reign;

import java.util.TreeSet;
import java.util.function.LongSupplier;

/** Leases and waits that may run out. A cancelled timer leaves nothing behind. */
final class Timers {
  record Timer(long dueNanos, long order, Runnable action) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final TreeSet<Timer> timers = new TreeSet<>();
  private final LongSupplier nanoClock;
  private long made;

  Timers(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  Timer after(long millis, Runnable action) {
    Timer timer = new Timer(nanoClock.getAsLong() + millis * 1_000_000, made++, action);
    timers.add(timer);
    return timer;
  }

  long millisUntil(Timer timer) {
    return (timer.dueNanos() - nanoClock.getAsLong()) / 1_000_000;
  }

  void cancel(Timer timer) {
    timers.remove(timer);
  }

  void runDue(long nowNanos) {
    while (nextNanos() <= nowNanos) {
      Timer timer = timers.first();
      timers.remove(timer);
      timer.action().run();
    }
  }

  long nextNanos() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.first().dueNanos();
  }
}
