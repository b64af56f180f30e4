package io.fencepost.node.placement;

import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.MoveStep;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.SplitStep;
import java.util.ArrayList;
import java.util.List;

/** What beginning and finishing a step do to the charter. */
final class Steps {
  /** A shard narrower than this is not split: it could not be told from a rounding error. */
  static final long NARROWEST_TO_SPLIT = 1 << 16;

  private Steps() {}

  static Charter beginMove(Charter charter, int group, MoveStep move) {
    ShardLayout.Builder layout = Layouts.group(charter, group).toBuilder();
    if (!move.getTo().isEmpty()) {
      layout.addLearners(move.getTo());
    }
    return Layouts.withGroup(charter, layout.build()).toBuilder()
        .addSteps(PlacementStep.newBuilder().setShard(group).setMove(move))
        .build();
  }

  static Charter beginSplit(Charter charter, ShardLayout shard) {
    SplitStep.Builder split =
        SplitStep.newBuilder()
            .setChild(Charters.highestShardId(charter) + 1)
            .setAt(shard.getRange().getFrom() + Layouts.width(shard) / 2);
    return charter.toBuilder()
        .addSteps(PlacementStep.newBuilder().setShard(shard.getId()).setSplit(split))
        .build();
  }

  /** Counts those that splits under way will add. */
  static int shardCount(Charter charter) {
    return charter.getShardsCount()
        + (int) charter.getStepsList().stream().filter(PlacementStep::hasSplit).count();
  }

  static List<String> replicasAfter(List<String> replicas, MoveStep move) {
    if (move.getCalledOff()) {
      return replicas;
    }
    List<String> after = new ArrayList<>(replicas);
    int place = after.contains(move.getFrom()) ? after.indexOf(move.getFrom()) : after.size();
    after.remove(move.getFrom());
    if (!move.getTo().isEmpty()) {
      after.add(move.getLeads() ? 0 : place, move.getTo());
    }
    return after;
  }

  /**
   * @param voters as the group has them now. A move that was called off may have taken effect
   */
  static Charter finishMove(Charter charter, PlacementStep step, List<String> voters) {
    ShardLayout.Builder layout = Layouts.group(charter, step.getShard()).toBuilder();
    layout.clearLearners().clearReplicas().addAllReplicas(voters);
    return without(Layouts.withGroup(charter, layout.build()), step);
  }

  static Charter finishSplit(Charter charter, PlacementStep step) {
    int index = Layouts.indexOf(charter, step.getShard());
    Charter.Builder next = charter.toBuilder();
    ShardLayout.Builder child = charter.getShards(index).toBuilder().clearSplitByHand();
    child.setId(step.getSplit().getChild()).getRangeBuilder().setFrom(step.getSplit().getAt());
    next.getShardsBuilder(index).getRangeBuilder().setUntil(step.getSplit().getAt());
    return without(next.addShards(index + 1, child).build(), step);
  }

  private static Charter without(Charter charter, PlacementStep step) {
    return charter.toBuilder()
        .clearSteps()
        .addAllSteps(Layouts.except(charter.getStepsList(), step::equals))
        .build();
  }

  static String describe(PlacementStep step) {
    String group = Layouts.nameOf(step.getShard());
    MoveStep move = step.getMove();
    if (step.hasSplit()) {
      return "splitting shard %d off %s".formatted(step.getSplit().getChild(), group);
    } else if (move.getCalledOff()) {
      return "calling off the move of %s to %s".formatted(group, move.getTo());
    } else if (move.getTo().isEmpty()) {
      return "dropping %s from %s".formatted(move.getFrom(), group);
    } else if (move.getFrom().isEmpty()) {
      return "adding %s to %s".formatted(move.getTo(), group);
    }
    return "moving %s from %s to %s".formatted(group, move.getFrom(), move.getTo());
  }
}
