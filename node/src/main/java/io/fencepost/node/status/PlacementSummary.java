package io.fencepost.node.status;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.MoveStep;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.PlacementView;
import io.fencepost.protocol.ReplicaReport;
import java.util.Comparator;
import java.util.List;

/** What the placement group says, in an operator's words. */
public final class PlacementSummary {
  private PlacementSummary() {}

  /** What a charter alone tells, for when the group does not answer. */
  static PlacementView viewOf(Charter charter) {
    return PlacementView.newBuilder()
        .setCharter(charter)
        .addAllNodes(charter.getStandingsList())
        .addAllSteps(charter.getStepsList())
        .build();
  }

  public static ClusterStatus.Placement of(PlacementView view) {
    return of(view, List.of());
  }

  static ClusterStatus.Placement of(PlacementView view, List<NodeReport> answers) {
    Charter charter = view.getCharter();
    List<String> suspended =
        answers.stream()
            .map(NodeReport::getPlacement)
            .max(
                Comparator.comparingLong(ReplicaReport::getHistory)
                    .thenComparingLong(ReplicaReport::getCommittedIndex))
            .orElse(ReplicaReport.getDefaultInstance())
            .getSuspendedList();
    return new ClusterStatus.Placement(
        view.getLeader().isEmpty() ? null : view.getLeader(),
        charter.getPlacement().getReplicasList().stream()
            .filter(it -> !suspended.contains(it))
            .toList(),
        charter.getPlacement().getLearnersList(),
        suspended,
        charter.getVersion(),
        view.getBalanced(),
        view.getStepsList().stream().map(step -> step(step, charter)).toList());
  }

  static String standingOf(String node, PlacementView view) {
    return StatusSummary.word(
        view.getNodesList().stream()
            .filter(standing -> standing.getName().equals(node))
            .map(NodeStanding::getState)
            .findAny()
            .orElse(NodeStanding.State.ACTIVE));
  }

  private static ClusterStatus.Step step(PlacementStep step, Charter charter) {
    boolean ofPlacement =
        charter.hasPlacement() && step.getShard() == charter.getPlacement().getId();
    String group = ofPlacement ? "the placement group" : "shard " + step.getShard();
    return new ClusterStatus.Step(
        ofPlacement ? null : Integer.valueOf(step.getShard()),
        step.hasSplit() ? "split" : "move",
        step.hasSplit()
            ? "Splitting shard %d off %s".formatted(step.getSplit().getChild(), group)
            : describe(step.getMove(), group),
        step.getWaiting());
  }

  private static String describe(MoveStep move, String group) {
    if (move.getCalledOff()) {
      return "Calling off a move of " + group;
    }
    if (move.getFrom().isEmpty()) {
      return "Adding a replica of %s on %s".formatted(group, move.getTo());
    }
    return move.getTo().isEmpty()
        ? "Dropping %s from %s".formatted(move.getFrom(), group)
        : "Moving %s from %s to %s".formatted(group, move.getFrom(), move.getTo());
  }
}
