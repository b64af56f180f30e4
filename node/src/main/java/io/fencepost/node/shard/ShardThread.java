package io.fencepost.node.shard;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The one thread that owns a shard. It runs what has arrived, lets the shard send on what that
 * gathered, and sleeps until more arrives or something is due. Its users bound what they put in.
 */
final class ShardThread implements Executor {
  /** Rounds and leases must not wait for an inbox that never runs dry. */
  private static final int MAX_TASKS_BETWEEN_TICKS = 64;

  private static final long LONGEST_SLEEP_NANOS = 5_000_000;

  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean asleep;
  private volatile boolean stopping;

  /**
   * @param tick returns the nanoseconds until it wants to run again
   * @param crash is given whatever a task throws, after which the thread is gone
   */
  ShardThread(String name, LongSupplier tick, Consumer<Throwable> crash) {
    thread = new Thread(() -> loop(tick), name);
    thread.setUncaughtExceptionHandler((dead, thrown) -> crash.accept(thrown));
  }

  void start() {
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    inbox.add(task);
    if (asleep) {
      asleep = false;
      LockSupport.unpark(thread);
    }
  }

  /** Runs within a few milliseconds, together with others. Waking a thread costs more than most. */
  void executeSoon(Runnable task) {
    inbox.add(task);
  }

  /** Returns once all that was handed in before has run. */
  void stop() {
    execute(() -> stopping = true);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void loop(LongSupplier tick) {
    while (!stopping) {
      Runnable task;
      for (int ran = 0; ran < MAX_TASKS_BETWEEN_TICKS && (task = inbox.poll()) != null; ran++) {
        task.run();
      }
      long idleNanos = tick.getAsLong();
      asleep = true;
      if (inbox.isEmpty() && !stopping) {
        LockSupport.parkNanos(Math.min(idleNanos, LONGEST_SLEEP_NANOS));
      }
      asleep = false;
    }
  }
}
