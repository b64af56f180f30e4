package io.fencepost.harness.bench;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.crew.Round;
import io.fencepost.harness.traffic.Tally;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the most that a cluster completes in a second. Its callers wait for their answers, so
 * that the measuring cannot bring on the collapse which the run is to look for.
 */
final class Capacity {
  /**
   * Too few leave a large cluster idle, and too many wait so long at a small one that it refuses.
   */
  private static final List<Integer> WRITERS = List.of(128, 512, 2048);

  private static final int WARMING_WRITERS = 256;
  private static final double STEP_SECONDS = 4;
  private static final double SETTLE_SECONDS = 1;

  private static final int MOST_TRIALS = 8;
  private static final double LEAST_GAIN = 1.05;

  /** Plays a trial, and gives what {@link #watch} saw. */
  interface Player {
    long play(Workload trial) throws InterruptedException;
  }

  private Capacity() {}

  /**
   * Repeats the trial until two in a row have gained little. A node on one core is still compiling
   * long after the warm-up, and a capacity from then would make every limit easy.
   */
  static long settle(Workload workload, Player player) throws InterruptedException {
    long best = player.play(trial(workload, workload.warmupSeconds()));
    for (int trials = 1, level = 0; trials < MOST_TRIALS && level < 2; trials++) {
      long found = player.play(trial(workload, 0));
      level = found > best * LEAST_GAIN ? 0 : level + 1;
      best = Math.max(best, found);
    }
    return best;
  }

  /** The first stream's operations, from more and more writers, after a warm-up. */
  private static Workload trial(Workload workload, double warmupSeconds) {
    TrafficStream first = workload.traffic().get(0);
    List<TrafficStream> steps = new ArrayList<>();
    steps.add(first.byWriters(WARMING_WRITERS, -warmupSeconds, 0));
    double fromSeconds = 0;
    for (int writers : WRITERS) {
      steps.add(first.byWriters(writers, fromSeconds, fromSeconds + STEP_SECONDS));
      fromSeconds += STEP_SECONDS;
    }
    return workload.withTraffic(warmupSeconds, fromSeconds, steps).withFaults(List.of());
  }

  /** Watches the {@link #trial} as it runs, and gives its best step's operations a second. */
  static long watch(Round trial, Tally tally) throws InterruptedException {
    long best = 0;
    for (int step = 0; step < WRITERS.size(); step++) {
      long beganMicros = trial.zeroMicros() + (long) (step * STEP_SECONDS * 1e6);
      HistoryClock.sleepUntil(beganMicros + (long) (SETTLE_SECONDS * 1e6));
      long fromMicros = nowMicros();
      long before = tally.completed();
      HistoryClock.sleepUntil(beganMicros + (long) (STEP_SECONDS * 1e6));
      long micros = Math.max(1, nowMicros() - fromMicros);
      best = Math.max(best, (tally.completed() - before) * 1_000_000 / micros);
    }
    return best;
  }
}
