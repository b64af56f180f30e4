package io.fencepost.raft;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many restarts each node has announced, as far as one replica knows. With more than three
 * voters a restarted replica need not hear everyone, so a leader or candidate that it missed may
 * still hold a promise that it has forgotten. Every message carries this list, and the receiver
 * drops the promises from before a restart. With three voters it stays empty.
 */
public record Restarts(ImmutableSortedMap<NodeId, Long> counts) {
  public static final Restarts NONE = new Restarts(ImmutableSortedMap.of());

  long of(NodeId node) {
    Long count = counts.get(node);
    return count == null ? 0 : count;
  }

  Restarts with(NodeId node, long count) {
    Map<NodeId, Long> changed = new TreeMap<>(counts);
    changed.put(node, count);
    return new Restarts(ImmutableSortedMap.copyOf(changed));
  }

  @Override
  public String toString() {
    return counts.toString();
  }
}
