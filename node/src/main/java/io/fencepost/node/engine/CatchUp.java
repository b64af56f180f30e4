package io.fencepost.node.engine;

import io.fencepost.node.fitness.SpareTime;
import java.util.concurrent.TimeUnit;

/**
 * The pace at which a replica that is behind is sent old entries, or replays them. It may take
 * three for every two that are committed, so that it gains on the log at any load. Any more must
 * come from the node's {@link SpareTime}. The replica's loop owns it.
 */
final class CatchUp {
  /** What it has earned while it had no use for it must not leave in one burst. */
  static final int MOST_SAVED_ENTRIES = 1_024;

  /** A shard that has committed nothing for so long may be waiting for this very replica. */
  static final long STANDSTILL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final double EARNED_BY_AN_ENTRY = 1.5;

  private final SpareTime spareTime;
  private long committedIndex;
  private long committedNanos;
  private double earnedEntries;
  private boolean standsStill;

  CatchUp(SpareTime spareTime) {
    this.spareTime = spareTime;
  }

  boolean mayGoOn(long commitIndex, long nowNanos) {
    if (commitIndex > committedIndex) {
      earnedEntries += EARNED_BY_AN_ENTRY * (commitIndex - committedIndex);
      earnedEntries = Math.min(MOST_SAVED_ENTRIES, earnedEntries);
      committedIndex = commitIndex;
      committedNanos = nowNanos;
    }
    standsStill = nowNanos - committedNanos >= STANDSTILL_NANOS;
    return standsStill || earnedEntries > 0 || spareTime.isLeft();
  }

  void took(int entries, long bytes) {
    if (earnedEntries > 0) {
      earnedEntries -= entries;
    } else if (!standsStill) {
      spareTime.spend(bytes);
    }
  }
}
