package io.fencepost.node.storage.records;

import com.google.common.collect.ImmutableList;
import io.fencepost.node.storage.records.Memtable.Change;
import java.util.List;
import java.util.function.Consumer;

/**
 * One store's memtables whose changes may be missing from the index. A reader must take the list
 * before it asks the index, because one leaves the list as soon as the index has all of it.
 */
final class Memtables {
  private final MemtableBudget budget;
  private final Consumer<Memtable> handOver;
  private volatile List<Memtable> oldestFirst = ImmutableList.of(new Memtable(0));
  private boolean closed;

  /**
   * @param handOver is given each that is frozen, in order, and must not wait
   */
  Memtables(MemtableBudget budget, Consumer<Memtable> handOver) {
    this.budget = budget;
    this.handOver = handOver;
    budget.join(this);
  }

  List<Memtable> oldestFirst() {
    return oldestFirst;
  }

  void add(Fingerprint key, Change change) {
    synchronized (this) {
      if (!filling().hasRoomFor(change)) {
        freeze();
      }
      filling().add(key, change);
    }
    budget.added(change.bytes());
  }

  /** On any thread but the shard's, it is an estimate. */
  int fillingBytes() {
    return filling().bytes();
  }

  /** Hands over the one that is being filled, and begins the next. Any thread may call it. */
  synchronized void freeze() {
    Memtable frozen = filling();
    if (frozen.bytes() > 0 && !closed) {
      Memtable next = new Memtable(frozen.keys());
      oldestFirst = ImmutableList.<Memtable>builder().addAll(oldestFirst).add(next).build();
      budget.frozen(frozen.bytes());
      handOver.accept(frozen);
    }
  }

  synchronized void dropOldest() {
    oldestFirst = ImmutableList.copyOf(oldestFirst.subList(1, oldestFirst.size()));
  }

  synchronized void close() {
    closed = true;
    budget.leave(this, fillingBytes());
  }

  private Memtable filling() {
    List<Memtable> all = oldestFirst;
    return all.get(all.size() - 1);
  }
}
