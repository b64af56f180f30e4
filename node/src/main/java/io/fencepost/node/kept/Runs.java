package io.fencepost.node.kept;

import com.google.common.collect.Maps;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import java.util.Map;
import java.util.TreeMap;

/**
 * For one database, since when each shard's blocks have come with no number left out. It knows
 * nothing of the time before the node's start. The writer's thread owns it.
 */
final class Runs {
  private record Run(long until, long sinceMillis, long next) {}

  private final TreeMap<Long, Run> byFirstHash = new TreeMap<>();

  void add(KeptBlock block, long nowMillis) {
    HashRange range = block.getRange();
    long sinceMillis = reach(range, block.getFirst(), nowMillis).sinceMillis();
    byFirstHash.put(
        range.getFrom(),
        new Run(range.getUntil(), sinceMillis, block.getFirst() + block.getCount()));
  }

  /** The shard has trimmed so many, and all their blocks that will ever come have been added. */
  void note(HashRange range, long trimmed, long nowMillis) {
    byFirstHash.put(range.getFrom(), reach(range, trimmed, nowMillis));
  }

  /** By each shard's first hash. */
  Map<Long, Long> sinceMillis() {
    return Maps.transformValues(byFirstHash, Run::sinceMillis);
  }

  private Run reach(HashRange range, long number, long nowMillis) {
    divideAt(range.getFrom());
    divideAt(range.getUntil());
    Run run = byFirstHash.get(range.getFrom());
    return run == null || run.next() < number ? new Run(range.getUntil(), nowMillis, number) : run;
  }

  /** Both sides of a split count on from where the parent was. */
  private void divideAt(long hash) {
    Map.Entry<Long, Run> lower = byFirstHash.lowerEntry(hash);
    if (lower != null && lower.getValue().until() > hash) {
      Run whole = lower.getValue();
      byFirstHash.put(lower.getKey(), new Run(hash, whole.sinceMillis(), whole.next()));
      byFirstHash.putIfAbsent(hash, whole);
    }
  }
}
