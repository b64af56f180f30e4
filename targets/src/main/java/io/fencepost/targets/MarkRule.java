package io.fencepost.targets;

import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How every kind of database changes its marks. It never drops one that no leader has judged. */
public final class MarkRule {
  private MarkRule() {}

  /** The marks after those changes, by shard. */
  public static Map<Integer, ShardMark> after(List<ShardMark> held, List<MarkChange> changes) {
    Map<Integer, ShardMark> marks = new TreeMap<>();
    held.forEach(mark -> marks.put(mark.getShard(), mark));
    for (MarkChange change : changes) {
      if (change.hasSeen() && !marks.containsKey(change.getNext().getShard())) {
        continue; // The leader must learn that its mark is gone.
      }
      marks.merge(
          change.getNext().getShard(),
          change.getNext(),
          (old, next) ->
              old.equals(change.getSeen()) || old.getFounding() != next.getFounding() ? next : old);
    }
    return marks;
  }
}
