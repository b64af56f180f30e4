package io.fencepost.node.convert;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;

/** Where each entry of the log lies, in eight bytes an entry. Not safe for several threads. */
public final class LogIndex {
  private static final int LEAST_CAPACITY = 1024;

  private long firstIndex = 1;
  private long[] places = new long[LEAST_CAPACITY];
  private int count;

  public long firstIndex() {
    return firstIndex;
  }

  public long nextIndex() {
    return firstIndex + count;
  }

  public boolean contains(long index) {
    return index >= firstIndex && index < nextIndex();
  }

  public long segmentOf(long index) {
    return places[(int) (index - firstIndex)] >>> Integer.SIZE;
  }

  public int offsetOf(long index) {
    return (int) places[(int) (index - firstIndex)];
  }

  public void add(long index, long segment, int offset) {
    checkArgument(index == nextIndex(), "Entry %s came in place of %s", index, nextIndex());
    if (count == places.length) {
      places = Arrays.copyOf(places, 2 * count);
    }
    places[count++] = segment << Integer.SIZE | offset;
  }

  /** Keeps the entries within the bounds. If there are none, it goes on from the next index. */
  public void keep(LogBounds bounds) {
    long from = Math.max(firstIndex, bounds.firstIndex());
    long until = Math.min(nextIndex(), bounds.nextIndex());
    if (from >= until) {
      firstIndex = bounds.nextIndex();
      count = 0;
      return;
    }
    count = (int) (until - from);
    if (from > firstIndex) {
      System.arraycopy(places, (int) (from - firstIndex), places, 0, count);
      firstIndex = from;
    }
  }
}
