package io.fencepost.harness.bench;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.KeyHash;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds, after each fault, the longest time for which some shard saved no write. */
final class FaultFigures {
  /** A silence that begins this shortly before a fault is that fault's doing. */
  private static final int SAME_MOMENT_MILLIS = 200;

  /** Milliseconds of the timed run: those with a write saved, and those with a write waiting. */
  private record ShardActivity(BitSet saved, BitSet wanted) {}

  /** The same for one share of the entities, as it travels between machines. */
  record Sums(int shard, byte[] saved, byte[] wanted) {}

  private final Recording recording;
  private final Charter charter;
  private final Map<Integer, ShardActivity> shards = new HashMap<>();

  FaultFigures(Recording recording, Charter charter) {
    this.recording = recording;
    this.charter = charter;
  }

  void add(Operation operation) {
    if (recording.faults().isEmpty()
        || operation.op() == Op.READ
        || operation.endedMicros() < recording.zeroMicros()) {
      return;
    }
    int id = KeyHash.shardOf(charter, Draws.key(operation.entity())).getId();
    ShardActivity shard = activityOf(id);
    int ended = millis(operation.endedMicros());
    // Only the waits that the streams' windows show. A frozen writer does not wait for its shard.
    if (recording.isTimed(operation)
        && Recording.isLastRun(operation)
        && !StreamFigures.isCountedApart(operation)) {
      shard.wanted().set(Math.min(ended, millis(operation.dueMicros())), ended + 1);
    }
    if (operation.isSavedWrite()) {
      shard.saved().set(ended);
    }
  }

  List<Sums> sums() {
    List<Sums> sums = new ArrayList<>();
    shards.forEach(
        (id, shard) ->
            sums.add(new Sums(id, shard.saved().toByteArray(), shard.wanted().toByteArray())));
    return sums;
  }

  void add(Sums share) {
    activityOf(share.shard()).saved().or(BitSet.valueOf(share.saved()));
    activityOf(share.shard()).wanted().or(BitSet.valueOf(share.wanted()));
  }

  List<Report.Fault> report() {
    return recording.faults().stream().map(this::report).toList();
  }

  /** A fault answers for the silences that begin before the next fault does. */
  private Report.Fault report(InjectedFault fault) {
    int from = beganMillis(fault);
    int until =
        recording.faults().stream()
            .mapToInt(other -> beganMillis(other) - SAME_MOMENT_MILLIS)
            .filter(began -> began > from)
            .min()
            .orElse(Integer.MAX_VALUE);
    int longest = 0;
    for (ShardActivity shard : shards.values()) {
      longest = Math.max(longest, longestSilence(shard, from, until));
    }
    return new Report.Fault(
        fault.fault().atSeconds(),
        millis(HistoryClock.fromNanoTime(fault.endedNanos())) / 1000.0,
        fault.fault().kind().label(),
        fault.fault().target(),
        fault.victims(),
        longest);
  }

  /**
   * Time in which nobody wanted to write to the shard is held against it only if writes failed both
   * before and after that, with none saved in between.
   */
  private static int longestSilence(ShardActivity shard, int from, int until) {
    int longest = 0;
    int start = shard.wanted().nextSetBit(from);
    while (start >= 0 && start < until) {
      int saved = shard.saved().nextSetBit(start);
      int end = saved >= 0 ? saved : shard.wanted().length();
      int lastWaitBegan = Math.max(start, shard.wanted().previousClearBit(end) + 1);
      int lastFailure = shard.wanted().previousSetBit(Math.min(end, lastWaitBegan - 1));
      longest = Math.max(longest, Math.max(end - lastWaitBegan, lastFailure - start));
      start = shard.wanted().nextSetBit(end + 1);
    }
    return longest;
  }

  private ShardActivity activityOf(int shard) {
    return shards.computeIfAbsent(shard, unused -> new ShardActivity(new BitSet(), new BitSet()));
  }

  private int beganMillis(InjectedFault fault) {
    return millis(HistoryClock.fromNanoTime(fault.beganNanos()));
  }

  private int millis(long micros) {
    return (int) Math.max(0, (micros - recording.zeroMicros()) / 1000);
  }
}
