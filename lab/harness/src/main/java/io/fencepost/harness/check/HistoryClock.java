package io.fencepost.harness.check;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * The time in a history: microseconds since 1970, so that it compares with other processes and with
 * the stores, but advanced by the monotonic clock, so that it never steps.
 */
public final class HistoryClock {
  private static final int CALIBRATIONS = 1_000;
  private static final long WALL_MINUS_MONOTONIC_NANOS = calibrate();

  private HistoryClock() {}

  public static long nowMicros() {
    return fromNanoTime(System.nanoTime());
  }

  public static void sleepUntil(long micros) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(micros - nowMicros());
  }

  public static long fromNanoTime(long nanoTime) {
    return (nanoTime + WALL_MINUS_MONOTONIC_NANOS) / 1000;
  }

  public static long toNanoTime(long micros) {
    return micros * 1000 - WALL_MINUS_MONOTONIC_NANOS;
  }

  /** A delay between the two readings only lowers the difference, so the highest is the truest. */
  private static long calibrate() {
    long highest = Long.MIN_VALUE;
    for (int i = 0; i < CALIBRATIONS; i++) {
      Instant wall = Instant.now();
      long monotonic = System.nanoTime();
      highest = Math.max(highest, ChronoUnit.NANOS.between(Instant.EPOCH, wall) - monotonic);
    }
    return highest;
  }
}
