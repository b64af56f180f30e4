package io.fencepost.core.courier;

import com.google.common.primitives.Ints;

/**
 * How large a {@link Merger}'s batches are, and when it gathers the next. Large ones let a database
 * work in several lanes, and timely ones keep the lag short. See journal/merger-rounds.md.
 */
final class MergerPace {
  private static final int LEAST_WRITES = 2 * Batch.MAX_ENTRIES;
  private static final int MOST_WRITES = 8 * Batch.MAX_ENTRIES;
  private static final long QUICK_NANOS = 600_000_000;
  private static final long SLOW_NANOS = 1_500_000_000;

  /** Half of such a batch is still worth its transactions. */
  private static final int PLENTY_OF_WRITES = 1_000;

  /** It doubles with each failure, up to this much for each shard, since all of them will try. */
  private static final long REST_NANOS = 250_000_000;

  private static final int MOST_RESTS = 10;

  private final long usualPeriodNanos;
  private int mostWrites = LEAST_WRITES;
  private int rests;
  private long periodNanos;
  private long gatheringNanos;
  private long writingNanos;

  MergerPace(long periodNanos) {
    usualPeriodNanos = periodNanos;
    this.periodNanos = periodNanos;
  }

  int mostWrites() {
    return mostWrites;
  }

  /** Whether the last batch got nowhere. */
  boolean hasFailed() {
    return rests > 0;
  }

  /** From the beginning of one round to that of the next, unless updates are left over. */
  long periodNanos() {
    return periodNanos;
  }

  /** After an offer: a round that began sooner would only let its updates grow old. */
  long nanosUntilWorthGathering() {
    return writingNanos - 2 * gatheringNanos;
  }

  void gathered(long nanos) {
    gatheringNanos = nanos;
  }

  /**
   * @param ranOutOfTime whether the database left some updates untried
   */
  void answered(MergedBatch batch, long nanos, boolean ranOutOfTime) {
    rests = 0;
    writingNanos = nanos;
    if (ranOutOfTime || nanos > SLOW_NANOS) {
      mostWrites = Math.max(LEAST_WRITES, mostWrites / 2);
    } else if (batch.isFull() && nanos < QUICK_NANOS) {
      mostWrites = Math.min(MOST_WRITES, 2 * mostWrites);
    }
    if (batch.writes.size() >= PLENTY_OF_WRITES) {
      periodNanos = usualPeriodNanos / 2;
    } else if (2 * batch.writes.size() < PLENTY_OF_WRITES) {
      periodNanos = usualPeriodNanos;
    }
  }

  /** Returns for how long the merger is to make way. */
  long failed(int shards) {
    rests = Ints.constrainToRange(2 * rests, 1, Math.min(shards, MOST_RESTS));
    return rests * REST_NANOS;
  }
}
