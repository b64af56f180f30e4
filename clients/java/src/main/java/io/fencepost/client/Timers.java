package io.fencepost.client;

import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * All of a client's timers. Nearly every one is cancelled within milliseconds, so they are kept
 * here, and the loop is asked to wake only for the earliest.
 */
final class Timers {
  private final Loop loop;
  private final TreeSet<Timer> pending = new TreeSet<>(Timers::compare);
  private long nextSequence;
  private long wakeNanos = Long.MAX_VALUE;

  Timers(Loop loop) {
    this.loop = loop;
  }

  long nanos() {
    return loop.nanos();
  }

  long lagNanos() {
    return loop.lagNanos();
  }

  RandomGenerator random() {
    return loop.random();
  }

  Timer create(Runnable task) {
    return new Timer(task);
  }

  void cancelAll() {
    while (!pending.isEmpty()) {
      pending.first().cancel();
    }
  }

  private void wakeBy(long dueNanos) {
    if (dueNanos < wakeNanos) {
      wakeNanos = dueNanos;
      loop.schedule(dueNanos - loop.nanos(), () -> wake(dueNanos));
    }
  }

  private void wake(long plannedNanos) {
    if (plannedNanos != wakeNanos) {
      return;
    }
    try {
      long now = loop.nanos();
      while (!pending.isEmpty() && pending.first().dueNanos <= now) {
        Timer timer = pending.first();
        timer.cancel();
        timer.task.run();
      }
    } finally {
      wakeNanos = Long.MAX_VALUE;
      if (!pending.isEmpty()) {
        wakeBy(pending.first().dueNanos);
      }
    }
  }

  private static int compare(Timer first, Timer second) {
    int byTime = Long.compare(first.dueNanos, second.dueNanos);
    return byTime != 0 ? byTime : Long.compare(first.sequence, second.sequence);
  }

  /** Runs its task once for each time that it is set and not cancelled. */
  final class Timer {
    private final Runnable task;
    private final long sequence = nextSequence++;
    private long dueNanos;
    private boolean set;

    private Timer(Runnable task) {
      this.task = task;
    }

    void setAfter(long delayNanos) {
      setAt(loop.nanos() + delayNanos);
    }

    void setAt(long dueNanos) {
      cancel();
      this.dueNanos = dueNanos;
      set = true;
      pending.add(this);
      wakeBy(dueNanos);
    }

    /** Only if it is set for later. */
    void advanceTo(long soonerNanos) {
      if (set && soonerNanos < dueNanos) {
        setAt(soonerNanos);
      }
    }

    boolean isSet() {
      return set;
    }

    boolean isDue() {
      return set && dueNanos <= loop.nanos();
    }

    void cancel() {
      if (set) {
        set = false;
        pending.remove(this);
      }
    }
  }
}
