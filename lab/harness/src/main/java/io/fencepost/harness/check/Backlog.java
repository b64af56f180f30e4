package io.fencepost.harness.check;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * One database's true backlog over time, from the callers' and the database's own records, in steps
 * of 100 ms. Many threads add to it, and other shares of the entities; then it is totalled once,
 * and read.
 */
public final class Backlog {
  public static final long STEP_MICROS = 100_000;

  /** One share's writes in each step, before they are totalled. */
  public record Counts(
      int[] sent, int[] applied, int[] acknowledged, int[] acknowledgedAndApplied) {}

  private final long fromMicros;
  private final AtomicIntegerArray sent;
  private final AtomicIntegerArray applied;
  private final AtomicIntegerArray acknowledged;
  private final AtomicIntegerArray acknowledgedAndApplied;

  Backlog(long fromMicros, long untilMicros) {
    this.fromMicros = fromMicros;
    int steps = (int) ((untilMicros - fromMicros) / STEP_MICROS) + 2;
    sent = new AtomicIntegerArray(steps);
    applied = new AtomicIntegerArray(steps);
    acknowledged = new AtomicIntegerArray(steps);
    acknowledgedAndApplied = new AtomicIntegerArray(steps);
  }

  /** Acknowledged but not yet applied, at the start of the step that holds this time. */
  public long pendingAt(long micros) {
    return pendingThroughout(micros, micros);
  }

  /** At least this many were acknowledged by the first time and not applied by the second. */
  public long pendingThroughout(long earlierMicros, long laterMicros) {
    return before(acknowledged, earlierMicros) - before(acknowledgedAndApplied, laterMicros);
  }

  /** Writes applied between the starts of the steps that hold the two times. */
  public long appliedBetween(long earlierMicros, long laterMicros) {
    return before(applied, laterMicros) - before(applied, earlierMicros);
  }

  /** At most this many were on their way at any moment between the two times. */
  long pendingAtMost(long earlierMicros, long laterMicros) {
    return before(sent, laterMicros + STEP_MICROS) - before(applied, earlierMicros);
  }

  /** The last two times are 0 for what never happened. */
  void add(long sentMicros, long acknowledgedMicros, long appliedMicros) {
    count(sent, sentMicros);
    count(acknowledged, acknowledgedMicros);
    count(applied, appliedMicros);
    if (acknowledgedMicros != 0 && appliedMicros != 0) {
      count(acknowledgedAndApplied, Math.max(acknowledgedMicros, appliedMicros));
    }
  }

  Counts counts() {
    return new Counts(copy(sent), copy(applied), copy(acknowledged), copy(acknowledgedAndApplied));
  }

  void add(Counts share) {
    for (int step = 0; step < sent.length(); step++) {
      sent.addAndGet(step, share.sent()[step]);
      applied.addAndGet(step, share.applied()[step]);
      acknowledged.addAndGet(step, share.acknowledged()[step]);
      acknowledgedAndApplied.addAndGet(step, share.acknowledgedAndApplied()[step]);
    }
  }

  void total() {
    for (int step = 1; step < sent.length(); step++) {
      sent.addAndGet(step, sent.get(step - 1));
      applied.addAndGet(step, applied.get(step - 1));
      acknowledged.addAndGet(step, acknowledged.get(step - 1));
      acknowledgedAndApplied.addAndGet(step, acknowledgedAndApplied.get(step - 1));
    }
  }

  private static int[] copy(AtomicIntegerArray counts) {
    return IntStream.range(0, counts.length()).map(counts::get).toArray();
  }

  private void count(AtomicIntegerArray counts, long micros) {
    if (micros != 0) {
      counts.incrementAndGet(step(micros + STEP_MICROS));
    }
  }

  private long before(AtomicIntegerArray totals, long micros) {
    return micros < fromMicros ? 0 : totals.get(step(micros));
  }

  private int step(long micros) {
    return (int) Math.max(0, Math.min(sent.length() - 1, (micros - fromMicros) / STEP_MICROS));
  }
}
