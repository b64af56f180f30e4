package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;

/** Hands the committed entries, and snapshots in place of them, to the state machine. */
final class Replay {
  private final Store store;
  private final ArrayDeque<Entry> next = new ArrayDeque<>();
  private long index;

  Replay(Store store) {
    this.store = store;
  }

  /** Of the last entry that the state machine has. */
  long index() {
    return index;
  }

  /** Of the first entry that it has yet to take from the log. */
  long wantedIndex() {
    return index + next.size() + 1;
  }

  /** Returns whether more could be replayed at once. It stops after a snapshot. */
  boolean run(int maxEntries) {
    if (index < store.snapshotIndex()) {
      Snapshot snapshot = requireNonNull(store.state().snapshot());
      next.clear();
      index = snapshot.index();
      store.host.load(snapshot);
      return index < store.commitIndex();
    }
    for (int count = 0; count < maxEntries && index < store.commitIndex(); count++) {
      if (next.isEmpty() && !takeCommitted()) {
        return false;
      }
      Entry entry = next.remove();
      checkState(entry.index() == index + 1, "%s cannot be replayed after %s", entry, index);
      index++;
      store.host.committed(entry);
    }
    return index < store.commitIndex();
  }

  void forget() {
    next.clear();
    index = 0;
  }

  private boolean takeCommitted() {
    for (Entry entry : store.entries.from(index + 1)) {
      if (entry.index() <= store.commitIndex()) {
        next.add(entry);
      }
    }
    if (!next.isEmpty() && wantedIndex() <= store.commitIndex()) {
      // If those that follow are not in memory, they are read while these are replayed.
      store.entries.from(wantedIndex());
    }
    return !next.isEmpty();
  }
}
