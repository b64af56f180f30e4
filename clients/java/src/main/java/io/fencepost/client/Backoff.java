package io.fencepost.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Pauses that grow, with jitter, so that clients which failed together do not retry together. */
final class Backoff {
  private static final long FIRST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final long longestNanos;
  private long ceilingNanos = FIRST_NANOS;

  Backoff() {
    this(LONGEST_NANOS);
  }

  Backoff(long longestNanos) {
    this.longestNanos = longestNanos;
  }

  long nextNanos(RandomGenerator random) {
    long pause = random.nextLong(ceilingNanos / 2, ceilingNanos);
    ceilingNanos = Math.min(2 * ceilingNanos, longestNanos);
    return pause;
  }

  void reset() {
    ceilingNanos = FIRST_NANOS;
  }
}
