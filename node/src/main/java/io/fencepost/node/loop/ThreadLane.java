package io.fencepost.node.loop;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.health.Activity;
import io.fencepost.node.health.Watchdog;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A lane with a thread of its own, which ticks it every few milliseconds. It is for JRaft. */
public final class ThreadLane implements Lane {
  private static final long LONGEST_SLEEP_NANOS = 5_000_000;

  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private final Activity activity = new Activity();
  private final int group;
  private final Watchdog.Watch watch;
  private LongSupplier tick = () -> Long.MAX_VALUE;
  private boolean behind;
  private volatile boolean asleep;
  private volatile boolean stopping;

  public ThreadLane(int group, Watchdog watchdog) {
    this.group = group;
    thread = new Thread(this::loop, "shard-" + group);
    watch = watchdog.watchThread("the thread of shard " + group, activity);
  }

  @Override
  public void start(LongSupplier tick, Consumer<Throwable> crash) {
    this.tick = tick;
    thread.setUncaughtExceptionHandler(
        (dead, thrown) -> {
          activity.end();
          crash.accept(thrown);
        });
    thread.start();
  }

  @Override
  public int roomForNewRequests() {
    return behind ? LoopLane.LEAST_NEW_REQUESTS : LoopLane.NEW_REQUESTS_A_TURN;
  }

  @Override
  public boolean isShared() {
    return false;
  }

  @Override
  public boolean isStuck() {
    return watch.isStuck();
  }

  @Override
  public void executeBlocking(Runnable task) {
    execute(task);
  }

  @Override
  public void executeAtLength(Runnable task) {
    execute(
        () -> {
          activity.end();
          task.run();
        });
  }

  @Override
  public void execute(Runnable task) {
    inbox.add(task);
    if (asleep) {
      asleep = false;
      LockSupport.unpark(thread);
    }
  }

  /** Waking a thread costs more than most tasks. */
  @Override
  public void executeSoon(Runnable task) {
    inbox.add(task);
  }

  /** A leader's name gets it a reserved core. Only the thread itself can tell the system. */
  @Override
  public void setLeading(boolean leading) {
    execute(() -> thread.setName((leading ? "leader-" : "shard-") + group));
  }

  @Override
  public void stop() {
    execute(() -> stopping = true);
    Uninterruptibles.joinUninterruptibly(thread);
    watch.close();
  }

  private void loop() {
    while (!stopping) {
      Runnable task;
      int ran = 0;
      for (; ran < LoopLane.MAX_TASKS_BETWEEN_TICKS && (task = inbox.poll()) != null; ran++) {
        activity.begin();
        if (task instanceof Gated gated) {
          gated.whenReady().join();
        }
        task.run();
      }
      behind = ran == LoopLane.MAX_TASKS_BETWEEN_TICKS;
      activity.begin();
      long idleNanos = tick.getAsLong();
      asleep = true;
      if (inbox.isEmpty() && !stopping) {
        LockSupport.parkNanos(Math.min(idleNanos, LONGEST_SLEEP_NANOS));
      }
      asleep = false;
    }
  }
}
