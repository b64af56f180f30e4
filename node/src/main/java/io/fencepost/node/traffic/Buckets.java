package io.fencepost.node.traffic;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Counts of durations, for the metrics. The bounds are the same on every node, so that nodes'
 * counts add up. Thread-safe.
 */
public final class Buckets {
  private static final long[] BOUNDS_MICROS = {
    100,
    250,
    500,
    750,
    1_000,
    1_500,
    2_000,
    3_000,
    4_000,
    5_000,
    7_500,
    10_000,
    15_000,
    20_000,
    30_000,
    50_000,
    75_000,
    100_000,
    150_000,
    250_000,
    500_000,
    1_000_000,
    2_000_000,
    5_000_000,
    10_000_000,
    30_000_000,
    60_000_000,
    600_000_000
  };

  private final long[] counts = new long[BOUNDS_MICROS.length];
  private long sumMicros;

  /** Each bucket's longest duration. The last also takes whatever is longer. */
  public static List<Long> boundsMicros() {
    return LongStream.of(BOUNDS_MICROS).boxed().toList();
  }

  public synchronized void add(long micros, long times) {
    int found = Arrays.binarySearch(BOUNDS_MICROS, micros);
    counts[Math.min(found >= 0 ? found : -found - 1, counts.length - 1)] += times;
    sumMicros += micros * times;
  }

  public synchronized List<Long> counts() {
    return LongStream.of(counts).boxed().toList();
  }

  public synchronized long count() {
    return LongStream.of(counts).sum();
  }

  public synchronized long sumMicros() {
    return sumMicros;
  }
}
