package io.fencepost.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A loop with no thread, whose clock moves only when a test says so. */
final class ManualLoop implements Loop {
  private record Task(long dueNanos, long sequence, Runnable work) {}

  private final RandomGenerator random = new SplittableRandom(1);
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparing(Task::sequence));
  private long nanos;
  private long sequence;
  private long lagNanos;

  void runDueTasks() {
    advance(Duration.ZERO);
  }

  void advance(Duration time) {
    long until = nanos + time.toNanos();
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= until) {
      Task task = tasks.remove();
      nanos = Math.max(nanos, task.dueNanos());
      task.work().run();
    }
    nanos = Math.max(nanos, until);
  }

  /** Time passes and nothing runs, as in a stopped process. */
  void freeze(Duration time) {
    nanos += time.toNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nanos + delayNanos, sequence++, task));
  }

  @Override
  public long nanos() {
    return nanos;
  }

  void lagBy(Duration lag) {
    lagNanos = lag.toNanos();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long lagNanos() {
    return lagNanos;
  }

  @Override
  public boolean isCurrentThread() {
    return true;
  }

  @Override
  public void close() {}
}
