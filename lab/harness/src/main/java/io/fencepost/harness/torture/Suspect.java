package io.fencepost.harness.torture;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The one node that may be missing data that it had synced. The design survives no second one, so
 * until this node has caught up, it gets all such faults, whomever they were meant for.
 */
final class Suspect {
  private final Set<String> everAccused = new HashSet<>();
  private @Nullable String node;
  private int faults;

  /** Returns the node to strike. */
  synchronized String accuse(String planned) {
    String accused = node == null ? planned : node;
    node = accused;
    everAccused.add(accused);
    faults++;
    return accused;
  }

  synchronized boolean hasAccused(Set<String> nodes) {
    return everAccused.containsAll(nodes);
  }

  /** Once for each accusation, when the node has caught up after it. */
  synchronized void clear() {
    if (--faults == 0) {
      node = null;
    }
  }
}
