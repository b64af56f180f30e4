package io.fencepost.node.placement;

import io.fencepost.node.charter.Charters;
import io.fencepost.node.placement.Moves.Move;
import io.fencepost.node.placement.ProjectedLayout.Group;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.MoveStep;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.NodeStanding.State;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Decides which steps to begin. It is a function of the charter alone, so a new leader goes on
 * exactly where the last one stopped. Time only lets a repair begin sooner.
 *
 * <p>Its aims have an order: all replicas on active nodes that are not absent, a shard for each
 * node, different zones, even leadership, even replicas. Each step serves the first aim that is not
 * met, and harms none before it. If the best step must wait for a busy node, the planner waits,
 * rather than take a lesser one that a later move would have to correct.
 *
 * <p>One thing goes before splitting: an empty node first gets a whole shard, and then leads half
 * of it (journal/moving.md).
 */
final class Planner {
  private Planner() {}

  static Charter plan(Charter charter) {
    return plan(charter, Set.of());
  }

  /**
   * The charter with all that can be decided now. The same, if nothing is called for.
   *
   * @param overdue the steps that have been under way for so long that no repair waits for them
   */
  static Charter plan(Charter charter, Set<PlacementStep> overdue) {
    long otherChanges = charter.getDatabasesVersion() + charter.getUpgrades();
    if (charter.getVersion() - otherChanges <= Charters.FOUNDING_VERSION) {
      // Only databases or the format have changed, if anything. The layout is still the operator's
      // choice, such as fewer shards than nodes.
      return charter;
    }
    Charter planned = dropGone(removeLeavers(callOff(charter)));
    Optional<Charter> next = decide(planned, overdue);
    while (next.isPresent()) {
      planned = next.get();
      next = decide(planned, overdue);
    }
    return planned;
  }

  /** A learner must hear from every replica, so no move can finish in a group with a gone node. */
  private static Charter callOff(Charter charter) {
    Charter.Builder next = charter.toBuilder();
    for (PlacementStep.Builder step : next.getStepsBuilderList()) {
      String to = step.getMove().getTo();
      if (!to.isEmpty()
          && (Layouts.standing(charter, to) != State.ACTIVE
              || Layouts.isAbsent(charter, to)
              || (Layouts.isAbsent(charter, step.getMove().getFrom())
                  && charter.getUnfitList().contains(to))
              || goneIn(charter, Layouts.group(charter, step.getShard())).isPresent())) {
        step.getMoveBuilder().setCalledOff(true);
      }
    }
    return next.build();
  }

  private static Charter removeLeavers(Charter charter) {
    Charter next = charter;
    for (NodeStanding node : charter.getStandingsList()) {
      if (node.getState() != State.DRAINING && Layouts.holdsNothing(charter, node.getName())) {
        next = Layouts.withoutMember(next, node.getName());
      }
    }
    return next;
  }

  /** For the same reason, a gone node is dropped first, and replaced in a step of its own. */
  private static Charter dropGone(Charter charter) {
    Charter next = charter;
    for (ShardLayout group : Layouts.groups(charter)) {
      Optional<String> gone = goneIn(charter, group);
      if (gone.isPresent() && Layouts.stepOf(charter, group.getId()).isEmpty()) {
        next =
            Steps.beginMove(next, group.getId(), MoveStep.newBuilder().setFrom(gone.get()).build());
      }
    }
    return next;
  }

  private static Optional<String> goneIn(Charter charter, ShardLayout group) {
    return group.getReplicasList().stream().filter(it -> Layouts.isGone(charter, it)).findFirst();
  }

  private static Optional<Charter> decide(Charter charter, Set<PlacementStep> overdue) {
    ProjectedLayout outlook = new ProjectedLayout(charter, overdue);
    Moves moves = new Moves(outlook);
    List<Move> urgent = firstOf(List.of(moves::handOvers, moves::repairs));
    if (!urgent.isEmpty()) {
      return beginOne(charter, outlook, urgent);
    }
    if (Steps.shardCount(charter) < Math.min(outlook.active().size(), Charters.MAX_SHARDS)) {
      List<Move> first = firstOf(List.of(moves::forLeadersInPlace, moves::toEmptyNodes));
      return first.isEmpty() ? splitWidest(charter, outlook) : beginOne(charter, outlook, first);
    }
    if (outlook.isSplitting()) {
      return Optional.empty();
    }
    return beginOne(
        charter, outlook, firstOf(List.of(moves::partings, moves::forLeaders, moves::forReplicas)));
  }

  private static List<Move> firstOf(List<Supplier<List<Move>>> aims) {
    for (Supplier<List<Move>> aim : aims) {
      List<Move> moves = aim.get();
      if (!moves.isEmpty()) {
        return moves;
      }
    }
    return List.of();
  }

  private static Optional<Charter> splitWidest(Charter charter, ProjectedLayout outlook) {
    List<Group> widest =
        Moves.most(
            outlook.groups(),
            group -> isBeingSplit(charter, group) ? group.width() / 2 : group.width());
    // A node that holds a shard and leads none needs no further copy to lead half of it.
    List<Group> heldByIdle =
        widest.stream()
            .filter(group -> group.replicas().stream().anyMatch(node -> outlook.led(node) == 0))
            .toList();
    return (heldByIdle.isEmpty() ? widest : heldByIdle)
        .stream()
            .filter(outlook::canSplit)
            .findFirst()
            .map(group -> Steps.beginSplit(charter, Layouts.group(charter, group.id())));
  }

  private static boolean isBeingSplit(Charter charter, Group group) {
    return Layouts.stepOf(charter, group.id()).filter(PlacementStep::hasSplit).isPresent();
  }

  private static Optional<Charter> beginOne(
      Charter charter, ProjectedLayout outlook, List<Move> moves) {
    for (Move move : moves) {
      if (move.isHandOver() && !move.group().isBusy()) {
        return Optional.of(
            handOver(charter, Layouts.group(charter, move.group().id()), move.step().getTo()));
      } else if (outlook.canBegin(move.group(), move.step())) {
        return Optional.of(Steps.beginMove(charter, move.group().id(), move.step()));
      }
    }
    return Optional.empty();
  }

  /** It needs no step: the replica that is named first asks for the lead by itself. */
  static Charter handOver(Charter charter, ShardLayout layout, String heir) {
    List<String> replicas = new ArrayList<>(layout.getReplicasList());
    replicas.remove(heir);
    replicas.add(0, heir);
    return Layouts.withGroup(
        charter, layout.toBuilder().clearReplicas().addAllReplicas(replicas).build());
  }
}
