package io.fencepost.core.courier;

import io.fencepost.core.port.Workers;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.QueueStep;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One reading of the backlog for the updates that come first in some order, in short stretches. A
 * worker has it to itself for each.
 */
final class BacklogScan {
  private static final int STRETCH_ENTRIES = 20_000;
  private static final int STRETCH_BYTES = 16 << 20;

  final Set<QueueStep> found = new LinkedHashSet<>();

  private final PriorityQueue<QueueStep> lastFirst;
  private final Comparator<QueueStep> order;
  private final Backlog backlog;
  private final int room;
  private boolean isOver;
  private String entity = "";
  private long token;
  private int entries;
  private long bytes;

  BacklogScan(Backlog backlog, int room, Comparator<QueueStep> order) {
    this.order = order;
    lastFirst = new PriorityQueue<>(order.reversed());
    this.backlog = backlog;
    this.room = room;
  }

  void run(Workers fetchers, Consumer<BacklogScan> done) {
    if (isOver) {
      done.accept(this);
    } else {
      fetchers.run(this::readSome, same -> run(fetchers, done));
    }
  }

  private BacklogScan readSome() {
    entries = 0;
    bytes = 0;
    boolean anyParked = !backlog.parkedChains(1).isEmpty();
    while (!isOver && hasTime()) {
      isOver = backlog.readAfter(entity, token, entry -> take(entry, anyParked) && hasTime());
    }
    if (isOver) {
      List<QueueStep> sorted = new ArrayList<>(lastFirst);
      sorted.sort(order);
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
    QueueStep step = QueueStep.of(entry);
    if (lastFirst.size() == room) {
      if (order.compare(step, lastFirst.element()) > 0) {
        return true;
      }
      lastFirst.remove();
    }
    lastFirst.add(step);
    return true;
  }

  private boolean hasTime() {
    return entries < STRETCH_ENTRIES && bytes < STRETCH_BYTES;
  }
}
