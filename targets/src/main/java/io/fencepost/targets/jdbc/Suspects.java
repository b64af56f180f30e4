package io.fencepost.targets.jdbc;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.fencepost.protocol.Write;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The entities whose last transaction failed without a rejection. What looks like an outage may be
 * about one of them: a row that someone keeps locked, a policy, or a trigger's time-out. So they go
 * after the others, in groups that shrink with each failure. A database's threads share it.
 */
final class Suspects {
  private static final int MAX_ENTITIES = 4_096;
  private static final int GROUPS_FROM_ONE = 8;
  private static final long SLOW_NANOS = 2_000_000_000;

  /** Groups take their turns by rank. */
  private record Group(long rank, long restsUntilNanos) {}

  /** The one blamed longest ago comes first. */
  private final Map<String, Group> groups = new LinkedHashMap<>();

  private long lastRank;

  /**
   * The writes' indexes, in lists that must not share a transaction. An entity's writes are in one
   * list, in order. Those that rest are left out, unless there are no others.
   */
  synchronized List<List<Integer>> turnsFor(List<Write> writes) {
    Map<Long, List<Integer>> ready = new TreeMap<>();
    Map<Long, List<Integer>> resting = new TreeMap<>();
    long nowNanos = System.nanoTime();
    Group trusted = new Group(0, nowNanos);
    for (int i = 0; i < writes.size(); i++) {
      Group group = groups.getOrDefault(writes.get(i).getEntity(), trusted);
      (group.restsUntilNanos - nowNanos > 0 ? resting : ready)
          .computeIfAbsent(group.rank, rank -> new ArrayList<>())
          .add(i);
    }
    return List.copyOf((ready.isEmpty() ? resting : ready).values());
  }

  /** One that fails alone, slowly and not for the first time, rests for as long as it has cost. */
  synchronized void blame(List<Write> writes, long wastedNanos) {
    List<String> entities = writes.stream().map(Write::getEntity).distinct().toList();
    boolean rests =
        entities.size() == 1 && groups.containsKey(entities.get(0)) && wastedNanos > SLOW_NANOS;
    long restsUntilNanos = System.nanoTime() + (rests ? wastedNanos : 0);
    int size = IntMath.divide(entities.size(), GROUPS_FROM_ONE, RoundingMode.UP);
    // Backwards, since what keeps failing gathers at the front of a batch.
    for (List<String> some : Lists.partition(Lists.reverse(entities), size)) {
      Group group = new Group(++lastRank, restsUntilNanos);
      for (String entity : some) {
        groups.remove(entity);
        groups.put(entity, group);
      }
    }
    while (groups.size() > MAX_ENTITIES) {
      groups.remove(groups.keySet().iterator().next());
    }
  }

  synchronized void acquit(List<Write> writes) {
    if (!groups.isEmpty()) {
      writes.forEach(write -> groups.remove(write.getEntity()));
    }
  }
}
