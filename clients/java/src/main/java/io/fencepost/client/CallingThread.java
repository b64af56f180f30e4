package io.fencepost.client;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Makes a thread that waits for an operation the executor of that operation. An update's function
 * then sees its caller's thread-local state, and needs no other thread.
 */
final class CallingThread implements Executor {
  /** Never more than one run of the function and one completion. */
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** An interrupt ends the operation as its timeout would, so that the outcome is still true. */
  <T> T await(Operation<T> operation) {
    CompletableFuture<T> future = operation.session.submit(operation);
    boolean interrupted = false;
    while (!future.isDone()) {
      try {
        tasks.take().run();
      } catch (InterruptedException e) {
        interrupted = true;
        operation.session.post(operation::giveUp);
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return resultOf(future);
  }

  private static <T> T resultOf(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof FencepostException failure) {
        // It was made on the loop, whose stack says nothing about who called.
        failure.fillInStackTrace();
      }
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e;
    }
  }
}
