package io.fencepost.node.status;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReceiptsReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * What the replicas say of their shards, which may be more than the charter knows. Reports are not
 * of one moment: a parent's may be from before a split and its child's from after, or the other way
 * round. So figures are counted by the ranges that they were reported for.
 */
final class ShardReports {
  record Leader(int shard, String node, HashRange range, LeaderReport report) {}

  private final Map<Integer, ShardLayout> layouts = new HashMap<>();
  private final Map<Integer, ReplicaReport> newest = new HashMap<>();
  private final Map<Integer, Leader> leaders = new HashMap<>();
  private final List<NodeReport> answers;

  ShardReports(Charter charter, List<NodeReport> answers) {
    this.answers = answers;
    charter.getShardsList().forEach(shard -> layouts.put(shard.getId(), shard));
    Comparator<ReplicaReport> age =
        Comparator.comparingLong(ReplicaReport::getTerm)
            .thenComparing(ReplicaReport::hasLeading)
            .thenComparingLong(ReplicaReport::getReplayedIndex);
    for (NodeReport node : answers) {
      for (ReplicaReport replica : node.getReplicasList()) {
        newest.merge(replica.getShard(), replica, BinaryOperator.maxBy(age));
      }
    }
    for (NodeReport node : answers) {
      node.getReplicasList().forEach(replica -> add(node.getName(), replica));
    }
  }

  /** In the order of their ranges. */
  List<ClusterStatus.Shard> shards() {
    return layouts.values().stream()
        .map(this::shard)
        .sorted(Comparator.comparingLong(shard -> shard.range().from()))
        .toList();
  }

  /** The leaders whose figures add up. A child is left out while its parent's still include it. */
  List<Leader> counted() {
    List<Leader> counted = new ArrayList<>();
    long countedUntil = 0;
    for (Leader leader :
        leaders.values().stream()
            .sorted(Comparator.comparingLong(it -> it.range.getFrom()))
            .toList()) {
      if (leader.range.getFrom() >= countedUntil) {
        counted.add(leader);
        countedUntil = leader.range.getUntil();
      }
    }
    return counted;
  }

  /** Whether every shard has a confirmed leader, and each key is in the range of exactly one. */
  boolean isComplete() {
    List<Leader> counted = counted();
    return counted.size() == layouts.size()
        && counted.stream().allMatch(this::isConfirmed)
        && counted.stream().mapToLong(it -> it.range.getUntil() - it.range.getFrom()).sum()
            == KeyHash.SPACE;
  }

  /** Whether a majority of its voters has answered, of whom one would know of a successor. */
  boolean isConfirmed(Leader leader) {
    List<String> voters = newestOf(leader.shard).getVotersList();
    long answered =
        answers.stream()
            .filter(node -> voters.contains(node.getName()))
            .filter(
                node ->
                    node.getReplicasList().stream().anyMatch(it -> it.getShard() == leader.shard))
            .count();
    return newestOf(leader.shard).getRole() == ReplicaReport.Role.LEADER
        && answered > voters.size() / 2;
  }

  boolean serve(List<ShardLayout> listed) {
    for (ShardLayout layout : listed) {
      Leader leader = leaders.get(layout.getId());
      if (leader == null || !leader.range.equals(layout.getRange())) {
        return false;
      }
    }
    return true;
  }

  private void add(String node, ReplicaReport replica) {
    int id = replica.getShard();
    if (hasRange(replica)) {
      layouts.putIfAbsent(
          id, ShardLayout.newBuilder().setId(id).setRange(replica.getRange()).build());
    }
    ShardLayout layout = layouts.get(id);
    // A leader of a lower term is deposed, and its figures miss what its successor took on.
    if (layout != null && replica.hasLeading() && replica.getTerm() == newestOf(id).getTerm()) {
      HashRange range = hasRange(replica) ? replica.getRange() : layout.getRange();
      leaders.put(id, new Leader(id, node, range, replica.getLeading()));
    }
  }

  private ClusterStatus.Shard shard(ShardLayout layout) {
    Leader leader = leaders.get(layout.getId());
    LeaderReport report = leader == null ? LeaderReport.getDefaultInstance() : leader.report;
    HashRange range = leader == null ? layout.getRange() : leader.range;
    ReplicaReport replica = newestOf(layout.getId());
    boolean reported = replica.getVotersCount() > 0;
    return new ClusterStatus.Shard(
        layout.getId(),
        leader == null ? null : leader.node,
        layout.getReplicasCount() > 0 ? layout.getReplicasList() : replica.getVotersList(),
        reported ? replica.getVotersList() : layout.getReplicasList(),
        reported ? replica.getLearnersList() : layout.getLearnersList(),
        replica.getSuspendedList(),
        new ClusterStatus.Range(range.getFrom(), range.getUntil()),
        replica.getTerm(),
        report.getDatabasesVersion(),
        report.getLockedEntities(),
        report.getWaiters(),
        report.getLongestWaitMs(),
        report.hasReceipts() ? receipts(report.getReceipts()) : null);
  }

  private static ClusterStatus.Receipts receipts(ReceiptsReport report) {
    return new ClusterStatus.Receipts(
        report.getKeyedBytes(), report.getUnkeyedBytes(), report.getBudgetBytes());
  }

  private ReplicaReport newestOf(int shard) {
    return newest.getOrDefault(shard, ReplicaReport.getDefaultInstance());
  }

  /** A replica that has only begun does not know its range yet. */
  private static boolean hasRange(ReplicaReport replica) {
    return replica.getRange().getUntil() > 0;
  }
}
