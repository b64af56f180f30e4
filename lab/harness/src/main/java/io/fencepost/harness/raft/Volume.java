package io.fencepost.harness.raft;

import io.fencepost.harness.timeline.Timeline;
import java.util.LinkedHashMap;
import java.util.Map;

/** A machine's data folder: its log's files, and its snapshots, each of which is whole or gone. */
record Volume(SimulatedDisk disk, Map<Volume.Name, Object> snapshots) {
  record Name(long history, long index) {}

  static Volume empty(Timeline timeline) {
    return new Volume(new SimulatedDisk(timeline), new LinkedHashMap<>());
  }

  Volume copy() {
    return new Volume(disk.copy(), new LinkedHashMap<>(snapshots));
  }
}
