package io.fencepost.harness.workload;

import java.util.stream.IntStream;

/** One of {@code count} disjoint shares of a workload's clients or entities, numbered from 0. */
public record Share(int index, int count) {
  public static final Share ALL = new Share(0, 1);

  public Share {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("There is no share " + index + " among " + count);
    }
  }

  public boolean holds(int number) {
    return number % count == index;
  }

  /** Its numbers among the first {@code limit}. */
  public IntStream below(int limit) {
    return IntStream.range(0, (limit - index + count - 1) / count).map(at -> index + at * count);
  }

  /** One of {@code parts} disjoint shares of this share. */
  public Share part(int part, int parts) {
    return new Share(index + part * count, count * parts);
  }
}
