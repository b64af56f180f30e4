package io.fencepost.harness.crew;

import io.fencepost.harness.workload.Workload;

/**
 * One stretch of traffic.
 *
 * @param firstStream the streams before this one belong to earlier rounds
 * @param zeroMicros when the warm-up ends
 */
public record Round(Workload workload, int firstStream, long zeroMicros) {
  public long endMicros() {
    return zeroMicros + (long) (workload.durationSeconds() * 1e6);
  }
}
