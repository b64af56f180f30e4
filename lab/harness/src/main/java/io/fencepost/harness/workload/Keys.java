package io.fencepost.harness.workload;

/**
 * Which entities a stream wants. Ranks count from 1, the busiest.
 *
 * @param zipf the exponent; 0 is uniform
 * @param hot the last rank drawn, or 0 for the whole key space
 * @param skip how many of the first ranks are left out
 * @param shiftEverySeconds how often the ranks are scattered anew, or 0 for never
 */
public record Keys(double zipf, int hot, int skip, double shiftEverySeconds) {
  public int firstRank() {
    return skip + 1;
  }

  public int lastRank(int entities) {
    return hot > 0 ? hot : entities;
  }

  int fewestEntities() {
    return Math.max(hot, firstRank());
  }
}
