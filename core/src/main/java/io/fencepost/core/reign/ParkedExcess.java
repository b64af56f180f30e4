package io.fencepost.core.reign;

import io.fencepost.core.port.Ports;
import io.fencepost.core.state.Backlog;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds out whether a queue is over its budget only because of a few parked chains, as when the
 * budget has shrunk under them. It lasts until the queue is within its budget again.
 */
final class ParkedExcess {
  /** A database that rejects more is as good as down, and its budget must hold. */
  private static final int MOST_CHAINS = 1_000;

  private static final long LOOK_GAP_NANOS = 1_000_000_000;

  private final Backlog backlog;
  private final Ports ports;
  private long leastUsedBytes = Long.MAX_VALUE;
  private long nextLookNanos = Long.MIN_VALUE;

  /** Until the first look is back, so that an election refuses nobody. */
  private boolean isAllParked = true;

  ParkedExcess(Backlog backlog, Ports ports) {
    this.backlog = backlog;
    this.ports = ports;
  }

  /** What the parked chains hold, roughly, or 0 if the backlog has more. It never grows. */
  long bytes(long usedBytes) {
    leastUsedBytes = Math.min(leastUsedBytes, usedBytes);
    if (ports.nanoClock().getAsLong() >= nextLookNanos) {
      nextLookNanos = Long.MAX_VALUE;
      ports.fetchers().run(this::holdsOnlyParkedChains, this::looked);
    }
    return isAllParked ? leastUsedBytes : 0;
  }

  private void looked(boolean onlyParked) {
    isAllParked = onlyParked;
    if (!onlyParked) {
      nextLookNanos = ports.nanoClock().getAsLong() + LOOK_GAP_NANOS;
    }
  }

  /** It reads just the first entry of each chain. */
  private boolean holdsOnlyParkedChains() {
    List<String> chains = new ArrayList<>();
    String last = "";
    while (!backlog.readAfter(last, entry -> !chains.add(entry.entity()))) {
      last = chains.get(chains.size() - 1);
      if (chains.size() > MOST_CHAINS || !backlog.isParked(last)) {
        return false;
      }
    }
    return true;
  }
}
