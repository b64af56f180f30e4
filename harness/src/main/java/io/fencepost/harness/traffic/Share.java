package io.fencepost.harness.traffic;

/** One of {@code count} disjoint shares of a workload's clients, numbered from 0. */
public record Share(int index, int count) {
  public static final Share ALL = new Share(0, 1);

  public Share {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("There is no share " + index + " among " + count);
    }
  }

  public boolean holds(int client) {
    return client % count == index;
  }

  /** One of {@code parts} disjoint shares of this share. */
  Share part(int part, int parts) {
    return new Share(index + part * count, count * parts);
  }
}
