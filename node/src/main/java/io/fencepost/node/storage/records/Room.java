package io.fencepost.node.storage.records;

import com.google.common.primitives.Doubles;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * How a shard's records trade work for disk. It goes by the share of the disk that is free, so that
 * all who use one disk tighten together without knowing of each other (journal/disk-room.md).
 */
final class Room {
  /** Dead bytes for each live one. More would mean less copying, and more disk. */
  private static final double MOST_SLACK = 0.5;

  /** On a disk that is nearly full. Less would mean copying ten times what is written. */
  private static final double LEAST_SLACK = 0.1;

  private static final double ROOMY_SHARE = 0.25;
  private static final double TIGHT_SHARE = 0.15;

  /** A shard that is a speck on a large disk cannot help it. */
  private static final int MOST_USED_PER_OWN_BYTE = 30;

  /** But every shard tightens well before its node comes down to its reserve and refuses writes. */
  private static final long ALWAYS_COUNTED_BYTES = 32L << 30;

  private static final double HELD_SHARE_OF_FREE = 0.04;
  private static final long LEAST_HELD_BYTES = 8L * Segment.FULL_BYTES;

  record Disk(long freeBytes, long usedBytes) {
    static Disk of(Path folder) {
      File file = folder.toFile();
      return new Disk(file.getUsableSpace(), file.getTotalSpace() - file.getFreeSpace());
    }
  }

  private final Supplier<Disk> disk;

  /** Of files that have been cleaned away, but that the last snapshot still holds. */
  private final AtomicLong heldBytes = new AtomicLong();

  private volatile boolean hasSnapshot;
  private volatile long mostHeldBytes = Long.MAX_VALUE;
  private volatile double freeShare = 1;

  Room(Supplier<Disk> disk) {
    this.disk = disk;
  }

  void measure(long ownBytes) {
    Disk now = disk.get();
    long usedBytes =
        Math.min(
            now.usedBytes(), Math.max(ALWAYS_COUNTED_BYTES, ownBytes * MOST_USED_PER_OWN_BYTE));
    freeShare = now.freeBytes() / (now.freeBytes() + usedBytes + 1.0);
    mostHeldBytes = Math.max(LEAST_HELD_BYTES, (long) (now.freeBytes() * HELD_SHARE_OF_FREE));
  }

  double slack() {
    return Doubles.constrainToRange(MOST_SLACK * freeShare / ROOMY_SHARE, LEAST_SLACK, MOST_SLACK);
  }

  boolean isTight() {
    return freeShare < TIGHT_SHARE;
  }

  void cleanedAway(long bytes) {
    if (hasSnapshot) {
      heldBytes.addAndGet(bytes);
    }
  }

  void snapshotTaken() {
    hasSnapshot = true;
    heldBytes.set(0);
  }

  boolean wantsSnapshot() {
    return heldBytes.get() > mostHeldBytes;
  }

  /** Until the next snapshot, cleaning only takes room. So it stops if that is overdue. */
  boolean allowsCopying() {
    return heldBytes.get() / 2 <= mostHeldBytes;
  }
}
