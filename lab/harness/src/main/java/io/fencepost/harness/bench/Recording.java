package io.fencepost.harness.bench;

import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.workload.Limit;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import java.util.List;

/**
 * What was noted down during a run, besides its history. All figures are worked out afterwards, so
 * that measuring takes nothing from the run.
 *
 * @param zeroMicros when the warm-up ended
 */
record Recording(
    Workload workload, long zeroMicros, Circumstances circumstances, List<InjectedFault> faults) {

  long micros(double seconds) {
    return zeroMicros + (long) (seconds * 1e6);
  }

  long endMicros() {
    return micros(workload.durationSeconds());
  }

  boolean isTimed(Operation operation) {
    return operation.dueMicros() >= zeroMicros
        && WriteIds.stream(operation.id()) != WriteIds.PRELOAD;
  }

  /** Whether one of the workload's own limits says how many may fail at this operation's time. */
  boolean limitsFailuresOf(Operation operation) {
    return workload.stress().limits().stream()
        .anyMatch(
            limit ->
                limit.measure() == Limit.Measure.FAILED
                    && micros(limit.fromSeconds()) <= operation.dueMicros()
                    && operation.dueMicros() < micros(limit.untilSeconds()));
  }

  /** False for a run of an update's function that another run followed. */
  static boolean isLastRun(Operation operation) {
    return operation.outcome() != Outcome.DISCARDED;
  }
}
