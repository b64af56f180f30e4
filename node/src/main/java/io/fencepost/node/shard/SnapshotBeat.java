package io.fencepost.node.shard;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * When a shard's next snapshot is due. A start replays all since the last one, and a slow machine
 * takes long over few bytes. But any node replays the traffic of some seconds in fewer than that,
 * so time bounds it as well. It is handed the time (journal/restart.md).
 */
final class SnapshotBeat {
  static final Duration LONGEST = Duration.ofSeconds(5);

  /** Less than this part of the most bytes is not worth a snapshot's syncs, however old it is. */
  static final int LEAST_PART = 16;

  private final long mostBytes;
  private long bytes;
  private long dueNanos;

  SnapshotBeat(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  boolean isDueAfter(int replayedBytes, long nowNanos) {
    if (bytes == 0) {
      // Shards that began together drift apart, so that their snapshots do not meet at the disk.
      long longestNanos = LONGEST.toNanos();
      dueNanos = nowNanos + longestNanos - ThreadLocalRandom.current().nextLong(longestNanos / 4);
    }
    bytes += replayedBytes;
    return bytes >= mostBytes || (bytes >= mostBytes / LEAST_PART && nowNanos - dueNanos >= 0);
  }

  void taken() {
    bytes = 0;
  }
}
