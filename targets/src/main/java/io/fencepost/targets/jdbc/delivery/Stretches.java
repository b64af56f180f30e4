package io.fencepost.targets.jdbc.delivery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts writes into stretches of their keys' hashes that take about equally long. */
final class Stretches {
  /** Beyond so many writes, an entity is usually the only one in its round. */
  private static final int SHARED_ROUNDS = 4;

  /** A round's statements cost as much as so many writes that share them. */
  private static final int WRITES_OF_A_ROUND = 4;

  private Stretches() {}

  /**
   * An entity's writes are all in one, in their order. None is empty.
   *
   * @param hashes of all the batch's keys, by their places
   * @param leastWrites how many are worth a stretch
   */
  static List<List<Integer>> of(long[] hashes, List<Integer> places, int most, int leastWrites) {
    int count = Math.max(1, Math.min(most, places.size() / leastWrites));
    long[] bounds = boundsOf(places.stream().mapToLong(it -> hashes[it]).sorted().toArray(), count);
    List<List<Integer>> stretches = new ArrayList<>();
    IntStream.range(0, count).forEach(any -> stretches.add(new ArrayList<>()));
    for (int place : places) {
      int found = Arrays.binarySearch(bounds, hashes[place]);
      stretches.get(found < 0 ? -found - 1 : found + 1).add(place);
    }
    stretches.removeIf(List::isEmpty);
    return stretches;
  }

  private static long[] boundsOf(long[] sorted, int count) {
    long total = IntStream.range(0, sorted.length).mapToLong(i -> costAt(sorted, i)).sum();
    long[] bounds = new long[count - 1];
    int next = 0;
    long cost = 0;
    for (int i = 0; i < bounds.length; i++) {
      while (next < sorted.length - 1 && cost < total * (i + 1) / count) {
        cost += costAt(sorted, next++);
      }
      bounds[i] = sorted[next];
    }
    return bounds;
  }

  private static int costAt(long[] sorted, int i) {
    return i >= SHARED_ROUNDS && sorted[i] == sorted[i - SHARED_ROUNDS] ? WRITES_OF_A_ROUND : 1;
  }
}
