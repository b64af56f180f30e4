package io.fencepost.harness.bench;

import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Range;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import java.util.Optional;

/**
 * Estimates the disk that a workload takes, so that a run which would measure a tight disk says so
 * before it starts. It takes keys to be uniform, and so errs on the high side for a steep skew.
 *
 * @param replicaBytes for one copy of all the shards
 * @param storeBytes for all the databases together
 */
record DiskNeed(double replicaBytes, double storeBytes) {
  /** The id and version that each part carries for the verdict, and its row's own bytes. */
  private static final int PART_OVERHEAD_BYTES = 70;

  /** A node's files keep a fixed slack, and its snapshots hold a tenth more. */
  private static final double NODE_TIMES = 1.5;

  /** A store keeps replaced rows for a while too, but compresses the old ones. */
  private static final double STORE_TIMES = 1.1;

  /** With the receipts. On a tight disk the log is shorter, which costs no writes. */
  private static final double LOG_BYTES = 1.5e9;

  private static final int HISTORY_BYTES = 25;

  /** A guess at what one closed loop manages, if its entities are few. */
  private static final int WRITERS_RATE = 5_000;

  static DiskNeed of(Workload workload) {
    double parts = 0;
    double bytes = 0;
    for (TrafficStream stream : workload.traffic()) {
      double written = writes(workload, stream) * mean(stream.touches());
      parts += written;
      bytes += written * (mean(stream.bytes()) + PART_OVERHEAD_BYTES);
    }
    double places =
        (double) workload.entities() * Math.min(Draws.HOME_DATABASES, workload.databases().size());
    double liveBytes = parts == 0 ? 0 : -places * Math.expm1(-parts / places) * bytes / parts;
    return new DiskNeed(
        Math.min(bytes, NODE_TIMES * liveBytes) + Math.min(bytes, LOG_BYTES),
        Math.min(bytes, STORE_TIMES * liveBytes) + parts * HISTORY_BYTES);
  }

  static Optional<String> warning(String disk, double neededBytes, long freeBytes) {
    return neededBytes <= freeBytes
        ? Optional.empty()
        : Optional.of(
            ("WARNING: %s has %.1f GB free, and this workload needs about %.1f GB there. The run will"
                    + " measure a tight disk, and may fill it. Use a larger one, or a lower --scale.")
                .formatted(disk, freeBytes / 1e9, neededBytes / 1e9));
  }

  private static double writes(Workload workload, TrafficStream stream) {
    boolean preloads = workload.preload() && stream.equals(workload.traffic().get(0));
    double rate = stream.writers() > 0 ? WRITERS_RATE : stream.rate();
    return rate * (stream.untilSeconds() - stream.fromSeconds())
        + stream.burst()
        + (preloads ? workload.entities() : 0);
  }

  private static double mean(Range range) {
    return (range.min() + range.max()) / 2;
  }
}
