package io.fencepost.node.fitness;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import java.util.function.DoubleSupplier;

/**
 * Trials of how much of a processor a busy thread gets. They cost processor time, so they are made
 * only while some node asks. Any thread may call it.
 */
public final class ShareTrials {
  private static final int TRIALS = 4;

  private final Queue<Double> shares = EvictingQueue.create(TRIALS);
  private volatile boolean wanted;

  /** For a thread that may wait for the trial. */
  public void runIfWanted(DoubleSupplier trial) {
    if (wanted) {
      wanted = false;
      add(trial.getAsDouble());
    }
  }

  /** Returns the mean of the last few, or 0, and orders the next if they are still asked for. */
  synchronized double take(boolean askedFor) {
    wanted = askedFor;
    double mean = shares.stream().mapToDouble(it -> it).average().orElse(0);
    if (!askedFor) {
      shares.poll();
    }
    return mean;
  }

  private synchronized void add(double share) {
    shares.add(share);
  }
}
