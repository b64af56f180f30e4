package io.fencepost.core.state;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts what is dropped by age and without being read, under a number that grows with time. */
final class BytesByAge {
  private final TreeMap<Long, Long> bytes;
  private long total;

  BytesByAge(Map<Long, Long> image) {
    bytes = new TreeMap<>(image);
    total = sum(bytes);
  }

  long total() {
    return total;
  }

  void add(long age, long moreBytes) {
    bytes.merge(age, moreBytes, Long::sum);
    total += moreBytes;
  }

  /** Returns how many bytes those were. */
  long dropBelow(long age) {
    SortedMap<Long, Long> older = bytes.headMap(age);
    long dropped = sum(older);
    older.clear();
    total -= dropped;
    return dropped;
  }

  /** No count becomes 0, since replay goes by whether there is any. */
  BytesByAge times(double share) {
    return new BytesByAge(Maps.transformValues(bytes, all -> (long) Math.ceil(all * share)));
  }

  Map<Long, Long> image() {
    return Collections.unmodifiableMap(bytes);
  }

  private static long sum(Map<Long, Long> bytes) {
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }
}
