package io.fencepost.harness.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/** A distribution of waits, to three digits, some of which may be infinite. For one thread. */
final class Waits {
  private static final int DIGITS = 3;
  private static final int WINDOW_DIGITS = 2;

  /** As it travels between machines. */
  record Packed(byte[] finiteMicros, long infinite) {}

  private final Histogram finiteMicros;
  private long infinite;

  Waits() {
    this(new Histogram(DIGITS));
  }

  private Waits(Histogram finiteMicros) {
    this.finiteMicros = finiteMicros;
  }

  /** Slower and to two digits, but small enough to keep and send one for each window. */
  private static Waits compact() {
    return new Waits(new PackedHistogram(WINDOW_DIGITS));
  }

  void add(long micros) {
    finiteMicros.recordValue(Math.max(0, micros));
  }

  void addInfinite() {
    infinite++;
  }

  Packed packed() {
    ByteBuffer buffer = ByteBuffer.allocate(finiteMicros.getNeededByteBufferCapacity());
    int length = finiteMicros.encodeIntoByteBuffer(buffer);
    return new Packed(Arrays.copyOf(buffer.array(), length), infinite);
  }

  void add(Packed other) {
    finiteMicros.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(other.finiteMicros()), 0));
    infinite += other.infinite();
  }

  /** The window with this number, which is added with those before it if need be. */
  static Waits window(List<Waits> windows, int number) {
    while (windows.size() <= number) {
      windows.add(compact());
    }
    return windows.get(number);
  }

  static void addWindows(List<Waits> windows, List<Packed> others) {
    for (int number = 0; number < others.size(); number++) {
      window(windows, number).add(others.get(number));
    }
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
