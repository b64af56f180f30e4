package io.fencepost.node.health;

import com.google.common.primitives.Longs;
import java.io.File;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The room on a node's disk. A reserve of it is not for new writes, but for those in flight, for
 * deliveries and for cleaning: a node that cannot write at all has to close its replicas. Any
 * thread may call it, but it asks the disk, which may hang.
 */
public final class DiskRoom {
  private static final double RESERVED_SHARE = 0.05;
  private static final long LEAST_RESERVE_BYTES = 256L << 20;
  private static final long MOST_RESERVE_BYTES = 2L << 30;

  /** Files come and go all the time, and writes are not to stop and start with each. */
  private static final double RESERVES_TO_RESUME = 1.25;

  private static final double RESERVES_TO_KEEP_LOG = 1.5;

  /** A backlog takes up to half as much again on disk, and the records need room as well. */
  private static final double SHARE_FOR_BACKLOGS = 0.4;

  private final LongSupplier freeBytes;
  private final long reserveBytes;
  private boolean wasShort;

  public DiskRoom(long totalBytes, LongSupplier freeBytes) {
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

  /** Log that is kept for a follower's sake must go before writes are refused. */
  public static boolean hasRoomForLog(Room room) {
    return room.freeBytes() > room.reserveBytes() * RESERVES_TO_KEEP_LOG;
  }

  public synchronized Room measure() {
    long free = freeBytes.getAsLong();
    wasShort = free < (wasShort ? reserveBytes * RESERVES_TO_RESUME : reserveBytes);
    return new Room(free, reserveBytes, wasShort);
  }

  /**
   * @param heldBytes what the backlogs hold already, so that their own growth changes nothing
   */
  public static long bytesForBacklogs(Room room, long heldBytes) {
    return (long)
        (Math.max(0, room.usableBytes() + heldBytes - room.reserveBytes()) * SHARE_FOR_BACKLOGS);
  }
}
