package io.fencepost.node.loop;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Shares a {@link Loop}'s time between reading what clients send and serving it. Without that, more
 * requests would make longer turns, which serve fewer a second. Only the loop may call it.
 *
 * <p>A turn that has read for longer may do more work. Reading ends when its time is up, and the
 * clients' remaining bytes wait for the next turn, in their order. Peers are always read.
 */
public final class Reading {
  /** Reading for up to so long buys a turn its usual amount of work. */
  static final long USUAL_NANOS = 1_000_000;

  /** A busy entity gets one update a turn, so turns must not grow without end. */
  static final int MOST_SCALE = 8;

  private record Postponed(Runnable handling, long readNanos) {}

  private final LongSupplier nanoClock;
  private final Queue<Postponed> postponed = new ArrayDeque<>();
  private long allowedNanos = MOST_SCALE * USUAL_NANOS;
  private boolean hasRead;
  private long beganNanos;
  private long endedNanos;
  private long lateNanos;
  private int scale = 1;

  Reading(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    endedNanos = nanoClock.getAsLong();
  }

  /** Whether bytes that have just come may be handled at once. Otherwise {@link #postpone} that. */
  public boolean hasTime() {
    return postponed.isEmpty() && isWithinTime();
  }

  /** The caller bounds what it postpones. If that throws, the node stops. */
  public void postpone(Runnable handling) {
    postponed.add(new Postponed(handling, nanoClock.getAsLong()));
  }

  /** For how long the bytes that are being handled were postponed. */
  long lateNanos() {
    return lateNanos;
  }

  boolean isBehind() {
    return !postponed.isEmpty();
  }

  /** How many times its usual amount of work this turn may do. */
  int scale() {
    return scale;
  }

  /** Call before the sockets are read. Commits come this way too, so it may take half the time. */
  void begin() {
    allowedNanos = Math.max(MOST_SCALE * USUAL_NANOS, nanoClock.getAsLong() - endedNanos);
    while (!postponed.isEmpty() && isWithinTime()) {
      Postponed first = postponed.remove();
      lateNanos = nanoClock.getAsLong() - first.readNanos();
      first.handling().run();
    }
    lateNanos = 0;
  }

  void end() {
    endedNanos = nanoClock.getAsLong();
    long tookNanos = hasRead ? endedNanos - beganNanos : 0;
    scale = (int) Math.min(MOST_SCALE, 1 + tookNanos / USUAL_NANOS);
    hasRead = false;
  }

  /** The time counts from the first bytes, since the loop sleeps until they come. */
  private boolean isWithinTime() {
    long nowNanos = nanoClock.getAsLong();
    if (!hasRead) {
      hasRead = true;
      beganNanos = nowNanos;
    }
    return nowNanos - beganNanos < allowedNanos;
  }
}
