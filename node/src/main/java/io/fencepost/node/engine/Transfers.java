package io.fencepost.node.engine;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a node take its shards back a few at a time, so that few callers wait at any moment, and its
 * load rises by steps. Any thread may call it.
 */
final class Transfers {
  static final int MOST_AT_ONCE = 3;

  /** A shard that is taken back holds its place this long, by when its load shows. */
  static final Duration LONGEST = Duration.ofSeconds(1);

  private final Map<Integer, Long> begunNanos = new HashMap<>();

  private volatile long caughtUpNanos = System.nanoTime() - LONGEST.toNanos();

  /** A replica is catching up, and a shard that led beside it would wait for the same disk. */
  void putOff(long nowNanos) {
    caughtUpNanos = nowNanos;
  }

  boolean hasRoomToLead(long nowNanos) {
    return nowNanos - caughtUpNanos >= LONGEST.toNanos();
  }

  synchronized boolean tryBegin(int group, long nowNanos) {
    begunNanos.values().removeIf(nanos -> nowNanos - nanos >= LONGEST.toNanos());
    return begunNanos.size() < MOST_AT_ONCE && begunNanos.putIfAbsent(group, nowNanos) == null;
  }

  /** For a shard that was given away. */
  synchronized void end(int group) {
    begunNanos.remove(group);
  }
}
