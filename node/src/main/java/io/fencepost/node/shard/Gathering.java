package io.fencepost.node.shard;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs a task once all the node's shards have had time to hand in what they have for a database.
 *
 * <p>They keep a common beat, but fall out of step when they are busy. A fixed wait would then make
 * a call for each shard, just when processors are short. Any thread may use it.
 */
public final class Gathering implements Executor {
  private static final long LEAST_NANOS = 2_000_000;

  /** The slowest shard takes about this many times as long as the usual one. */
  private static final int SPREAD = 12;

  /** A node that is far behind thus delivers less often, and has more time for its callers. */
  private static final int MOST_BEATS = 3;

  private static final int SMOOTHING = 64;

  private final long mostNanos;

  /** An average, so a sample that is lost in a race does no harm. */
  private volatile long usualNanos;

  /**
   * @param beatNanos the time between a courier's batches
   */
  Gathering(long beatNanos) {
    mostNanos = Math.max(LEAST_NANOS, MOST_BEATS * beatNanos);
  }

  /** Notes how long a shard took to turn to a database's answer. */
  void noteDelay(long nanos) {
    long before = usualNanos;
    usualNanos = before + (Math.min(nanos, 2 * mostNanos / SPREAD) - before) / SMOOTHING;
  }

  long waitNanos() {
    return Math.min(Math.max(LEAST_NANOS, SPREAD * usualNanos), mostNanos);
  }

  @Override
  public void execute(Runnable task) {
    CompletableFuture.delayedExecutor(waitNanos(), TimeUnit.NANOSECONDS, Runnable::run)
        .execute(task);
  }
}
