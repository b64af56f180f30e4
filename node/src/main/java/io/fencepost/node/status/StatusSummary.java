package io.fencepost.node.status;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Puts together the reports of those nodes that answered. */
final class StatusSummary {
  private static final int BUSIEST = 10;

  private record Leader(String node, LeaderReport report) {}

  private final Map<String, NodeReport> reports = new HashMap<>();
  private final Map<Integer, Long> highestTerms = new HashMap<>();
  private final Map<Integer, Leader> leaders = new TreeMap<>();

  private StatusSummary(List<NodeReport> answers) {
    for (NodeReport node : answers) {
      reports.put(node.getName(), node);
      node.getReplicasList()
          .forEach(it -> highestTerms.merge(it.getShard(), it.getTerm(), Math::max));
    }
    // A leader of a lower term is deposed, and its figures miss what its successor took on.
    for (NodeReport node : answers) {
      for (ReplicaReport replica : node.getReplicasList()) {
        if (replica.hasLeading() && replica.getTerm() == termOf(replica.getShard())) {
          leaders.put(replica.getShard(), new Leader(node.getName(), replica.getLeading()));
        }
      }
    }
  }

  static ClusterStatus of(Charter charter, List<NodeReport> answers) {
    StatusSummary summary = new StatusSummary(answers);
    boolean complete = summary.leaders.size() == charter.getShardsCount();
    List<ClusterStatus.Node> nodes = charter.getMembersList().stream().map(summary::node).toList();
    List<ClusterStatus.Shard> shards =
        charter.getShardsList().stream().map(summary::shard).toList();
    List<ClusterStatus.Database> databases =
        charter.getDatabasesList().stream()
            .map(it -> new QueueSum(summary.queuesOf(it.getName())).status(it.getName(), complete))
            .toList();
    Findings findings = new Findings(nodes, shards, databases);
    return new ClusterStatus(
        charter.getClusterId(),
        complete,
        findings.alarms(),
        findings.warnings(),
        nodes,
        shards,
        databases,
        summary.busiest());
  }

  static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private long termOf(int shard) {
    return highestTerms.getOrDefault(shard, 0L);
  }

  private ClusterStatus.Node node(Member member) {
    NodeReport report = reports.getOrDefault(member.getName(), NodeReport.getDefaultInstance());
    return new ClusterStatus.Node(
        member.getName(),
        reports.containsKey(member.getName()) ? stateOf(report) : "unreachable",
        member.getAddress(),
        report.getHeapUsedBytes(),
        report.getDiskFreeBytes(),
        report.getReplicasList().stream().map(StatusSummary::replica).toList());
  }

  private static String stateOf(NodeReport report) {
    List<ReplicaReport.Role> roles =
        report.getReplicasList().stream().map(ReplicaReport::getRole).toList();
    if (roles.contains(ReplicaReport.Role.WAITING)) {
      return "waiting";
    }
    return roles.contains(ReplicaReport.Role.CATCHING_UP) ? "catching_up" : "up";
  }

  private static ClusterStatus.Replica replica(ReplicaReport report) {
    return new ClusterStatus.Replica(
        report.getShard(),
        word(report.getRole()),
        report.getTerm(),
        report.getCommittedIndex(),
        report.getReplayedIndex(),
        report.getWaitingForList(),
        report.getLostDisksList(),
        report.getTargetIndex(),
        report.getCopiedBytes(),
        report.getSnapshotBytes());
  }

  private ClusterStatus.Shard shard(ShardLayout layout) {
    Leader leader = leaders.get(layout.getId());
    LeaderReport report = leader == null ? LeaderReport.getDefaultInstance() : leader.report;
    return new ClusterStatus.Shard(
        layout.getId(),
        leader == null ? null : leader.node,
        layout.getReplicasList(),
        termOf(layout.getId()),
        report.getLockedEntities(),
        report.getWaiters());
  }

  private List<QueueReport> queuesOf(String database) {
    return leaders.values().stream()
        .flatMap(leader -> leader.report.getQueuesList().stream())
        .filter(queue -> queue.getDatabase().equals(database))
        .toList();
  }

  private List<ClusterStatus.BusyEntity> busiest() {
    return leaders.entrySet().stream()
        .flatMap(shard -> busiestOf(shard.getKey(), shard.getValue().report).stream())
        .sorted(Comparator.comparingLong(ClusterStatus.BusyEntity::waiters).reversed())
        .limit(BUSIEST)
        .toList();
  }

  private static List<ClusterStatus.BusyEntity> busiestOf(int shard, LeaderReport report) {
    return report.getBusiestList().stream()
        .map(
            it ->
                new ClusterStatus.BusyEntity(
                    it.getEntity(), shard, it.getHolder(), it.getToken(), it.getWaiters()))
        .toList();
  }
}
