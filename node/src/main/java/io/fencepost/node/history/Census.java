package io.fencepost.node.history;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.Origin;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReplicaReport.Role;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the nodes that take part in an override say of their replicas, held against a charter. */
final class Census {
  private final Charter charter;

  /** Without the shards' replicas of abandoned histories, which may not have closed yet. */
  private final List<NodeReport> reports;

  /** By group. */
  private final ListMultimap<Integer, ReplicaReport> replicas;

  Census(Charter charter, List<NodeReport> reports) {
    this.charter = charter;
    this.reports = reports.stream().map(this::withoutAbandoned).toList();
    replicas =
        Multimaps.index(
            reports.stream().flatMap(Census::replicasOf).filter(this::isAdmitted).toList(),
            ReplicaReport::getShard);
  }

  Charter charter() {
    return charter;
  }

  List<NodeReport> reports() {
    return reports;
  }

  Collection<ReplicaReport> replicas() {
    return replicas.values();
  }

  /**
   * Those that have no leader, and of whose voters most answer. So the old history is left with no
   * majority, and the new one has one. The child of a split that is under way may appear at any
   * moment, and is sealed with its parent.
   */
  Set<Integer> shardsToSeal() {
    Map<Integer, List<String>> voters = new TreeMap<>();
    replicas.values().stream()
        .filter(it -> it.getShard() != Charters.PLACEMENT_GROUP && it.getVotersCount() > 0)
        .forEach(it -> voters.put(it.getShard(), it.getVotersList()));
    charter.getShardsList().forEach(it -> voters.put(it.getId(), it.getReplicasList()));
    for (PlacementStep step : charter.getStepsList()) {
      if (step.hasSplit() && !hasLeader(step.getShard())) {
        voters.put(step.getSplit().getChild(), voters.getOrDefault(step.getShard(), List.of()));
      }
    }
    voters.entrySet().removeIf(it -> hasLeader(it.getKey()) || !mostAnswer(it.getValue()));
    return voters.keySet();
  }

  /** The placement group may have to wait for its silent voters. */
  boolean servesEveryOrigin() {
    return charter.getOriginsList().stream()
        .filter(origin -> mostAnswer(origin.getVotersList()))
        .map(Origin::getGroup)
        .allMatch(
            group ->
                group == Charters.PLACEMENT_GROUP
                    ? hasLeader(group)
                    : replicas.get(group).stream().anyMatch(ReplicaReport::hasLeading));
  }

  /** The nodes that answer, and that a group which could go on cannot hear. */
  Set<String> unheard() {
    return shardsToSeal().stream()
        .flatMap(shard -> replicas.get(shard).stream())
        .flatMap(replica -> replica.getWaitingForList().stream())
        .filter(this::answers)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  boolean answers(String node) {
    return reports.stream().anyMatch(it -> it.getName().equals(node));
  }

  /** An operator has said that a node which is gone will never be back. */
  boolean isSilent(String node) {
    return !answers(node)
        && charter.getMembersList().stream().anyMatch(it -> it.getName().equals(node))
        && charter.getStandingsList().stream()
            .noneMatch(it -> it.getName().equals(node) && it.getState() == NodeStanding.State.GONE);
  }

  boolean mostAnswer(List<String> voters) {
    return voters.stream().filter(this::answers).count() > silentAmong(voters);
  }

  boolean hasMostOfAnyGroup() {
    return Stream.concat(Stream.of(charter.getPlacement()), charter.getShardsList().stream())
        .anyMatch(group -> mostAnswer(group.getReplicasList()));
  }

  boolean mostAreSilent(List<String> voters) {
    return 2 * silentAmong(voters) > voters.size();
  }

  static boolean takesPart(NodeReport node, int group) {
    return replicasOf(node)
        .filter(it -> it.getShard() == group)
        .anyMatch(it -> it.getRole() == Role.LEADER || it.getRole() == Role.FOLLOWER);
  }

  private NodeReport withoutAbandoned(NodeReport node) {
    return node.toBuilder()
        .clearReplicas()
        .addAllReplicas(node.getReplicasList().stream().filter(this::isAdmitted).toList())
        .build();
  }

  private boolean isAdmitted(ReplicaReport replica) {
    return Histories.admits(charter, replica.getShard(), replica.getHistory());
  }

  private long silentAmong(List<String> voters) {
    return voters.stream().filter(this::isSilent).count();
  }

  private boolean hasLeader(int group) {
    return replicas.get(group).stream().anyMatch(it -> it.getRole() == Role.LEADER);
  }

  private static Stream<ReplicaReport> replicasOf(NodeReport node) {
    return Stream.concat(
        node.getReplicasList().stream(),
        node.hasPlacement() ? Stream.of(node.getPlacement()) : Stream.empty());
  }
}
