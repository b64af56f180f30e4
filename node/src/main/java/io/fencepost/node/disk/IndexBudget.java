package io.fencepost.node.disk;

import io.fencepost.node.base.HeapShare;
import io.fencepost.raft.log.SegmentedLog;
import java.util.Map;

/**
 * Keeps the log's index within its share of the heap. The log's bytes do not bound it, since an
 * idle shard logs a tiny entry each second. Any thread may ask.
 */
record IndexBudget(SegmentedLog log, long mostEntries) {
  /** Only followers that are behind may make the log longer than this part of the most. */
  private static final int USUAL_PART = 4;

  /** The property is for tests. */
  static IndexBudget of(SegmentedLog log) {
    long byHeap = HeapShare.LOG_INDEX.bytes() / SegmentedLog.HEAP_BYTES_AN_ENTRY;
    return new IndexBudget(log, Long.getLong("fencepost.log.entries", byHeap));
  }

  /** Up to which entry each group should cut its log. That leaves half, so that cuts are rare. */
  Map<Integer, Long> cuts() {
    long usualEntries = mostEntries / USUAL_PART;
    return log.entries() > usualEntries ? log.cutsToKeepEntries(usualEntries / 2) : Map.of();
  }

  boolean hasRoom() {
    return log.entries() < mostEntries;
  }
}
