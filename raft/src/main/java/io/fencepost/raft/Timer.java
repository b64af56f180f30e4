package io.fencepost.raft;

/** A deadline for those who cannot read a clock: it runs from the next time that it is asked. */
final class Timer {
  static final long NEVER = Long.MAX_VALUE;

  private enum State {
    STOPPED,
    SET,
    RUNNING
  }

  private State state = State.STOPPED;
  private long durationNanos;
  private long deadlineNanos;

  void start(long nanos) {
    state = State.SET;
    durationNanos = nanos;
  }

  void stop() {
    state = State.STOPPED;
  }

  boolean isStopped() {
    return state == State.STOPPED;
  }

  /** Keeps it running while it is wanted. Returns true, and starts again, when it has run out. */
  boolean fires(boolean wanted, long everyNanos, long nowNanos) {
    if (!wanted) {
      stop();
      return false;
    }
    boolean due = isDue(nowNanos);
    if (due || isStopped()) {
      start(everyNanos);
    }
    return due;
  }

  boolean isDue(long nowNanos) {
    return nanosLeft(nowNanos) == 0;
  }

  long nanosLeft(long nowNanos) {
    if (state == State.SET) {
      state = State.RUNNING;
      deadlineNanos = nowNanos + durationNanos;
    }
    return state == State.STOPPED ? NEVER : Math.max(0, deadlineNanos - nowNanos);
  }
}
