package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReplicaReport.Role;
import java.util.List;
import java.util.Set;

/** What a node says of its own replicas. There are none if it does not answer. */
record Replicas(boolean answered, List<ReplicaReport> reports) {
  static Replicas of(LocalCluster cluster, String node) {
    return cluster
        .replicasOn(node)
        .map(reports -> new Replicas(true, reports))
        .orElse(new Replicas(false, List.of()));
  }

  /** Whether these groups are among the replicas, and all have caught up. */
  boolean haveCaughtUpWith(Set<Integer> groups) {
    return answered
        && reports.stream().map(ReplicaReport::getShard).toList().containsAll(groups)
        && reports.stream().allMatch(Replicas::isLevel);
  }

  boolean suspendNobody() {
    return answered && reports.stream().allMatch(each -> each.getSuspendedCount() == 0);
  }

  boolean haveMajoritiesWithout(String node) {
    return answered
        && reports.stream()
            .allMatch(each -> each.getVotersCount() >= 3 || !each.getVotersList().contains(node));
  }

  List<Integer> groupsNaming(String node) {
    return reports.stream()
        .filter(Replicas::isLevel)
        .filter(
            each -> each.getVotersList().contains(node) || each.getLearnersList().contains(node))
        .map(ReplicaReport::getShard)
        .toList();
  }

  private static boolean isLevel(ReplicaReport report) {
    return report.getRole() == Role.FOLLOWER || report.getRole() == Role.LEADER;
  }

  @Override
  public String toString() {
    return !answered ? "no answer" : reports.stream().map(Replicas::describe).toList().toString();
  }

  private static String describe(ReplicaReport report) {
    return "shard %d %s in term %d at %d of %d, leader '%s', waits for %s, voters %s, learners %s"
        .formatted(
            report.getShard(),
            report.getRole(),
            report.getTerm(),
            report.getReplayedIndex(),
            Math.max(report.getCommittedIndex(), report.getTargetIndex()),
            report.getLeader(),
            report.getWaitingForList(),
            report.getVotersList(),
            report.getLearnersList());
  }
}
