package io.fencepost.node.engine;

import io.fencepost.node.fitness.SpareTime;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The pace at which a replica that is behind is sent old entries, or replays them. It may take a
 * multiple of what the log grows by, so that it gains on the log at any load. Any more must come
 * from the node's {@link SpareTime}. The replica's loop owns it.
 *
 * <p>It counts bytes, since an overloaded leader makes few and large entries. That leader is the
 * one that most needs its peer back (journal/return-under-load.md).
 */
final class CatchUp {
  /** What it has earned while it had no use for it must not leave in one burst. */
  static final int MOST_SAVED_BYTES = 4 << 20;

  /** A shard that has committed nothing for so long may be waiting for this very replica. */
  static final long STANDSTILL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** More would fill a disk that carries little more than the peak. */
  static final int EARNED_BY_A_BYTE = 2;

  private final SpareTime spareTime;
  private final LongSupplier loggedBytes;
  private long countedBytes;
  private long committedIndex;
  private long committedNanos;
  private long earnedBytes;
  private boolean standsStill;

  /**
   * @param loggedBytes of all the entries that this node has added to the shard's log
   */
  CatchUp(SpareTime spareTime, LongSupplier loggedBytes) {
    this.spareTime = spareTime;
    this.loggedBytes = loggedBytes;
  }

  boolean mayGoOn(long commitIndex, long nowNanos) {
    long newBytes = loggedBytes.getAsLong() - countedBytes;
    countedBytes += newBytes;
    earnedBytes = Math.min(MOST_SAVED_BYTES, earnedBytes + EARNED_BY_A_BYTE * newBytes);
    if (commitIndex > committedIndex) {
      committedIndex = commitIndex;
      committedNanos = nowNanos;
    }
    standsStill = nowNanos - committedNanos >= STANDSTILL_NANOS;
    return standsStill || earnedBytes > 0 || spareTime.isLeft();
  }

  void took(long bytes) {
    if (earnedBytes > 0) {
      earnedBytes -= bytes;
    } else if (!standsStill) {
      spareTime.spend(bytes);
    }
  }
}
