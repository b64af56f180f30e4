package io.fencepost.node.storage.records;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the files that have been cleaned away, but that the last snapshot still holds. This is all
 * that depends on the free disk: a snapshot comes sooner, and no more is written for it.
 */
final class Room {
  /** Small, because up to three shards each take as much, and as much again for log. */
  private static final double HELD_SHARE_OF_FREE = 0.02;

  private static final long LEAST_HELD_BYTES = 8L * Segment.FULL_BYTES;

  /** A snapshot is put off while a follower needs the log. */
  private static final double OVERDUE_SHARE_OF_FREE = 0.08;

  private final LongSupplier freeBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private volatile boolean hasSnapshot;
  private volatile boolean askedForSnapshot;
  private volatile long mostHeldBytes = Long.MAX_VALUE;
  private volatile long overdueBytes = Long.MAX_VALUE;

  Room(LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
  }

  void measure() {
    long free = freeBytes.getAsLong();
    mostHeldBytes = Math.max(LEAST_HELD_BYTES, (long) (free * HELD_SHARE_OF_FREE));
    overdueBytes = Math.max(2 * LEAST_HELD_BYTES, (long) (free * OVERDUE_SHARE_OF_FREE));
  }

  void cleanedAway(long bytes) {
    if (hasSnapshot) {
      heldBytes.addAndGet(bytes);
    }
  }

  void snapshotTaken() {
    hasSnapshot = true;
    askedForSnapshot = false;
    heldBytes.set(0);
  }

  void askForSnapshot() {
    askedForSnapshot = true;
  }

  boolean wantsSnapshot() {
    return askedForSnapshot || heldBytes.get() > mostHeldBytes;
  }

  /** Until the next snapshot, cleaning only takes room. So it stops if that is overdue. */
  boolean allowsCopying() {
    return heldBytes.get() <= overdueBytes;
  }
}
