package io.fencepost.core.courier;

import io.fencepost.core.port.Commons.Share;
import io.fencepost.core.port.KeptUpdates;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Bounds what all of a node's couriers have read of their backlogs. Each may always hold its
 * reign's share of a batch, and more while it holds less than is free, so that slow ones leave as
 * much as each of them has. Databases that are down get only the first half of that room, and give
 * back what they read before once it is scarce. None reads faster than the confirmed updates are
 * kept.
 */
public final class FetchBudget {
  private static final long MOST_OF_ONE_BYTES = 16 << 20;
  private static final long MOST_OF_ALL_BYTES = 64 << 20;
  private static final int USUAL_READ_BYTES = 4 << 20;
  private static final int LEAST_BATCH_BYTES = 32 << 10;

  private final List<LongSupplier> holders = new ArrayList<>();
  private final Share share;
  private final KeptUpdates kept;
  private long ownBytes;

  public FetchBudget(Share share, KeptUpdates kept) {
    this.share = share;
    this.kept = kept;
  }

  Share share() {
    return share;
  }

  /** Gives the other reigns what the couriers have let go of. */
  public void review() {
    if (ownBytes > 0) {
      bytesOfAll();
    }
  }

  /** Whatever it holds of backlogs is charged from now on. */
  void add(LongSupplier bytesInHand) {
    holders.add(bytesInHand);
  }

  /** After how many bytes a courier's next read must end, or 0 if it may begin none. */
  int roomToRead(long queuedBytes, long heldBytes, boolean mayBeDown) {
    if (heldBytes >= MOST_OF_ONE_BYTES || kept.isBehind()) {
      return 0;
    }
    long mostOfAll = mayBeDown ? MOST_OF_ALL_BYTES / 2 : MOST_OF_ALL_BYTES - heldBytes;
    int batchBytes = share.of(Batch.FULL_BYTES, LEAST_BATCH_BYTES);
    if (queuedBytes <= batchBytes || bytesOfAll() < mostOfAll) {
      return USUAL_READ_BYTES;
    }
    return heldBytes < batchBytes ? batchBytes / 2 : 0;
  }

  /** This is well beyond what those that are down may read, so they do not read it again. */
  boolean isScarce() {
    return bytesOfAll() > MOST_OF_ALL_BYTES - MOST_OF_ONE_BYTES;
  }

  private long bytesOfAll() {
    ownBytes = holders.stream().mapToLong(LongSupplier::getAsLong).sum();
    return share.noteFetched(ownBytes);
  }
}
