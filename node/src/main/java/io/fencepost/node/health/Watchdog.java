package io.fencepost.node.health;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Notices work that has stopped moving. It only reads numbers that the work leaves behind, so it
 * needs no thread, lock or disk that may be stuck. One thread looks, and any may add a watch.
 */
public final class Watchdog {
  /** What work shows while there is none. */
  public static final long IDLE = 0;

  /** A disk that is slow stalls again and again, and is not to seem well in between. */
  static final long MEMORY_MILLIS = 3_000;

  /** A longer gap between two looks was a pause of the whole process, and no fault of the work. */
  private static final long LONGEST_GAP_MILLIS = 200;

  /** With this share of a processor a machine is merely busy, and a stall counts in full. */
  private static final double AMPLE_SHARE = 0.5;

  /** However starved the node is, a thread that has not moved for ten seconds is stuck. */
  private static final double LEAST_WEIGHT = 0.2;

  /** Measuring the share costs processor time, so it waits for a stall as long as this. */
  private static final long SUSPICIOUS_MILLIS = 300;

  /** For how long some work did not move, and its name. */
  record Stall(long millis, String work) {
    static final Stall NONE = new Stall(0, "");
  }

  /** Closing it ends the watch. */
  public final class Watch implements AutoCloseable {
    private final Supplier<String> work;
    private final LongSupplier step;
    private final boolean needsProcessor;
    private long lastStep = IDLE;
    private volatile long stalledMillis;

    /** The part of the stall that a want of processor time does not explain. */
    private double unexplainedMillis;

    private Watch(Supplier<String> work, LongSupplier step, boolean needsProcessor) {
      this.needsProcessor = needsProcessor;
      this.work = work;
      this.step = step;
    }

    /** Whether there is no point in waiting for the work just now. */
    public boolean isStuck() {
      return stalledMillis >= Voters.STUCK_MILLIS;
    }

    private long look(long gapMillis) {
      long now = step.getAsLong();
      long millis = now != IDLE && now == lastStep ? stalledMillis + gapMillis : 0;
      double weight = needsProcessor ? weightOfThreads : 1;
      unexplainedMillis = millis == 0 ? 0 : unexplainedMillis + weight * gapMillis;
      stalledMillis = millis;
      lastStep = now;
      return millis;
    }

    @Override
    public void close() {
      watches.remove(this);
    }
  }

  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private Stall longest = Stall.NONE;
  private Stall runnerUp = Stall.NONE;
  private long longestAgeMillis;
  private volatile double weightOfThreads = 1;

  /**
   * For work that only waits for the disk.
   *
   * @param work its name in a sentence for an operator
   * @param step gives {@link #IDLE}, or a number that changes as the work moves on. It must not
   *     block
   */
  public Watch watch(String work, LongSupplier step) {
    return add(new Watch(() -> work, step, false));
  }

  /** The same, for work that also stands still while its thread, or a lock's holder, is starved. */
  public Watch watchThread(String work, LongSupplier step) {
    return watchThread(() -> work, step);
  }

  /** The same, for a thread that is named after whatever it is doing. */
  public Watch watchThread(Supplier<String> work, LongSupplier step) {
    return add(new Watch(work, step, true));
  }

  private Watch add(Watch watch) {
    watches.add(watch);
    return watch;
  }

  /**
   * Asks for the {@link ProcessorShare} if a thread's stall depends on it. Not for the thread that
   * looks, since the answer takes a while.
   */
  void allowForStarvation(DoubleSupplier share) {
    if (watches.stream()
        .anyMatch(it -> it.needsProcessor && it.stalledMillis >= SUSPICIOUS_MILLIS)) {
      weightOfThreads = Math.max(LEAST_WEIGHT, Math.min(1, share.getAsDouble() / AMPLE_SHARE));
    } else {
      weightOfThreads = 1;
    }
  }

  /** Whether some work was still stuck at the last look, and not just for want of a processor. */
  boolean seesStuckWork() {
    return watches.stream().anyMatch(watch -> watch.unexplainedMillis >= Voters.STUCK_MILLIS);
  }

  /** Returns the longest stall of the last few seconds, whether or not it is over. */
  Stall look(long millisSinceLastLook) {
    long gapMillis = Math.min(millisSinceLastLook, LONGEST_GAP_MILLIS);
    longestAgeMillis += gapMillis;
    if (longestAgeMillis > MEMORY_MILLIS) {
      remember(runnerUp);
    }
    for (Watch watch : watches) {
      long millis = watch.look(gapMillis);
      if (millis >= longest.millis()) {
        remember(new Stall(millis, watch.work.get()));
      } else if (millis > runnerUp.millis()) {
        runnerUp = new Stall(millis, watch.work.get());
      }
    }
    return longest;
  }

  private void remember(Stall stall) {
    longest = stall;
    longestAgeMillis = 0;
    runnerUp = Stall.NONE;
  }
}
