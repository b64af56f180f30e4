package io.fencepost.node.fitness;

/** How long the log's writes take. One thread writes, and any may ask. */
public final class WriteTimes {
  private volatile long beganNanos;
  private volatile boolean writing;
  private volatile long lastNanos;

  public void begin(long nowNanos) {
    beganNanos = nowNanos;
    writing = true;
  }

  /** There was nothing to write, or it failed. */
  public void cancel() {
    writing = false;
  }

  public void end(long nowNanos) {
    lastNanos = nowNanos - beganNanos;
    writing = false;
  }

  /** Of the last write, or of the one under way if that has already taken longer. */
  long nanos(long nowNanos) {
    return Math.max(writing ? nowNanos - beganNanos : 0, lastNanos);
  }
}
