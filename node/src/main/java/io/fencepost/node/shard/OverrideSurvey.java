package io.fencepost.node.shard;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Split;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the {@link Borders} that nodes must be told of before their guard is overridden. */
public final class OverrideSurvey {
  private OverrideSurvey() {}

  /**
   * Where the shards begin. One that is lost on all its nodes is to be founded anew, since what a
   * parent has of its keys is all that is left of them.
   *
   * @param charter the newest that any node has
   * @param answers of all nodes that answer, made after they had opened their shards
   * @throws IllegalStateException if a parent would have to give up the only copy within reach, or
   *     might make a split for a second time
   */
  public static List<Split> borders(Charter charter, List<NodeReport> answers) {
    Set<String> answering = answers.stream().map(NodeReport::getName).collect(Collectors.toSet());
    List<ReplicaReport> filled =
        answers.stream()
            .flatMap(node -> node.getReplicasList().stream())
            .filter(ReplicaReport::hasRange)
            .toList();
    Map<Integer, Split> borders = new TreeMap<>();
    filled.forEach(it -> borders.put(it.getShard(), border(it.getShard(), it.getRange()).build()));
    for (PlacementStep step : charter.getStepsList()) {
      if (step.hasSplit() && !borders.containsKey(step.getSplit().getChild())) {
        refuseIfAVoterIsSilent(charter, step.getShard(), answering);
      }
    }
    for (ShardLayout shard : charter.getShardsList()) {
      if (borders.containsKey(shard.getId())) {
        continue;
      }
      List<String> silent =
          Stream.concat(shard.getReplicasList().stream(), shard.getLearnersList().stream())
              .filter(node -> !answering.contains(node))
              .toList();
      Split.Builder border = border(shard.getId(), shard.getRange());
      if (silent.isEmpty()) {
        charter.getMembersList().stream()
            .filter(member -> shard.getReplicasList().contains(member.getName()))
            .forEach(border::addVoters);
      } else {
        filled.forEach(replica -> refuseIfParent(replica, shard, silent));
      }
      borders.put(shard.getId(), border.build());
    }
    return List.copyOf(borders.values());
  }

  private static Split.Builder border(int shard, HashRange range) {
    return Split.newBuilder().setChild(shard).setAt(range.getFrom());
  }

  /** It may have the child already. A second one would begin from another state, unnoticed. */
  private static void refuseIfAVoterIsSilent(Charter charter, int parent, Set<String> answering) {
    List<String> silent =
        charter.getShardsList().stream()
            .filter(shard -> shard.getId() == parent)
            .flatMap(shard -> shard.getReplicasList().stream())
            .filter(node -> !answering.contains(node) && !isGone(charter, node))
            .toList();
    if (!silent.isEmpty()) {
      throw new IllegalStateException(
          ("The guard stays. Shard %d is being split, and only %s can tell whether that has"
                  + " happened. Start those nodes first, on empty disks if theirs are lost.")
              .formatted(parent, String.join(" and ", silent)));
    }
  }

  private static boolean isGone(Charter charter, String node) {
    return charter.getStandingsList().stream()
        .anyMatch(it -> it.getName().equals(node) && it.getState() == NodeStanding.State.GONE);
  }

  private static void refuseIfParent(
      ReplicaReport replica, ShardLayout shard, List<String> silent) {
    HashRange range = replica.getRange();
    long border = shard.getRange().getFrom();
    if (range.getFrom() < border && border < range.getUntil()) {
      throw new IllegalStateException(
          ("The guard stays. Shard %d has missed the split that made shard %d, which only %s"
                  + " can have. Start those nodes first, on empty disks if theirs are lost.")
              .formatted(replica.getShard(), shard.getId(), String.join(" and ", silent)));
    }
  }
}
