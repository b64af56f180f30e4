package io.fencepost.node.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.IntMath;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.MoveStep;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The cluster as it will be once the moves under way have finished, and which nodes those keep
 * busy. Loads are sums of the widths of ranges, so the placement group weighs nothing.
 */
final class ProjectedLayout {
  /** A group with the replicas that it will have. The first should lead. */
  record Group(int id, long width, List<String> replicas, boolean isBusy) {
    String leader() {
      return replicas.get(0);
    }
  }

  private record Copy(String sender, String receiver, boolean isOverdue) {}

  private final Charter charter;
  private final List<Group> groups = new ArrayList<>();
  private final List<String> active;
  private final Set<String> activeSet;
  private final Map<String, String> zones = new HashMap<>();
  private final Map<String, Long> held = new HashMap<>();
  private final Map<String, Long> led = new HashMap<>();

  /** For each node, the others, each as often as the two share a group. */
  private final Map<String, Multiset<String>> peers = new HashMap<>();

  private final List<Copy> copies = new ArrayList<>();
  private final Set<String> splitting = new HashSet<>();
  private final Set<Integer> ledByLoad = new HashSet<>();

  ProjectedLayout(Charter charter, Set<PlacementStep> overdue) {
    this.charter = charter;
    active = Layouts.except(Layouts.activeNodes(charter), charter.getAbsentList()::contains);
    activeSet = Set.copyOf(active);
    for (Member member : charter.getMembersList()) {
      zones.put(member.getName(), member.getZone());
    }
    for (ShardLayout layout : Layouts.groups(charter)) {
      Optional<PlacementStep> step = Layouts.stepOf(charter, layout.getId());
      step.ifPresent(it -> occupy(layout, it, overdue.contains(it)));
      List<String> replicas =
          Steps.replicasAfter(
              layout.getReplicasList(),
              step.map(PlacementStep::getMove).orElse(MoveStep.getDefaultInstance()));
      Group group = new Group(layout.getId(), Layouts.width(layout), replicas, step.isPresent());
      groups.add(group);
      if (layout.getLedByLoad()) {
        ledByLoad.add(layout.getId());
      }
      replicas.forEach(node -> held.merge(node, group.width(), Long::sum));
      replicas.forEach(node -> peersOf(node).addAll(Layouts.except(replicas, node::equals)));
      led.merge(group.leader(), group.width(), Long::sum);
    }
  }

  private void occupy(ShardLayout layout, PlacementStep step, boolean isOverdue) {
    if (step.hasSplit()) {
      splitting.addAll(layout.getReplicasList());
    } else if (isCopy(layout.getId(), step.getMove())) {
      copies.add(new Copy(layout.getReplicas(0), step.getMove().getTo(), isOverdue));
    }
  }

  private static boolean isCopy(int group, MoveStep move) {
    return group != Placement.GROUP && !move.getTo().isEmpty() && !move.getCalledOff();
  }

  List<Group> groups() {
    return groups;
  }

  List<String> active() {
    return active;
  }

  boolean isActive(String node) {
    return activeSet.contains(node);
  }

  int replicas() {
    return Charters.replicasOf(charter);
  }

  /** A replica is made anew only from a majority, and only on a node that can take it now. */
  boolean canRepair(Group group, MoveStep move) {
    return 2 * absentFrom(group) < group.replicas().size()
        && !charter.getUnfitList().contains(move.getTo());
  }

  private int absentFrom(Group group) {
    return (int) group.replicas().stream().filter(charter.getAbsentList()::contains).count();
  }

  boolean isLedByLoad(Group group) {
    return ledByLoad.contains(group.id());
  }

  long held(String node) {
    return held.getOrDefault(node, 0L);
  }

  long led(String node) {
    return led.getOrDefault(node, 0L);
  }

  /** How many more replicas of the group would share a zone with another. It may be negative. */
  int addedClashes(Group group, MoveStep move) {
    int added = 0;
    for (String other : group.replicas()) {
      if (!other.equals(move.getFrom())) {
        added +=
            (shareZone(other, move.getTo()) ? 1 : 0) - (shareZone(other, move.getFrom()) ? 1 : 0);
      }
    }
    return added;
  }

  /** How much the move adds to the nodes' surplus of peers. It may be negative. */
  int addedPeers(Group group, MoveStep move) {
    Multiset<String> ofTarget = peersOf(move.getTo());
    Multiset<String> ofSource = peersOf(move.getFrom());
    int added = 0;
    int met = 0;
    int left = 0;
    for (String other : Layouts.except(group.replicas(), move.getFrom()::equals)) {
      int meets = ofTarget.contains(other) ? 0 : 1;
      int leaves = ofSource.count(other) == 1 ? 1 : 0;
      added += addedSurplus(peersOf(other), meets - leaves);
      met += meets;
      left += leaves;
    }
    return added + addedSurplus(ofTarget, met) + addedSurplus(ofSource, -left);
  }

  /** Squared, so that no one node gets it all. */
  private static int addedSurplus(Multiset<String> ofNode, int change) {
    int surplus = ofNode.elementSet().size() - Charters.PEERS;
    return IntMath.pow(Math.max(0, surplus + change), 2) - IntMath.pow(Math.max(0, surplus), 2);
  }

  private Multiset<String> peersOf(String node) {
    return peers.computeIfAbsent(node, first -> HashMultiset.create());
  }

  private boolean shareZone(String one, String other) {
    String zone = zones.getOrDefault(one, "");
    return !zone.isEmpty() && zone.equals(zones.get(other));
  }

  /**
   * A node sends one copy at a time, and receives one. The leader is the one that sends. But a
   * group that lacks a replica waits for no overdue copy, since that may never finish.
   */
  boolean canBegin(Group group, MoveStep move) {
    boolean lacksReplica = group.replicas().size() < replicas() || absentFrom(group) > 0;
    boolean crowded =
        copies.stream()
            .filter(copy -> !(lacksReplica && copy.isOverdue()))
            .anyMatch(
                it -> it.sender().equals(group.leader()) || it.receiver().equals(move.getTo()));
    return !group.isBusy() && !(crowded && isCopy(group.id(), move));
  }

  /** A split costs each replica a snapshot, so a node takes part in one at a time. */
  boolean canSplit(Group group) {
    return !group.isBusy() && Collections.disjoint(splitting, group.replicas());
  }

  boolean isSplitting() {
    return !splitting.isEmpty();
  }
}
