package io.fencepost.harness.check;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Turns another machine's times into those of the leading one, by interpolating between readings.
 *
 * @param farMicros the other clock at each reading, rising
 * @param aheadMicros how far ahead it was then
 */
public record ClockMap(long[] farMicros, long[] aheadMicros) implements LongUnaryOperator {
  public static final ClockMap SAME = new ClockMap(new long[0], new long[0]);

  @Override
  public long applyAsLong(long far) {
    if (farMicros.length == 0) {
      return far;
    }
    int found = Arrays.binarySearch(farMicros, far);
    int next = found >= 0 ? found : -found - 1;
    int before = Math.max(0, next - 1);
    int after = Math.min(farMicros.length - 1, next);
    double share =
        (far - farMicros[before]) / Math.max(1.0, (double) (farMicros[after] - farMicros[before]));
    long drift = Math.round(share * (aheadMicros[after] - aheadMicros[before]));
    return far - aheadMicros[before] - drift;
  }
}
