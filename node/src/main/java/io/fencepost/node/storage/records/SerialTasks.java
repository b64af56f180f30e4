package io.fencepost.node.storage.records;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time and in order, on a pool. Each joins the end of the pool's queue. Guava's
 * sequential executor would keep its thread while it has work, and let a busy store starve others.
 */
final class SerialTasks implements Executor {
  private final Executor pool;
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

  SerialTasks(Executor pool) {
    this.pool = pool;
  }

  /** The task must deal with its own failures. */
  @Override
  public synchronized void execute(Runnable task) {
    last = last.thenRunAsync(task, pool).exceptionally(failure -> null);
  }

  /** Waits for those that it has been given so far. */
  void await() {
    CompletableFuture<?> given;
    synchronized (this) {
      given = last;
    }
    given.join();
  }
}
