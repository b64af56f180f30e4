package io.fencepost.node.disk;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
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
  /** It bounds what a start must read and replay. The property is for tests. */
  private static final long MOST_BYTES = Long.getLong("fencepost.log.bytes", 2L << 30);

  /** The log may take this share of what it and the spare room are together. */
  private static final double SHARE_OF_ROOM = 0.25;

  /**
   * Between two steps of zeros, so that the log's own syncs never queue behind many. It is as long
   * as the last step.
   */
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The budget has room for the file that has just fallen free, and the one that is used next. */
  private static final int SPARE_FILES = 2;

  /** Kept updates give back this many files at once, which would be deleted and made anew. */
  private static final int RETURNED_FILES = 4;

  /**
   * Returns up to which entry each group should cut its log. Only the oldest files go, so that a
   * node which was away can be sent all that the budget holds, and need not copy its shards.
   */
  Map<Integer, Long> keepWithinBudget() throws IOException {
    long usableBytes = room.get().spareBytes() + log.bytes();
    long budgetBytes = Math.min(MOST_BYTES, (long) (usableBytes * SHARE_OF_ROOM));
    boolean isRoomy = budgetBytes > 2L * RETURNED_FILES * segmentBytes;
    log.keepSparesWithin(budgetBytes + (isRoomy ? (long) RETURNED_FILES * segmentBytes : 0));
    return log.cutsToKeepOnly(budgetBytes - (long) SPARE_FILES * segmentBytes);
  }

  /** A log that is hardly written stays small, and so does one on a disk that is nearly full. */
  void prepareNextFile() throws IOException {
    if (log.writtenBytes() < 0 && room.get().spareBytes() >= 8L * segmentBytes) {
      Stopwatch step = Stopwatch.createStarted();
      log.prepareSpare(
          () -> {
            long stepNanos = step.elapsed(TimeUnit.NANOSECONDS);
            LockSupport.parkNanos(
                Longs.constrainToRange(stepNanos, PAUSE_NANOS, LONGEST_PAUSE_NANOS));
            step.reset().start();
            return !stopped.getAsBoolean();
          });
    }
  }
}
