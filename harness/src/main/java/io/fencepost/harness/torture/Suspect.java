package io.fencepost.harness.torture;

import org.jspecify.annotations.Nullable;

/**
 * The one node that may be missing data that it had synced. The design survives no second one, so
 * until this node has caught up, it gets all such faults, whomever they were meant for.
 */
final class Suspect {
  private @Nullable String node;
  private int faults;

  /** Returns the node to strike. */
  synchronized String accuse(String planned) {
    String accused = node == null ? planned : node;
    node = accused;
    faults++;
    return accused;
  }

  /** Once for each accusation, when the node has caught up after it. */
  synchronized void clear() {
    if (--faults == 0) {
      node = null;
    }
  }
}
