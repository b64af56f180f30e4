package io.fencepost.core.port;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The budgets that all reigns on a node share, so that what the node holds does not grow with the
 * shards that it leads. Any thread may call it.
 */
public final class Commons {
  private final AtomicInteger reigns = new AtomicInteger();
  private final AtomicLong fetchedBytes = new AtomicLong();

  /** One reign's part. Only that reign's thread may change it. */
  public final class Share {
    private long ownFetchedBytes;

    private Share() {}

    /** An equal part of the whole, but not so little that the reign could get nothing done. */
    public int of(int whole, int least) {
      return Math.max(Math.min(whole, least), whole / Math.max(1, reigns.get()));
    }

    /** Notes how much of its backlogs this reign holds, and returns how much all hold. */
    public long noteFetched(long bytes) {
      long change = bytes - ownFetchedBytes;
      ownFetchedBytes = bytes;
      return change == 0 ? fetchedBytes.get() : fetchedBytes.addAndGet(change);
    }

    public void end() {
      noteFetched(0);
      reigns.decrementAndGet();
    }
  }

  public Share join() {
    reigns.incrementAndGet();
    return new Share();
  }
}
