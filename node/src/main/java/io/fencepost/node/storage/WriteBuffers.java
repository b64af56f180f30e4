package io.fencepost.node.storage;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what all of a node's RocksDBs hold in memory, by flushing the one that holds most.
 * RocksDB's own manager flushes only the one that is being written, so quiet ones would keep the
 * memory and leave a busy one to write tiny files. Any thread may use it.
 */
final class WriteBuffers {
  private final long budgetBytes;
  private final Executor flusher;
  private final Set<Flushes> open = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicBoolean isFlushing = new AtomicBoolean();

  WriteBuffers(long budgetBytes, Executor flusher) {
    this.budgetBytes = budgetBytes;
    this.flusher = flusher;
  }

  void join(Flushes database) {
    open.add(database);
  }

  void leave(Flushes database) {
    open.remove(database);
  }

  void add(long bytes) {
    heldBytes.addAndGet(bytes);
    flushIfDue();
  }

  boolean hasRoom() {
    return heldBytes.get() < budgetBytes;
  }

  void flushIfDue() {
    if (heldBytes.get() > budgetBytes / 2 && !isFlushing.get()) {
      fullest().ifPresent(this::flushSoon);
    }
  }

  /** None that holds a trifle, while those that hold the most are suspended. */
  private Optional<Flushes> fullest() {
    long trifleBytes = budgetBytes / 4 / Math.max(1, open.size());
    return open.stream()
        .reduce((one, other) -> one.freeableBytes() >= other.freeableBytes() ? one : other)
        .filter(it -> it.freeableBytes() > trifleBytes);
  }

  /** Unless another flush is under way. */
  void flushSoon(Flushes database) {
    if (isFlushing.compareAndSet(false, true)) {
      flusher.execute(
          () -> {
            database.flushForBudget();
            isFlushing.set(false);
            flushIfDue();
          });
    }
  }
}
