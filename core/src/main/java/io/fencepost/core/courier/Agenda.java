package io.fencepost.core.courier;

import com.google.common.primitives.Longs;
import io.fencepost.core.port.Workers;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Names a backlog's oldest updates, in the order of their commits. The backlog is kept by entity,
 * so they are found by reading it through, and again when they are used up. That spares every other
 * database the cost of a second index.
 *
 * <p>It may name updates that are gone, and leaves out those of parked chains.
 */
final class Agenda {
  /** A backlog is read through about so many times, unless that would take too much memory. */
  private static final int SCANS = 32;

  private static final int LEAST_ROOM = 20_000;
  private static final int MOST_ROOM = 400_000;

  /** A queue's own time never goes back. The commit clock tells apart what shares a millisecond. */
  static final Comparator<Step> OLDEST_FIRST =
      Comparator.comparingLong(Step::timeMillis)
          .thenComparingLong(Step::wallMicros)
          .thenComparingLong(Step::token);

  /** An update without its value. */
  record Step(String entity, long token, long timeMillis, long wallMicros, int bytes) {
    static Step of(QueueEntry entry) {
      return new Step(
          entry.entity(), entry.token(), entry.timeMillis(), entry.wallMicros(), entry.bytes());
    }
  }

  private final ApplyQueue queue;
  private final Workers fetchers;
  private Set<Step> steps = new LinkedHashSet<>();
  private boolean scanning;

  /** Whether it has all that the backlog has. */
  private boolean whole;

  Agenda(ApplyQueue queue, Workers fetchers) {
    this.queue = queue;
    this.fetchers = fetchers;
  }

  boolean isWhole() {
    return whole;
  }

  boolean isEmpty() {
    return steps.isEmpty();
  }

  Iterator<Step> oldestFirst() {
    return steps.iterator();
  }

  void remove(QueueEntry entry) {
    if (!steps.isEmpty()) {
      steps.remove(Step.of(entry));
    }
  }

  /** It is younger than all the rest of the backlog. */
  void shelved(QueueEntry entry) {
    whole &= steps.size() < room();
    if (whole) {
      steps.add(Step.of(entry));
    }
  }

  /** Updates that were passed over may be wanted again. */
  void doubt() {
    whole = false;
  }

  /** Returns whether it can tell which updates come next. If not, it is finding out. */
  boolean prepare() {
    if (!scanning && !whole && steps.isEmpty()) {
      whole = true;
      if (queue.backlogCount() > 0) {
        scanning = true;
        new BacklogScan(queue.backlog(), room(), OLDEST_FIRST).run(fetchers, this::scanned);
      }
    }
    return !scanning;
  }

  private int room() {
    return (int) Longs.constrainToRange(queue.backlogCount() / SCANS, LEAST_ROOM, MOST_ROOM);
  }

  private void scanned(BacklogScan scan) {
    scanning = false;
    whole &= !scan.hasLeftOut;
    if (whole) {
      // It may have come upon some of what was shelved meanwhile.
      steps.forEach(scan.found::remove);
      scan.found.addAll(steps);
    }
    steps = scan.found;
  }
}
