package io.fencepost.core.port;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The clock by which different shards' commits are compared, in microseconds. Each node has one. It
 * runs by the monotonic clock, and leaps forward to any later reading that it hears of. So all
 * follow the fastest, and a peer's reading shows how far behind that peer can be. Any thread may
 * call it. See journal/commit-clock.md.
 */
public final class CommitClock {
  /** How often a node swaps readings with each peer. */
  public static final int SWAP_MILLIS = 500;

  /** Two monotonic clocks are taken to part by no more than one in this many. */
  private static final int DRIFT = 5_000;

  /** A peer that leads anything after this long hears the time from those that still reach it. */
  private static final long SILENT_MICROS = 3_000_000;

  /** What a peer's clock had reached by that time of the monotonic one. */
  private record Floor(long micros, long atMicros) {
    long at(long laterMicros) {
      long passed = laterMicros - atMicros;
      return micros + passed - passed / DRIFT;
    }
  }

  private final LongSupplier monotonicMicros;
  private final Map<String, Floor> floors = new HashMap<>();
  private volatile long offsetMicros;
  private volatile boolean isSet;

  /** It begins at that reading, and is not {@linkplain #isSet set}. */
  public CommitClock(LongSupplier monotonicMicros, long startMicros) {
    this.monotonicMicros = monotonicMicros;
    offsetMicros = startMicros - monotonicMicros.getAsLong();
  }

  private CommitClock(LongSupplier micros) {
    monotonicMicros = micros;
    isSet = true;
  }

  /** For a shard that has no others to be compared with. */
  public static CommitClock alone(LongSupplier micros) {
    return new CommitClock(micros);
  }

  public long now() {
    return monotonicMicros.getAsLong() + offsetMicros;
  }

  /** No peer's clock shows less than this. */
  public synchronized long earliest() {
    long atMicros = monotonicMicros.getAsLong();
    floors.values().removeIf(floor -> atMicros - floor.atMicros > SILENT_MICROS);
    long earliest = atMicros + offsetMicros;
    for (Floor floor : floors.values()) {
      earliest = Math.min(earliest, floor.at(atMicros));
    }
    return earliest;
  }

  public synchronized void advanceTo(long micros) {
    offsetMicros = Math.max(offsetMicros, micros - monotonicMicros.getAsLong());
  }

  /** A reading that was long on its way does not spoil a better one from before. */
  public synchronized void heard(String peer, long micros) {
    advanceTo(micros);
    long atMicros = monotonicMicros.getAsLong();
    Floor before = floors.getOrDefault(peer, new Floor(micros, atMicros));
    floors.put(peer, new Floor(Math.max(micros, before.at(atMicros)), atMicros));
  }

  /** Whether the peers have been asked. Until then it may be far behind theirs. */
  public boolean isSet() {
    return isSet;
  }

  public void noteSet() {
    isSet = true;
  }
}
