package io.fencepost.node.kept;

import com.google.common.collect.EvictingQueue;
import io.fencepost.node.health.Room;
import java.util.Collections;
import java.util.Queue;

/**
 * What kept updates may take of a node's disk. It shrinks as the disk fills, so records and
 * backlogs always come first. One thread owns it.
 */
final class KeptBudget {
  private static final double SHARE_OF_ROOM = 0.3;

  /** Status warns of a disk with less than three, and kept updates are never to be the cause. */
  private static final int RESERVES_LEFT_FREE = 4;

  /** A file that has been deleted counts as free only at the disk's next measurement. */
  private static final int REVIEWS_REMEMBERED = 4;

  private final long settingBytes;
  private final Queue<Long> usableLately = EvictingQueue.create(REVIEWS_REMEMBERED);

  KeptBudget(long settingBytes) {
    this.settingBytes = settingBytes;
  }

  /**
   * @param heldBytes with the files that have expired, or dropping one would shrink the budget by
   *     as much again
   */
  long review(Room room, long heldBytes) {
    usableLately.add(room.freeBytes() + heldBytes);
    long usable = Collections.max(usableLately);
    long wanted =
        settingBytes > 0 ? settingBytes : (long) ((usable - room.reserveBytes()) * SHARE_OF_ROOM);
    return Math.max(0, Math.min(wanted, usable - RESERVES_LEFT_FREE * room.reserveBytes()));
  }
}
