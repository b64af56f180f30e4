package io.fencepost.node.status;

import io.fencepost.protocol.KeptReport;
import io.fencepost.node.storage.records.RecordFiles;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;

/**
 * How much a node's records take, and how much they could take before it refuses writes. The files
 * keep their slack however full the disk is, so free space alone would tell of that too late.
 */
public record RecordCapacity(long liveBytes, long capacityBytes) {
  /** A tenth more, for files that are cleaned away while a snapshot still holds them. */
  private static final double DISK_PER_LIVE_BYTE = 1 + RecordFiles.SLACK + 0.1;

  public static RecordCapacity of(NodeReport node) {
    long liveBytes = 0;
    long usableBytes = node.getDiskFreeBytes() - node.getDiskReserveBytes();
    // Kept updates give way as the disk fills.
    usableBytes += node.getKeptList().stream().mapToLong(KeptReport::getBytes).sum();
    for (ReplicaReport replica : node.getReplicasList()) {
      liveBytes += replica.getRecordBytes();
      usableBytes += replica.getRecordFileBytes();
    }
    return new RecordCapacity(liveBytes, (long) (Math.max(0, usableBytes) / DISK_PER_LIVE_BYTE));
  }

  double shareUsed() {
    return (double) liveBytes / Math.max(1, capacityBytes);
  }
}
