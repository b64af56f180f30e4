package io.fencepost.node.shard;

import io.fencepost.node.storage.StateStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Whether a replica's snapshot still holds what a split gave away, which a move would copy. */
final class Shedding {
  /** A move should not wait much longer than copying the dead weight would take. */
  private static final Duration LONGEST = Duration.ofMinutes(2);

  private final StateStore store;
  private final AtomicReference<@Nullable Long> splitNanos = new AtomicReference<>();

  Shedding(StateStore store) {
    this.store = store;
  }

  /** On the shard's thread. */
  void split() {
    if (store.isShedding()) {
      splitNanos.set(System.nanoTime());
    }
  }

  /** On the shard's thread, as the snapshot begins. */
  void saving(CompletableFuture<Void> saved) {
    Long before = splitNanos.get();
    if (!store.isShedding()) {
      saved.thenRun(() -> splitNanos.compareAndSet(before, null));
    }
  }

  boolean isWorthWaitingFor() {
    Long since = splitNanos.get();
    return since != null && System.nanoTime() - since < LONGEST.toNanos();
  }
}
