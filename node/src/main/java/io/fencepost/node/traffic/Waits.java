package io.fencepost.node.traffic;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.WaitCounts;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Durations, each kept to within a thousandth, in a form that adds up over nodes where their
 * percentiles would not. One thread uses it.
 */
public final class Waits {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Histogram micros = new Histogram(SIGNIFICANT_DIGITS);

  void add(long waitMicros, long times) {
    micros.recordValueWithCount(waitMicros, times);
  }

  /** Adds what some node has {@linkplain #encode encoded}. No bytes are no waits. */
  public void addAll(WaitCounts counts) {
    ByteString encoded = counts.getHistogram();
    if (encoded.isEmpty()) {
      return;
    }
    try {
      micros.add(
          Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.toByteArray()), 0));
    } catch (DataFormatException malformed) {
      throw new IllegalArgumentException("A node's report of its waits is malformed.", malformed);
    }
  }

  public boolean isEmpty() {
    return micros.getTotalCount() == 0;
  }

  public long percentileMicros(double percent) {
    return micros.getValueAtPercentile(percent);
  }

  WaitCounts encode() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return WaitCounts.newBuilder()
        .setHistogram(ByteString.copyFrom(buffer.array(), 0, length))
        .build();
  }
}
