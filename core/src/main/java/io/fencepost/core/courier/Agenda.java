package io.fencepost.core.courier;

import com.google.common.primitives.Longs;
import io.fencepost.core.port.Workers;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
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

  /** A queue's own time never goes back. The wall clock tells apart what shares a millisecond. */
  private static final Comparator<Step> OLDEST_FIRST =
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
        goOn(new Scan(queue.backlog(), room()));
      }
    }
    return !scanning;
  }

  private int room() {
    return (int) Longs.constrainToRange(queue.backlogCount() / SCANS, LEAST_ROOM, MOST_ROOM);
  }

  private void goOn(Scan scan) {
    if (!scan.isOver) {
      fetchers.run(scan::readSome, this::goOn);
      return;
    }
    scanning = false;
    whole &= !scan.hasLeftOut;
    if (whole) {
      // It may have come upon some of what was shelved meanwhile.
      steps.forEach(scan.found::remove);
      scan.found.addAll(steps);
    }
    steps = scan.found;
  }

  /** One reading of the backlog, in short stretches. A worker has it to itself for each. */
  private static final class Scan {
    private static final int STRETCH_ENTRIES = 20_000;
    private static final int STRETCH_BYTES = 16 << 20;

    final Set<Step> found = new LinkedHashSet<>();
    boolean isOver;
    boolean hasLeftOut;

    private final PriorityQueue<Step> youngestFirst = new PriorityQueue<>(OLDEST_FIRST.reversed());
    private final Backlog backlog;
    private final int room;
    private String entity = "";
    private long token;
    private int entries;
    private long bytes;

    Scan(Backlog backlog, int room) {
      this.backlog = backlog;
      this.room = room;
    }

    Scan readSome() {
      entries = 0;
      bytes = 0;
      boolean anyParked = !backlog.parkedChains(1).isEmpty();
      while (!isOver && hasTime()) {
        isOver = backlog.readAfter(entity, token, entry -> take(entry, anyParked) && hasTime());
      }
      if (isOver) {
        List<Step> sorted = new ArrayList<>(youngestFirst);
        sorted.sort(OLDEST_FIRST);
        found.addAll(sorted);
      }
      return this;
    }

    /** Returns false if the rest of the entity's chain is to be leapt over. */
    private boolean take(QueueEntry entry, boolean anyParked) {
      entries++;
      bytes += entry.bytes();
      boolean isFirst = !entry.entity().equals(entity);
      entity = entry.entity();
      token = entry.token();
      if (isFirst && (backlog.isForeign(entity) || anyParked && backlog.isParked(entity))) {
        token = Long.MAX_VALUE - 1;
        return false;
      }
      Step step = Step.of(entry);
      if (youngestFirst.size() == room) {
        hasLeftOut = true;
        if (OLDEST_FIRST.compare(step, youngestFirst.element()) > 0) {
          return true;
        }
        youngestFirst.remove();
      }
      youngestFirst.add(step);
      return true;
    }

    private boolean hasTime() {
      return entries < STRETCH_ENTRIES && bytes < STRETCH_BYTES;
    }
  }
}
