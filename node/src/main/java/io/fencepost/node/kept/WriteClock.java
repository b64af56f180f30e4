package io.fencepost.node.kept;

import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * For how long one database has demonstrably taken writes since this node's start. The writer's
 * thread owns it.
 */
final class WriteClock {
  /** What a fail-over may lose. */
  static final long LAST_MINUTE_MILLIS = 60_000;

  /** By its readings of the last minute, the time by which it had come to each. */
  private final TreeMap<Long, Long> reachedMillis = new TreeMap<>();

  private long millis;

  WriteClock(long nowMillis) {
    reachedMillis.put(0L, nowMillis);
  }

  long millis() {
    return millis;
  }

  void advance(long passedMillis, long nowMillis) {
    millis += passedMillis;
    reachedMillis.put(millis, nowMillis);
    Long begun = reachedMillis.floorKey(millis - LAST_MINUTE_MILLIS);
    reachedMillis.headMap(begun == null ? 0 : begun).clear();
  }

  /** The database has taken writes for a whole minute since that time. */
  OptionalLong lastMinuteBeganMillis() {
    Map.Entry<Long, Long> begun = reachedMillis.floorEntry(millis - LAST_MINUTE_MILLIS);
    return begun == null ? OptionalLong.empty() : OptionalLong.of(begun.getValue());
  }
}
