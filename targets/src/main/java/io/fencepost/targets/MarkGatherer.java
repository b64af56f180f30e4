package io.fencepost.targets;

import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Puts the marks of all a node's shards for one database into one transaction, and has one under
 * way at most. Any thread may call it.
 */
final class MarkGatherer {
  /** Shards that have nothing to deliver mark on a common beat, but each on its own thread. */
  private static final long UNHURRIED_MILLIS = 8;

  interface Transaction {
    CompletableFuture<List<ShardMark>> run(List<MarkChange> changes, boolean beforeDelivery);
  }

  private static final class Round {
    final List<MarkChange> changes = new ArrayList<>();
    final CompletableFuture<List<ShardMark>> held = new CompletableFuture<>();
    boolean beforeDelivery;
    boolean due;
  }

  private final Transaction transaction;
  private final Executor soon;
  private final Executor later;
  private Round next = new Round();
  private boolean underWay;

  MarkGatherer(Transaction transaction, Executor gathering) {
    this(
        transaction,
        gathering,
        CompletableFuture.delayedExecutor(UNHURRIED_MILLIS, TimeUnit.MILLISECONDS, gathering));
  }

  /**
   * @param soon runs a task once the other shards that deliver have had time to join
   * @param later the same, when nothing waits for the marks
   */
  MarkGatherer(Transaction transaction, Executor soon, Executor later) {
    this.soon = soon;
    this.transaction = transaction;
    this.later = later;
  }

  /** See {@link Target#mark}. */
  CompletableFuture<List<ShardMark>> add(MarkChange change, boolean beforeDelivery) {
    Round round;
    boolean needsTimer;
    synchronized (this) {
      round = next;
      needsTimer = round.changes.isEmpty() || (beforeDelivery && !round.beforeDelivery);
      round.changes.add(change);
      round.beforeDelivery |= beforeDelivery;
    }
    if (needsTimer) {
      (beforeDelivery ? soon : later).execute(() -> fallDue(round));
    }
    return round.held.copy();
  }

  private void fallDue(Round round) {
    synchronized (this) {
      round.due = true;
    }
    sendIfDue();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure goes to the round.
  private void sendIfDue() {
    Round round;
    synchronized (this) {
      if (underWay || !next.due) {
        return;
      }
      underWay = true;
      round = next;
      next = new Round();
    }
    CompletableFuture.completedFuture(round)
        .thenCompose(it -> transaction.run(it.changes, it.beforeDelivery))
        .whenComplete(
            (held, failure) -> {
              synchronized (this) {
                underWay = false;
              }
              sendIfDue();
              if (failure == null) {
                round.held.complete(held);
              } else {
                round.held.completeExceptionally(failure);
              }
            });
  }
}
