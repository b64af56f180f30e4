package io.fencepost.node.shard;

import java.util.function.LongSupplier;

/**
 * Says when a snapshot is due. The log reaches back only to the snapshot before the last, and a
 * replica that is further behind must copy the whole shard. So a large shard takes them less often.
 */
final class SnapshotPace {
  private static final long RECORD_BYTES_PER_INTERVAL = 160 << 20;

  /** By default, and at the peak, the log then always holds the last half minute. */
  private static final int MOST_INTERVALS = 5;

  private final long intervalBytes;
  private final LongSupplier recordBytes;
  private long logBytes;
  private int intervals;

  SnapshotPace(long intervalBytes, LongSupplier recordBytes) {
    this.intervalBytes = intervalBytes;
    this.recordBytes = recordBytes;
  }

  /** For a snapshot that was taken for whatever reason. */
  void restart() {
    logBytes = 0;
    intervals = 0;
  }

  /** Counts an entry that has been replayed. */
  boolean isDueAfter(int entryBytes) {
    logBytes += entryBytes;
    if (logBytes < intervalBytes) {
      return false;
    }
    logBytes = 0;
    intervals++;
    if (intervals < Math.min(MOST_INTERVALS, recordBytes.getAsLong() / RECORD_BYTES_PER_INTERVAL)) {
      return false;
    }
    intervals = 0;
    return true;
  }
}
