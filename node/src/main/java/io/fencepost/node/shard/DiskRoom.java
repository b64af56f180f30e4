package io.fencepost.node.shard;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The room on a node's disk. A reserve of it is not for new writes, but for those in flight, for
 * deliveries and for cleaning: a node that cannot write at all has to stop. Any thread may call it.
 */
public final class DiskRoom {
  private static final Logger LOG = LoggerFactory.getLogger(DiskRoom.class);
  private static final double RESERVED_SHARE = 0.05;
  private static final long LEAST_RESERVE_BYTES = 256L << 20;
  private static final long MOST_RESERVE_BYTES = 2L << 30;

  /** Files come and go all the time, and writes are not to stop and start with each. */
  private static final double RESERVES_TO_RESUME = 1.25;

  /** A backlog takes up to half as much again on disk, and the records need room as well. */
  private static final double SHARE_FOR_BACKLOGS = 0.4;

  private static final Duration LOOK_EVERY = Duration.ofMillis(20);

  private final LongSupplier freeBytes;
  private final long reserveBytes;
  private final Supplier<Boolean> isShort = Suppliers.memoizeWithExpiration(this::look, LOOK_EVERY);
  private boolean wasShort;

  DiskRoom(long totalBytes, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    reserveBytes =
        Longs.constrainToRange(
            (long) (totalBytes * RESERVED_SHARE), LEAST_RESERVE_BYTES, MOST_RESERVE_BYTES);
  }

  /** Of the disk that holds that folder, which must exist. */
  public static DiskRoom of(Path folder) {
    File file = folder.toFile();
    return new DiskRoom(file.getTotalSpace(), file::getUsableSpace);
  }

  public long freeBytes() {
    return freeBytes.getAsLong();
  }

  public long reserveBytes() {
    return reserveBytes;
  }

  /** Whether the shards in which this node votes must refuse writes. It is cheap to ask. */
  public boolean isShort() {
    return isShort.get();
  }

  /**
   * @param heldBytes what the shards hold already, so that a restart changes nothing
   */
  long bytesForBacklogs(long heldBytes) {
    return (long) (Math.max(0, freeBytes() + heldBytes - reserveBytes) * SHARE_FOR_BACKLOGS);
  }

  private synchronized boolean look() {
    long free = freeBytes();
    boolean nowShort = free < (wasShort ? reserveBytes * RESERVES_TO_RESUME : reserveBytes);
    if (nowShort && !wasShort) {
      LOG.warn(
          "The disk has {} MiB left, so this node's shards refuse writes. Free or add space.",
          free >> 20);
    } else if (wasShort && !nowShort) {
      LOG.info("The disk has {} MiB left, which is enough for writes again", free >> 20);
    }
    wasShort = nowShort;
    return nowShort;
  }
}
