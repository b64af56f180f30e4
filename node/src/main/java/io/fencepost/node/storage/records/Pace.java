package io.fencepost.node.storage.records;

import java.util.concurrent.locks.LockSupport;

/**
 * Spreads out the steps in which all of a node's writers and cleaners go to the disk, so that a
 * sync of the intent log never finds much ahead of it (journal/quiet-disk.md).
 */
final class Pace {
  static final int STEP_BYTES = 256 << 10;

  /** That allows twice what a node writes at the peak. Whoever falls behind makes no pauses. */
  private static final long STEP_NANOS = 1_500_000;

  private long nextNanos = System.nanoTime();

  void awaitTurn() {
    LockSupport.parkNanos(nanosUntilTurn());
  }

  private synchronized long nanosUntilTurn() {
    long nowNanos = System.nanoTime();
    long waitNanos = Math.max(0, nextNanos - nowNanos);
    nextNanos = nowNanos + waitNanos + STEP_NANOS;
    return waitNanos;
  }
}
