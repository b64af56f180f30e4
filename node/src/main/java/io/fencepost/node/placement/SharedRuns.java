package io.fencepost.node.placement;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each caller the result of a run that has begun after its call. All who call before that
 * begins share it, so slow runs build no queue. Any thread may call it.
 */
final class SharedRuns<T> {
  private final Executor thread;
  private @Nullable CompletableFuture<T> next;

  SharedRuns(Executor thread) {
    this.thread = thread;
  }

  /** The work is run only if no other is waiting to begin. */
  synchronized CompletableFuture<T> join(Supplier<T> work) {
    if (next == null) {
      next = CompletableFuture.supplyAsync(() -> run(work), thread);
    }
    return next.copy();
  }

  private T run(Supplier<T> work) {
    synchronized (this) {
      next = null;
    }
    return work.get();
  }
}
