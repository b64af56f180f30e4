package io.fencepost.harness.crew;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs a blocking task on a thread of its own, which does not keep the process alive. */
public final class Background {
  interface Task<S, T> {
    T doOn(S subject) throws IOException, InterruptedException;
  }

  private Background() {}

  /** Side by side. The first failure ends the wait. */
  static <S, T> List<T> onEach(List<S> subjects, Task<S, T> task) {
    List<CompletableFuture<T>> results =
        subjects.stream().map(subject -> call(() -> task.doOn(subject))).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<T> result : results) {
      var unused =
          result.handle((value, failure) -> failure != null && all.completeExceptionally(failure));
    }
    all.join();
    return results.stream().map(CompletableFuture::join).toList();
  }

  public static <T> CompletableFuture<T> call(Callable<T> task) {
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
