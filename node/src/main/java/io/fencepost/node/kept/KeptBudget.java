package io.fencepost.node.kept;

import com.google.common.collect.EvictingQueue;
import io.fencepost.node.health.Room;
import java.util.Collections;
import java.util.Queue;

/**
 * What kept updates may take of a node's disk. It shrinks as the disk fills: first for those that
 * yield to anything, and only near the reserve for the pinned ones. One thread owns it.
 */
final class KeptBudget {
  private static final double SHARE_OF_ROOM = 0.3;

  /** Status warns of a disk with less than three, and kept updates are never to be the cause. */
  private static final int RESERVES_LEFT_FREE = 4;

  /** A file that has been deleted counts as free only at the disk's next measurement. */
  private static final int REVIEWS_REMEMBERED = 4;

  /**
   * @param usualBytes beyond this, the files go that are not pinned
   * @param pinnedBytes beyond this the others go too, but for those that a rewind is reading
   * @param rewindBytes a rewind waits for room at the reserve, so this lies within it
   */
  record Bounds(long usualBytes, long pinnedBytes, long rewindBytes) {}

  private final long settingBytes;
  private final Queue<Long> usableLately = EvictingQueue.create(REVIEWS_REMEMBERED);

  KeptBudget(long settingBytes) {
    this.settingBytes = settingBytes;
  }

  /**
   * @param heldBytes with the files that have expired, or dropping one would shrink the budget by
   *     as much again
   */
  Bounds review(Room room, long heldBytes) {
    usableLately.add(room.freeBytes() + heldBytes);
    long usable = Collections.max(usableLately);
    long reserve = room.reserveBytes();
    long above = Math.max(0, usable - reserve);
    // They stop short of the reserve, or they would be why writes are refused.
    long pinned = Math.max(above - reserve / 2, above / 2);
    long wanted = settingBytes > 0 ? settingBytes : (long) (above * SHARE_OF_ROOM);
    return new Bounds(
        Math.max(0, Math.min(wanted, usable - RESERVES_LEFT_FREE * reserve)),
        settingBytes > 0 ? Math.min(settingBytes, pinned) : pinned,
        Math.max(0, usable - reserve / 2));
  }
}
