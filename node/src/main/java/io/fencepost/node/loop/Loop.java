package io.fencepost.node.loop;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.fitness.Gauges;
import io.fencepost.node.health.Activity;
import io.fencepost.node.health.Watchdog;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread that serves many sockets and shards, and never waits for any of them. In each turn it
 * reads its sockets and its mail, and then does the {@link Duty duties} that were woken, {@link
 * Stage} by stage. With nothing to do, it sleeps.
 */
public final class Loop implements Executor, Gauges.Worker {
  /** Sockets are read as part of the sleep, so only its limit shows that a reader is stuck. */
  private static final long LONGEST_SLEEP_NANOS = 100_000_000;

  /** Duties must not wait for mail, or for Netty's own tasks, that never run dry. */
  private static final int MOST_MAIL_A_TURN = 4_096;

  private static final long NETTY_TASKS_NANOS = 1_000_000;

  /** Followers get this much of a turn, or more of a long one, so that they keep up under load. */
  private static final long LEAST_FOLLOWERS_NANOS = 200_000;

  private static final Stage[] STAGES = Stage.values();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  static final java.util.concurrent.atomic.LongAdder[] STAGE_SUMS = java.util.Arrays.stream(STAGES).map(s -> io.fencepost.raft.Probe.sum("st." + s)).toArray(java.util.concurrent.atomic.LongAdder[]::new);
  final Timers timers = new Timers();
  final Activity activity = new Activity();
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  private final Reading reading = new Reading(System::nanoTime);
  private final int index;
  private final Thread thread;
  private final ManualIoEventLoop netty;
  private final Watchdog.Watch watch;
  private final AtomicReference<@Nullable String> alias = new AtomicReference<>();
  private final Queue<Runnable> mail = new ConcurrentLinkedQueue<>();
  private final Map<Stage, ArrayDeque<Duty>> woken = new EnumMap<>(Stage.class);

  /** The other loops that this one has sent mail, and has yet to rouse. */
  private final List<Loop> addressees = new ArrayList<>();

  private int wokenCount;
  private int dutiesInStage;
  private long followersUntilNanos;

  /** When the present sleep ends at the latest, or else when the present turn began. */
  private volatile long awakeNanos = System.nanoTime();

  /** The same for the first turn since one left nothing to do. */
  private volatile long busyNanos = awakeNanos;

  private static final class LoopThread extends FastThreadLocalThread {
    final Loop loop;

    LoopThread(Loop loop, int index) {
      super(loop::run, "loop-" + index);
      this.loop = loop;
      setDaemon(true);
    }
  }

  Loop(int index, IoHandlerFactory io, Watchdog watchdog, Consumer<Throwable> crash) {
    this.index = index;
    for (Stage stage : STAGES) {
      woken.put(stage, new ArrayDeque<>());
    }
    thread = new LoopThread(this, index);
    thread.setUncaughtExceptionHandler((dead, thrown) -> crash.accept(thrown));
    netty =
        new ManualIoEventLoop(thread, io) {
          @Override
          protected boolean canBlock() {
            return mail.isEmpty();
          }
        };
    String name = "the thread of loop " + index;
    watch =
        watchdog.watchThread(
            () -> requireNonNullElse(alias.get(), name),
            () -> lateNanos() == 0 ? Watchdog.IDLE : activity.getAsLong());
    thread.start();
  }

  /** The one that runs on the calling thread. */
  public static Optional<Loop> current() {
    return Thread.currentThread() instanceof LoopThread own
        ? Optional.of(own.loop)
        : Optional.empty();
  }

  /** For code that is about to wait, which would stall every shard of a loop. */
  public static void checkMayBlock() {
    checkState(current().isEmpty(), "A loop must not wait.");
  }

  /** When the bytes that the calling thread is handling were read from their socket. */
  public static long readNanos() {
    long lateNanos =
        Thread.currentThread() instanceof LoopThread own ? own.loop.reading.lateNanos() : 0;
    return System.nanoTime() - lateNanos;
  }

  public Reading reading() {
    return reading;
  }

  public int index() {
    return index;
  }

  /** For sockets. Its tasks keep no order with {@link #execute}'s, and it only logs exceptions. */
  public EventLoop netty() {
    return netty;
  }

  public boolean inLoop() {
    return Thread.currentThread() == thread;
  }

  /** Any thread may make one. If the work throws, the node stops. */
  public Duty duty(Stage stage, Runnable work) {
    return new Duty(this, stage, work);
  }

  /** For how long its present turn has lasted, and 0 while it sleeps. Any thread may ask. */
  @Override
  public long lateNanos() {
    return Math.max(0, System.nanoTime() - awakeNanos);
  }

  @Override
  public long behindNanos() {
    return Math.max(0, System.nanoTime() - busyNanos);
  }

  @Override
  @SuppressWarnings("deprecation") // Its successor needs Java 19.
  public long usedNanos() {
    long nanos = THREADS.isThreadCpuTimeSupported() ? THREADS.getThreadCpuTime(thread.getId()) : -1;
    return nanos < 0 ? System.nanoTime() : nanos;
  }

  /** Whether the watchdog has seen it stand still for so long that nobody should wait for it. */
  public boolean isStuck() {
    return watch.isStuck();
  }

  /**
   * Runs the task soon, and never in the middle of a stage. Tasks keep their order, and their
   * senders bound them. If one throws, the node stops. After the loop's end they are dropped.
   *
   * <p>Another loop rouses this one only once its stage is over, for all that it has sent.
   */
  @Override
  public void execute(Runnable task) {
    mail.add(task);
    if (!(Thread.currentThread() instanceof LoopThread sender)) {
      netty.wakeup();
    } else if (sender.loop != this && !sender.loop.addressees.contains(this)) {
      sender.loop.addressees.add(this);
    }
  }

  void enqueue(Duty duty) {
    if (!duty.queued) {
      duty.queued = true;
      wokenCount++;
      queueOf(duty.stage).add(duty);
    }
  }

  /** What the watchdog calls the thread, until this is called with null. */
  void worksAs(@Nullable String name) {
    alias.lazySet(name);
  }

  /** How many share the stage that is running. */
  int dutiesInStage() {
    return dutiesInStage;
  }

  /** Only during {@link Stage#FOLLOWERS}. */
  boolean hasTimeForFollowers() {
    return System.nanoTime() - followersUntilNanos < 0;
  }

  /** Closes its sockets, after the mail that it has by now. */
  void stop() {
    execute(() -> netty.shutdownGracefully(0, 0, TimeUnit.SECONDS));
    Uninterruptibles.joinUninterruptibly(thread);
    watch.close();
  }

  private ArrayDeque<Duty> queueOf(Stage stage) {
    return requireNonNull(woken.get(stage));
  }

  private void run() {
    try {
      while (!netty.isTerminated()) {
        sleepAndRead();
        long p0 = System.nanoTime();
        turn();
        io.fencepost.raft.Probe.max("Mturn", System.nanoTime() - p0); io.fencepost.raft.Probe.add("turns", 1);
      }
    } finally {
      ended.complete(null);
    }
  }

  private void sleepAndRead() {
    boolean mustNotSleep = wokenCount > 0 || reading.isBehind();
    activity.begin();
    reading.begin();
    long nowNanos = System.nanoTime();
    long sleepNanos =
        mustNotSleep ? 0 : Math.min(timers.nanosToFirst(nowNanos), LONGEST_SLEEP_NANOS);
    if (sleepNanos > 0) {
      awakeNanos = nowNanos + sleepNanos;
      busyNanos = nowNanos + sleepNanos;
      netty.run(sleepNanos, NETTY_TASKS_NANOS);
    } else {
      netty.runNow(NETTY_TASKS_NANOS);
    }
    reading.end();
    rouseAddressees();
  }

  private void turn() {
    long beganNanos = System.nanoTime();
    awakeNanos = beganNanos;
    if (busyNanos - beganNanos > 0) {
      busyNanos = beganNanos;
    }
    readMail();
    for (Duty due; (due = timers.takeDue(beganNanos)) != null; ) {
      enqueue(due);
    }
    for (Stage stage : STAGES) {
      if (stage == Stage.CLIENTS) {
        // Answers that other loops have made meanwhile then leave in this turn.
        readMail();
      } else if (stage == Stage.FOLLOWERS) {
        long nowNanos = System.nanoTime();
        followersUntilNanos =
            nowNanos + Math.max(LEAST_FOLLOWERS_NANOS, 2 * (nowNanos - beganNanos));
      }
      long p0 = System.nanoTime(); boolean any = !queueOf(stage).isEmpty();
      runStage(stage);
      if (any) { long d = System.nanoTime() - p0; STAGE_SUMS[stage.ordinal()].add(d); if (d > 20_000_000) io.fencepost.raft.Probe.max("Mst." + stage, d); }
      rouseAddressees();
    }
  }

  private void readMail() {
    Runnable task;
    for (int ran = 0; ran < MOST_MAIL_A_TURN && (task = mail.poll()) != null; ran++) {
      activity.begin();
      task.run();
    }
  }

  private void runStage(Stage stage) {
    ArrayDeque<Duty> queue = queueOf(stage);
    dutiesInStage = queue.size();
    for (int left = dutiesInStage; left > 0; left--) {
      Duty duty = queue.remove();
      duty.queued = false;
      wokenCount--;
      activity.begin();
      duty.work.run();
      if (stage == Stage.FOLLOWERS && !hasTimeForFollowers()) {
        return;
      }
    }
  }

  private void rouseAddressees() {
    while (!addressees.isEmpty()) {
      addressees.remove(addressees.size() - 1).netty.wakeup();
    }
  }
}
