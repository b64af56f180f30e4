package io.fencepost.node.shard.warmup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader's code compiled before a restarted node asks for its shards back. Otherwise the
 * compilers take three cores just as the first updates run in the interpreter.
 *
 * <p>Every start has a short {@link Rehearsal}. The thorough one takes seconds, and is only for a
 * node that is about to take over a busy shard. A node whose warm-up fails is only slower at first.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Enough for the JVM's first compiler, which is many times faster than its interpreter. */
  static final int SHORT_ROUNDS = 300;

  /** Enough for its second. */
  private static final int THOROUGH_ROUNDS = 5_000;

  /** Two seconds of a shard at the peak. */
  static final long BUSY_BYTES = 16 << 20;

  private static final Duration LOOK = Duration.ofMillis(400);
  private static final Duration QUIET_COMPILING = Duration.ofMillis(200);
  private static final int MOST_LOOKS = 15;

  private final Executor threads;
  private final List<Runnable> drills = new CopyOnWriteArrayList<>();
  private final AtomicBoolean needed = new AtomicBoolean(true);
  private volatile CompletableFuture<Void> underWay = CompletableFuture.completedFuture(null);

  public WarmUp(Executor threads) {
    this.threads = threads;
  }

  /** For the thorough warm-up: it runs code that a rehearsal cannot, and changes nothing. */
  public void add(Runnable drill) {
    drills.add(drill);
  }

  public void begin() {
    underWay = inBackground(() -> new Rehearsal(SHORT_ROUNDS).run());
  }

  /** Leading is the best warm-up. */
  public void beganServing() {
    needed.set(false);
  }

  /** Ask only for a replica that should lead, since this may begin seconds of work. */
  public synchronized boolean isReadyFor(long replayedBytes) {
    if (underWay.isDone() && replayedBytes >= BUSY_BYTES && needed.getAndSet(false)) {
      underWay = inBackground(this::runThoroughly);
    }
    return underWay.isDone();
  }

  private CompletableFuture<Void> inBackground(Runnable part) {
    return CompletableFuture.runAsync(part, threads)
        .exceptionally(
            failure -> {
              LOG.info("A part of the warm-up was left out: {}", failure.toString());
              return null;
            });
  }

  private void runThoroughly() {
    long startNanos = System.nanoTime();
    List<CompletableFuture<Void>> drilled = drills.stream().map(this::inBackground).toList();
    new Rehearsal(THOROUGH_ROUNDS).run();
    drilled.forEach(CompletableFuture::join);
    awaitCompilers();
    LOG.info(
        "Warmed up for leading in {} ms",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  private static void awaitCompilers() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    if (compilers == null || !compilers.isCompilationTimeMonitoringSupported()) {
      return;
    }
    for (int look = 0; look < MOST_LOOKS; look++) {
      long beforeMillis = compilers.getTotalCompilationTime();
      Uninterruptibles.sleepUninterruptibly(LOOK);
      if (compilers.getTotalCompilationTime() - beforeMillis < QUIET_COMPILING.toMillis()) {
        return;
      }
    }
  }
}
