package io.fencepost.core.state;

import java.util.Iterator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Counts a backlog's entries by when they were queued, to tell the age of the oldest although the
 * backlog is kept and drained by entity. It is right to within a second, and for a backlog of many
 * hours to within a small share of its age, erring on the old side.
 */
final class Ages {
  private static final long BUCKET_MILLIS = 1_000;
  private static final int MAX_BUCKETS = 8_192;

  private final TreeMap<Long, Long> countFromMillis;
  private long count;

  Ages(Map<Long, Long> image) {
    countFromMillis = new TreeMap<>(image);
    count = image.values().stream().mapToLong(Long::longValue).sum();
  }

  long count() {
    return count;
  }

  OptionalLong oldestMillis() {
    return count == 0 ? OptionalLong.empty() : OptionalLong.of(countFromMillis.firstKey());
  }

  /** Only a rewind adds a time that is not the latest. */
  void add(long timeMillis) {
    Long last = countFromMillis.floorKey(timeMillis);
    long bucket = last != null && timeMillis < last + BUCKET_MILLIS ? last : timeMillis;
    countFromMillis.merge(bucket, 1L, Long::sum);
    count++;
    if (countFromMillis.size() > MAX_BUCKETS) {
      mergePairs();
    }
  }

  void remove(long timeMillis) {
    Long bucket = countFromMillis.floorKey(timeMillis);
    if (bucket == null) {
      throw new IllegalStateException("An entry of log time " + timeMillis + " was trimmed twice");
    }
    countFromMillis.computeIfPresent(bucket, (from, held) -> held == 1 ? null : held - 1);
    count--;
  }

  Map<Long, Long> image() {
    return countFromMillis;
  }

  private void mergePairs() {
    Iterator<Map.Entry<Long, Long>> buckets = new TreeMap<>(countFromMillis).entrySet().iterator();
    countFromMillis.clear();
    while (buckets.hasNext()) {
      Map.Entry<Long, Long> earlier = buckets.next();
      long later = buckets.hasNext() ? buckets.next().getValue() : 0;
      countFromMillis.put(earlier.getKey(), earlier.getValue() + later);
    }
  }
}
