package io.fencepost.harness.rate;

import io.fencepost.harness.workload.Workload;

/** A running system that can be asked to hold one rate after another. */
public interface RateTrial {
  /**
   * What the operations due after a step's warm-up met with. A failed one is an infinite wait,
   * written 1e9.
   *
   * @param lagP99Ms from acknowledged to applied, for the database that lagged most
   */
  record Outcome(double p50Ms, double p99Ms, double lagP99Ms, long completed, long failed) {}

  /**
   * Sends the step's traffic, warm-up included, and returns once the system is idle again. Steps
   * differ only in their rates, skew and length. None has faults, and none is to be preloaded.
   */
  Outcome run(Workload step) throws InterruptedException;
}
