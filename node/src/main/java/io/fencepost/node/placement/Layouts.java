package io.fencepost.node.placement;

import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.NodeStanding.State;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads and edits a charter. A <em>group</em> is a shard, or the placement group. */
final class Layouts {
  private Layouts() {}

  static List<ShardLayout> groups(Charter charter) {
    List<ShardLayout> groups = new ArrayList<>(charter.getShardsList());
    groups.add(charter.getPlacement());
    return groups;
  }

  static Optional<ShardLayout> findGroup(Charter charter, int id) {
    return first(groups(charter), group -> group.getId() == id);
  }

  static ShardLayout group(Charter charter, int id) {
    return findGroup(charter, id).orElseThrow();
  }

  static String nameOf(int group) {
    return group == Placement.GROUP ? "the placement group" : "shard " + group;
  }

  static long width(ShardLayout group) {
    return group.getRange().getUntil() - group.getRange().getFrom();
  }

  static boolean names(ShardLayout group, String node) {
    return group.getReplicasList().contains(node) || group.getLearnersList().contains(node);
  }

  static boolean holdsNothing(Charter charter, String node) {
    return groups(charter).stream().noneMatch(group -> names(group, node));
  }

  static Optional<Member> member(Charter charter, String name) {
    return first(charter.getMembersList(), member -> member.getName().equals(name));
  }

  static Optional<PlacementStep> stepOf(Charter charter, int group) {
    return first(charter.getStepsList(), step -> step.getShard() == group);
  }

  static State standing(Charter charter, String node) {
    return first(charter.getStandingsList(), standing -> standing.getName().equals(node))
        .map(NodeStanding::getState)
        .orElse(State.ACTIVE);
  }

  static boolean isGone(Charter charter, String node) {
    return standing(charter, node) == State.GONE;
  }

  static boolean isAbsent(Charter charter, String node) {
    return charter.getAbsentList().contains(node);
  }

  /** Whether one of its nodes is gone, or it has fewer than it could have. */
  static boolean lacksReplica(Charter charter, int group) {
    List<String> replicas = group(charter, group).getReplicasList();
    return replicas.stream().anyMatch(node -> isGone(charter, node))
        || replicas.size() < Math.min(Charters.replicasOf(charter), activeNodes(charter).size());
  }

  static List<String> activeNodes(Charter charter) {
    return charter.getMembersList().stream()
        .map(Member::getName)
        .filter(node -> standing(charter, node) == State.ACTIVE)
        .toList();
  }

  static Charter withStanding(Charter charter, String node, State state) {
    Charter.Builder next = charter.toBuilder().clearStandings();
    next.addAllStandings(except(charter.getStandingsList(), it -> it.getName().equals(node)));
    if (state != State.ACTIVE) {
      next.addStandingsBuilder().setName(node).setState(state);
    }
    return next.build();
  }

  static Charter withoutMember(Charter charter, String node) {
    return withStanding(charter, node, State.ACTIVE).toBuilder()
        .clearMembers()
        .addAllMembers(except(charter.getMembersList(), it -> it.getName().equals(node)))
        .addRemoved(node)
        .build();
  }

  static Charter withGroup(Charter charter, ShardLayout group) {
    Charter.Builder next = charter.toBuilder();
    return group.getId() == Placement.GROUP
        ? next.setPlacement(group).build()
        : next.setShards(indexOf(charter, group.getId()), group).build();
  }

  static int indexOf(Charter charter, int shard) {
    return charter.getShardsList().indexOf(group(charter, shard));
  }

  static <T> List<T> except(List<T> all, Predicate<T> unwanted) {
    return all.stream().filter(unwanted.negate()).toList();
  }

  private static <T> Optional<T> first(List<T> all, Predicate<T> wanted) {
    return all.stream().filter(wanted).findFirst();
  }
}
