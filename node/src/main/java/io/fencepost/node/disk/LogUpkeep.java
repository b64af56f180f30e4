package io.fencepost.node.disk;

import io.fencepost.node.health.Room;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps the log within its budget, and its next file ready. One thread calls it, which is not the
 * log's writer.
 */
record LogUpkeep(SegmentedLog log, int segmentBytes, Supplier<Room> room, BooleanSupplier stopped) {
  /** It bounds what a start must read and replay. */
  private static final long MOST_BYTES = 2L << 30;

  /** The log may take this share of what it and the spare room are together. */
  private static final double SHARE_OF_ROOM = 0.25;

  /** Between two steps of zeros, so that the log's own syncs never queue behind many. */
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The budget has room for the file that has just fallen free, and the one that is used next. */
  private static final int SPARE_FILES = 2;

  /**
   * Returns up to which entry each group should cut its log. Only the oldest files go, so that a
   * node which was away can be sent all that the budget holds, and need not copy its shards.
   */
  Map<Integer, Long> keepWithinBudget() throws IOException {
    long usableBytes = room.get().spareBytes() + log.bytes();
    long budgetBytes = Math.min(MOST_BYTES, (long) (usableBytes * SHARE_OF_ROOM));
    log.keepSparesWithin(budgetBytes);
    return log.cutsToKeepOnly(budgetBytes - (long) SPARE_FILES * segmentBytes);
  }

  /** A log that is hardly written stays small, and so does one on a disk that is nearly full. */
  void prepareNextFile() throws IOException {
    if (log.writtenBytes() >= segmentBytes / 8 && room.get().spareBytes() >= 8L * segmentBytes) {
      log.prepareSpare(
          () -> {
            LockSupport.parkNanos(PAUSE_NANOS);
            return !stopped.getAsBoolean();
          });
    }
  }
}
