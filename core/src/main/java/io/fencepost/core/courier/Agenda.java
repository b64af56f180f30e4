package io.fencepost.core.courier;

import io.fencepost.core.port.Workers;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.QueueStep;
import io.fencepost.core.state.TimeIndex;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Names a backlog's oldest updates, in the order of their commits. It is a window on the {@link
 * TimeIndex}, which it reads ahead off the shard's thread.
 *
 * <p>It may name updates that are gone, and leaves out those of parked chains.
 */
final class Agenda {
  private static final int PIECE_ENTRIES = Batch.MAX_ENTRIES;

  /** The next entries of the index, up to the end of a millisecond. */
  private static final class Piece {
    final List<QueueStep> found = new ArrayList<>();
    long nextMillis;
    boolean reachedEnd;
    private int seen;

    Piece(long fromMillis) {
      nextMillis = fromMillis;
    }

    /** Runs on a worker, which has this object to itself until it is done. */
    Piece read(Backlog backlog, boolean anyForeign, boolean anyParked) {
      reachedEnd = backlog.byTime().readFrom(nextMillis, this::take);
      found.removeIf(
          it ->
              anyForeign && backlog.isForeign(it.entity())
                  || anyParked && backlog.isParked(it.entity()));
      found.sort(QueueStep.OLDEST_FIRST);
      return this;
    }

    private boolean take(QueueStep step) {
      boolean isOver = seen++ >= PIECE_ENTRIES && step.timeMillis() > nextMillis;
      nextMillis = step.timeMillis();
      return !isOver && found.add(step);
    }
  }

  private final ApplyQueue queue;
  private final Workers fetchers;
  private final BooleanSupplier indexIsReady;
  private final Set<QueueStep> steps = new LinkedHashSet<>();
  private final List<QueueEntry> shelvedWhileReading = new ArrayList<>();

  /** How many steps it is to have in hand. */
  private int room = 2 * PIECE_ENTRIES;

  /** Unless it is whole, where the rest of the backlog begins. */
  private long restFromMillis;

  private boolean reading;
  private boolean doubted;

  /** Whether it has named an update since it began from the oldest. */
  private boolean hasServed;

  /** Whether it has all that the backlog has. */
  private boolean whole;

  Agenda(ApplyQueue queue, Workers fetchers, BooleanSupplier indexIsReady) {
    this.queue = queue;
    this.fetchers = fetchers;
    this.indexIsReady = indexIsReady;
    beginFromOldest();
  }

  boolean isWhole() {
    return whole;
  }

  /** Whether the backlog has nothing to deliver, for all that is known. */
  boolean isDone() {
    return whole && !doubted && steps.isEmpty();
  }

  Iterator<QueueStep> oldestFirst() {
    hasServed |= !steps.isEmpty();
    return steps.iterator();
  }

  void remove(QueueEntry entry) {
    if (!steps.isEmpty()) {
      steps.remove(QueueStep.of(entry));
    }
  }

  /** It is younger than all the rest of the backlog. */
  void shelved(QueueEntry entry) {
    if (reading) {
      shelvedWhileReading.add(entry);
    } else if (whole && steps.size() < room) {
      steps.add(QueueStep.of(entry));
    } else if (whole) {
      whole = false;
      restFromMillis = entry.timeMillis();
    }
  }

  /** Updates that were passed over may be wanted again. */
  void doubt() {
    doubted = true;
  }

  /** Reads on, until it has so many steps and a piece more. */
  void keepAhead(int wanted) {
    room = wanted + PIECE_ENTRIES;
    readIfDue();
  }

  /** Returns whether it can tell which updates come next. If not, it is finding out. */
  boolean prepare() {
    // One doubt after another must not keep it from ever naming an update.
    if (doubted && !reading && (hasServed || whole)) {
      beginFromOldest();
    }
    readIfDue();
    return whole || !steps.isEmpty();
  }

  private void beginFromOldest() {
    steps.clear();
    doubted = false;
    hasServed = false;
    whole = queue.backlogCount() == 0;
    restFromMillis = queue.oldestMillis().orElse(0);
  }

  private void readIfDue() {
    if (!reading && !whole && steps.size() < room && indexIsReady.getAsBoolean()) {
      reading = true;
      Piece piece = new Piece(restFromMillis);
      Backlog backlog = queue.backlog();
      boolean anyForeign = queue.isShedding();
      boolean anyParked = queue.parked() > 0;
      fetchers.run(() -> piece.read(backlog, anyForeign, anyParked), this::take);
    }
  }

  private void take(Piece piece) {
    reading = false;
    steps.addAll(piece.found);
    restFromMillis = piece.nextMillis;
    whole = piece.reachedEnd;
    shelvedWhileReading.forEach(this::shelved);
    shelvedWhileReading.clear();
    if (!doubted || !hasServed) {
      readIfDue();
    }
  }
}
