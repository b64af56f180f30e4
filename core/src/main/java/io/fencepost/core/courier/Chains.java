package io.fencepost.core.courier;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Line;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** The front of the single line, grouped by entity so that batches can run side by side. */
final class Chains {
  private static final int MAX_ENTRIES_IN_HAND = 8 * Batch.MAX_ENTRIES;

  private final ApplyQueue queue;
  private final ArrayDeque<Chain> ready = new ArrayDeque<>();
  private final Map<String, Chain> byEntity = new HashMap<>();
  private int inHand;
  long nextPosition;

  Chains(ApplyQueue queue) {
    this.queue = queue;
    nextPosition = queue.backlogCount() == 0 ? queue.line().start() : 0;
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  boolean hasRoom() {
    return inHand < MAX_ENTRIES_IN_HAND;
  }

  /** Nothing of the line goes before all of the backlog has. */
  void takeUpLine() {
    Line line = queue.line();
    while (nextPosition >= line.start() && nextPosition < line.end() && hasRoom()) {
      QueueEntry entry = line.get(nextPosition++);
      if (entry != null) {
        take(entry);
      }
    }
  }

  void take(QueueEntry entry) {
    if (!queue.isParked(entry.entity())) {
      Chain chain = byEntity.computeIfAbsent(entry.entity(), Chain::new);
      if (!chain.parked) {
        chain.fresh.add(entry);
        inHand++;
        file(chain);
      }
    }
  }

  Batch nextBatch() {
    Batch batch = new Batch();
    while (!batch.isFull() && hasReady()) {
      Chain chain = ready.removeFirst();
      chain.listed = false;
      chain.inFlight = true;
      chain.offerTo(batch);
    }
    return batch;
  }

  void file(Chain chain) {
    if (chain.listed || chain.inFlight) {
      return;
    }
    if (!chain.fresh.isEmpty()) {
      chain.listed = true;
      ready.add(chain);
    } else if (chain.unreplayed == 0) {
      byEntity.remove(chain.entity);
    }
  }

  void confirm(Chain chain, QueueEntry entry) {
    chain.fresh.remove(entry);
    inHand--;
  }

  void park(Chain chain) {
    chain.parked = true;
    inHand -= chain.fresh.size();
    chain.fresh.clear();
  }
}
