package io.fencepost.harness.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the highest version or token that anyone had heard of before a given time. */
public final class HighWater {
  /** The witness had heard of the value by this time. */
  public record Mark(long micros, long value, Object witness) {}

  private final List<Mark> rising = new ArrayList<>();

  public HighWater(List<Mark> marks) {
    marks.sort(Comparator.comparingLong(Mark::micros));
    long highest = 0;
    for (Mark mark : marks) {
      if (mark.value() > highest) {
        highest = mark.value();
        rising.add(mark);
      }
    }
  }

  /** The highest mark from before this time, if it is above {@code value}. */
  public @Nullable Mark above(long value, long beforeMicros) {
    int low = 0;
    int high = rising.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rising.get(middle).micros() < beforeMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > 0 && rising.get(low - 1).value() > value ? rising.get(low - 1) : null;
  }
}
