package io.fencepost.harness.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Runs faults side by side, each as a short story on a thread of its own, against one clock. */
public final class Timeline {
  private final long zeroNanos;
  private final CountDownLatch ended = new CountDownLatch(1);
  private final List<FutureTask<?>> stories = new ArrayList<>();

  public Timeline(long zeroNanos) {
    this.zeroNanos = zeroNanos;
  }

  public double seconds() {
    return (System.nanoTime() - zeroNanos) / 1e9;
  }

  public void run(String name, Callable<?> story) {
    FutureTask<?> task = new FutureTask<>(story);
    stories.add(task);
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Waits for that time. False, at once, if the timeline ends first. */
  public boolean reach(double atSeconds) throws InterruptedException {
    return !ended.await((long) ((atSeconds - seconds()) * 1e9), TimeUnit.NANOSECONDS);
  }

  public boolean pass(double seconds) throws InterruptedException {
    return reach(seconds() + seconds);
  }

  public boolean hasEnded() {
    return ended.getCount() == 0;
  }

  /** Cuts every wait short. */
  public void end() {
    ended.countDown();
  }

  /** Ends the timeline and waits for the stories. Throws if one of them failed. */
  public void finish() {
    end();
    for (FutureTask<?> story : stories) {
      try {
        story.get();
      } catch (ExecutionException e) {
        throw new IllegalStateException("a fault could not be done or undone: " + e.getCause(), e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("stopped waiting for the faults to be undone", e);
      }
    }
  }
}
