package io.fencepost.node.status;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.PlacementView;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ReplicaReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Puts together the reports of those nodes that answered. */
final class StatusSummary {
  private static final int BUSIEST = 10;

  private final PlacementView placement;
  private final Map<String, NodeReport> reports = new HashMap<>();
  private final List<ShardReports.Leader> leaders;

  private StatusSummary(
      PlacementView placement, List<NodeReport> answers, List<ShardReports.Leader> leaders) {
    this.placement = placement;
    this.leaders = leaders;
    answers.forEach(node -> reports.put(node.getName(), node));
  }

  static ClusterStatus of(PlacementView placement, List<NodeReport> answers) {
    Charter charter = placement.getCharter();
    ShardReports shardReports = new ShardReports(charter, answers);
    StatusSummary summary = new StatusSummary(placement, answers, shardReports.counted());
    boolean complete = shardReports.isComplete();
    List<ClusterStatus.Node> nodes = charter.getMembersList().stream().map(summary::node).toList();
    List<ClusterStatus.Shard> shards = shardReports.shards();
    List<ClusterStatus.Database> databases =
        charter.getDatabasesList().stream()
            .map(it -> new QueueSum(summary.queuesOf(it.getName())).status(it.getName(), complete, KeptSum.of(it.getId(), answers)))
            .toList();
    ClusterStatus.Placement group = PlacementSummary.of(placement, answers);
    StatusAdvice findings = new StatusAdvice(nodes, shards, group, databases);
    answers.forEach(node -> findings.checkPlacementReplica(node.getName(), node.getPlacement()));
    findings.alarms().addAll(0, MarkAdvice.alarms(answers, shards));
    findings.warnings().addAll(new VoterAdvice(charter, nodes, shards, group).warnings());
    answers.forEach(findings::checkHealth);
    findings.warnings().addAll(FitnessAdvice.warnings(answers));
    answers.forEach(findings::checkSeals);
    answers.forEach(node -> CertificateAdvice.check(node, findings));
    answers.stream()
        .filter(summary::onlySeemsUp)
        .map(NodeReport::getName)
        .forEach(findings::isUnheard);
    charter.getDatabasesList().forEach(findings::checkListing);
    answers.stream()
        .flatMap(node -> node.getMissingFencesList().stream())
        .distinct()
        .forEach(findings::fenceIsMissing);
    answers.stream()
        .flatMap(node -> node.getForeignFencesList().stream())
        .distinct()
        .forEach(findings::fenceIsForeign);
    findings.checkOverride(charter.getShutOutList());
    findings.checkUpgrade(charter.getFormat(), nodes);
    return new ClusterStatus(
        charter.getClusterId(),
        charter.getFormat(),
        complete,
        nodes.stream()
            .map(ClusterStatus.Node::name)
            .filter(name -> !summary.reports.containsKey(name))
            .toList(),
        findings.alarms(),
        findings.warnings(),
        nodes,
        shards,
        group,
        databases,
        summary.busiest(),
        TrafficSum.of(answers).status(),
        answers.stream()
            .filter(NodeReport::hasBackupAgeMs)
            .map(NodeReport::getBackupAgeMs)
            .min(Long::compare)
            .orElse(null));
  }

  static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private ClusterStatus.Node node(Member member) {
    NodeReport report = reports.getOrDefault(member.getName(), NodeReport.getDefaultInstance());
    return new ClusterStatus.Node(
        member.getName(),
        reports.containsKey(member.getName()) ? stateOf(report) : "unreachable",
        PlacementSummary.standingOf(member.getName(), placement),
        reports.containsKey(member.getName()) ? word(report.getFitness()) : "unknown",
        report.getHandicap(),
        member.getZone(),
        member.getAddress(),
        report.getBuild(),
        report.getFormat(),
        report.getHeapUsedBytes(),
        report.getDiskFreeBytes(),
        TrafficSum.of(List.of(report)).updatesPerSecond(),
        report.getReplicasList().stream().map(StatusSummary::replica).toList());
  }

  private String stateOf(NodeReport report) {
    String own = ownStateOf(report);
    return onlySeemsUp(report) || (own.equals("up") && isSuspended(report)) ? "catching_up" : own;
  }

  /** It may not know that yet. No other node should be stopped before it votes again. */
  private boolean isSuspended(NodeReport node) {
    return reports.values().stream()
        .flatMap(it -> Stream.concat(it.getReplicasList().stream(), Stream.of(it.getPlacement())))
        .filter(replica -> replica.getRole() == ReplicaReport.Role.LEADER)
        .anyMatch(leader -> leader.getSuspendedList().contains(node.getName()));
  }

  /** A replica that is cut off, or missing, does not know what it lacks. Its leader does. */
  private boolean onlySeemsUp(NodeReport node) {
    return ownStateOf(node).equals("up")
        && reports.values().stream()
            .flatMap(
                it -> Stream.concat(it.getReplicasList().stream(), Stream.of(it.getPlacement())))
            .anyMatch(leader -> leader.getSilentVotersList().contains(node.getName()));
  }

  private static String ownStateOf(NodeReport report) {
    if (!report.getSickness().isEmpty()) {
      return "sick";
    }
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

  private List<QueueReport> queuesOf(String database) {
    return leaders.stream()
        .flatMap(leader -> leader.report().getQueuesList().stream())
        .filter(queue -> queue.getDatabase().equals(database))
        .toList();
  }

  private List<ClusterStatus.BusyEntity> busiest() {
    return leaders.stream()
        .flatMap(leader -> busiestOf(leader.shard(), leader.report()).stream())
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
