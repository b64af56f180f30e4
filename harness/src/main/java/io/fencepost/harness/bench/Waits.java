package io.fencepost.harness.bench;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/** A distribution of waits, to three digits, some of which may be infinite. For one thread. */
final class Waits {
  private static final int DIGITS = 3;

  private final Histogram finiteMicros;
  private long infinite;

  Waits() {
    this(new Histogram(DIGITS));
  }

  private Waits(Histogram finiteMicros) {
    this.finiteMicros = finiteMicros;
  }

  /** Slower, but small enough to keep one for each window. */
  static Waits compact() {
    return new Waits(new PackedHistogram(DIGITS));
  }

  void add(long micros) {
    finiteMicros.recordValue(Math.max(0, micros));
  }

  void addInfinite() {
    infinite++;
  }

  long finite() {
    return finiteMicros.getTotalCount();
  }

  long infinite() {
    return infinite;
  }

  /** The shortest wait that this share of all waits stays within, or null if there are none. */
  @Nullable Double millisAt(double percent) {
    long rank = (long) Math.ceil((finite() + infinite) * percent / 100 - 1e-9);
    if (rank == 0) {
      return null;
    }
    if (rank > finite()) {
      return Report.INFINITE_MILLIS;
    }
    return finiteMicros.getValueAtPercentile(100 * (rank - 0.5) / finite()) / 1000.0;
  }
}
