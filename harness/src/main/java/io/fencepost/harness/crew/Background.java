package io.fencepost.harness.crew;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs a blocking task on a thread of its own, which does not keep the process alive. */
final class Background {
  private Background() {}

  static <T> CompletableFuture<T> call(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable run =
        () -> {
          try {
            result.complete(task.call());
          } catch (Exception | Error failure) {
            result.completeExceptionally(failure);
          }
        };
    Thread thread = new Thread(run, "crew");
    thread.setDaemon(true);
    thread.start();
    return result;
  }
}
