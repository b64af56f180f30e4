package io.fencepost.node.storage.records;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that the memtables of all a node's stores take. Any thread may use it. */
final class MemtableBudget {
  private final long bytes;
  private final Set<Memtables> stores = ConcurrentHashMap.newKeySet();
  private final AtomicLong fillingBytes = new AtomicLong();
  private final AtomicLong frozenBytes = new AtomicLong();

  /** A third is for those that are being filled, and the rest for those that wait for a writer. */
  MemtableBudget(long bytes) {
    this.bytes = bytes;
  }

  void join(Memtables store) {
    stores.add(store);
  }

  void leave(Memtables store, int itsFillingBytes) {
    if (stores.remove(store)) {
      fillingBytes.addAndGet(-itsFillingBytes);
    }
  }

  int stores() {
    return stores.size();
  }

  /** It may freeze another store's memtable, so the caller must not hold its own store's lock. */
  void added(int changeBytes) {
    if (fillingBytes.addAndGet(changeBytes) > bytes / 3) {
      stores.stream()
          .reduce((one, other) -> one.fillingBytes() >= other.fillingBytes() ? one : other)
          .ifPresent(Memtables::freeze);
    }
  }

  void frozen(int memtableBytes) {
    frozenBytes.addAndGet(memtableBytes);
    fillingBytes.addAndGet(-memtableBytes);
  }

  void written(int memtableBytes) {
    frozenBytes.addAndGet(-memtableBytes);
  }

  boolean hasRoom() {
    return frozenBytes.get() < bytes - bytes / 3;
  }

  long bytes() {
    return bytes;
  }
}
