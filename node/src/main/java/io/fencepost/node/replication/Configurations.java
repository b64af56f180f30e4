package io.fencepost.node.replication;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import io.fencepost.protocol.NamedNode;
import io.fencepost.protocol.ReplicaMark;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The configuration in a replica's snapshot, and every one after it in its log, committed or not.
 * One is added before its entry is synced, so these cover any mark that was read earlier. Any
 * thread may call, and none of JRaft's locks is taken.
 */
final class Configurations {
  private final NavigableMap<Long, Lineup> byIndex = new TreeMap<>();
  private Mark settled = Mark.ORIGIN;
  private Lineup founders = Lineup.NOBODY;

  /** They count as the configuration at index 1 until the log has its own. */
  synchronized void foundedBy(Lineup lineup) {
    founders = lineup;
  }

  synchronized void add(long index, Lineup lineup) {
    if (index > settled.logIndex()) {
      byIndex.put(index, lineup);
    }
  }

  synchronized void dropFrom(long index) {
    byIndex.tailMap(Math.max(index, settled.logIndex() + 1), true).clear();
  }

  /** Rule only_committed_settles: called for a synced snapshot, and for nothing else. */
  synchronized void settle(SnapshotMeta snapshot) {
    if (snapshot.getLastIncludedIndex() > settled.logIndex()) {
      settled = CheckedSnapshots.endOf(snapshot);
      byIndex.headMap(settled.logIndex(), true).clear();
      byIndex.put(settled.logIndex(), Lineup.of(snapshot));
    }
  }

  synchronized Lineup latest() {
    return byIndex.isEmpty() ? founders : byIndex.lastEntry().getValue();
  }

  synchronized long latestIndex() {
    return byIndex.isEmpty() ? 0 : byIndex.lastKey();
  }

  /** Whether a snapshot at that index would settle a change of members. */
  synchronized boolean changeUpTo(long index) {
    return byIndex.headMap(index, true).values().stream().distinct().count() > 1;
  }

  /** Rules answers_name_members and name_uncommitted_members. */
  synchronized ReplicaMark.Builder describeIn(ReplicaMark.Builder answer) {
    Map<String, NamedNode.Builder> named = new TreeMap<>();
    (byIndex.isEmpty() ? Map.of(1L, founders) : byIndex)
        .forEach(
            (index, lineup) -> {
              for (String node : lineup.named()) {
                NamedNode.Builder member =
                    named.computeIfAbsent(node, first -> NamedNode.newBuilder().setAddress(first));
                member.setNamedAt(index);
                if (lineup.votes(node)) {
                  member.setVoterAt(index);
                }
              }
            });
    named.values().forEach(answer::addMembers);
    return answer.setSettledIndex(settled.logIndex()).setSettledTerm(settled.logTerm());
  }
}
