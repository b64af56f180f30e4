package io.fencepost.node.history;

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
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the {@link Borders} that nodes must be told of before their guard is overridden. */
public final class OverrideSurvey {
  private final Charter charter;
  private final List<NodeReport> answers;

  /**
   * Those that hold something. One that has replayed nothing yet knows its voters, but no range.
   */
  private final List<ReplicaReport> replicas;

  private OverrideSurvey(Charter charter, List<NodeReport> answers) {
    this.charter = charter;
    this.answers = answers;
    replicas =
        answers.stream()
            .flatMap(node -> node.getReplicasList().stream())
            .filter(replica -> replica.hasRange() || replica.getVotersCount() > 0)
            .toList();
  }

  /**
   * Where the shards begin. One that is lost on all its nodes is to be founded anew, since what a
   * parent has of its keys is all that is left of them.
   *
   * @param charter the newest that any node has
   * @param answers of all nodes that answer, made after they had opened their shards
   * @throws IllegalStateException if a parent would have to give up the only copy within reach, or
   *     the newer one, or might make a split for a second time
   */
  public static List<Split> borders(Charter charter, List<NodeReport> answers) {
    return new OverrideSurvey(charter, answers).borders();
  }

  private List<Split> borders() {
    Map<Integer, Split> borders = new TreeMap<>();
    replicas.stream()
        .filter(ReplicaReport::hasRange)
        .forEach(it -> borders.put(it.getShard(), border(it.getShard(), it.getRange()).build()));
    borders.values().forEach(this::refuseIfAParentServes);
    for (PlacementStep step : charter.getStepsList()) {
      if (step.hasSplit() && !borders.containsKey(step.getSplit().getChild())) {
        refuseIfAVoterIsSilent(step.getShard());
      }
    }
    charter.getShardsList().forEach(it -> borders.computeIfAbsent(it.getId(), id -> borderOf(it)));
    charter.getShardsList().forEach(this::refuseIfOnlyASilentDiskIsLeft);
    refuseIfOnlyASilentDiskIsLeft(charter.getPlacement());
    return List.copyOf(borders.values());
  }

  /**
   * That group would not go on, so the override would never finish, and would keep the node out.
   */
  private void refuseIfOnlyASilentDiskIsLeft(ShardLayout group) {
    List<String> silent = silentAmong(group.getReplicasList().stream());
    boolean mostAreLost =
        answers.stream()
            .flatMap(
                it -> Stream.concat(it.getReplicasList().stream(), Stream.of(it.getPlacement())))
            .anyMatch(it -> it.getShard() == group.getId() && it.getLostDisksCount() >= 2);
    if (mostAreLost && !silent.isEmpty()) {
      throw new IllegalStateException(
          ("The guard stays. Two disks are lost, and what is left may be only on %s. Start those"
                  + " nodes first, on empty disks if theirs are lost.")
              .formatted(String.join(" and ", silent)));
    }
  }

  /** Of a shard whose range no replica could tell. */
  private Split borderOf(ShardLayout shard) {
    Split.Builder border = border(shard.getId(), shard.getRange());
    if (replicas.stream().anyMatch(replica -> replica.getShard() == shard.getId())) {
      return border.build();
    }
    List<String> silent =
        silentAmong(
            Stream.concat(shard.getReplicasList().stream(), shard.getLearnersList().stream()));
    if (silent.isEmpty()) {
      charter.getMembersList().stream()
          .filter(member -> shard.getReplicasList().contains(member.getName()))
          .forEach(border::addVoters);
    } else {
      replicas.forEach(replica -> refuseIfParent(replica, border.build(), silent));
    }
    return border.build();
  }

  private static Split.Builder border(int shard, HashRange range) {
    return Split.newBuilder().setChild(shard).setAt(range.getFrom());
  }

  /** An operator has said that a node which is gone has nothing to bring back. */
  private List<String> silentAmong(Stream<String> nodes) {
    return nodes
        .filter(node -> answers.stream().noneMatch(answer -> answer.getName().equals(node)))
        .filter(node -> !isGone(node))
        .toList();
  }

  private boolean isGone(String node) {
    return charter.getStandingsList().stream()
        .anyMatch(it -> it.getName().equals(node) && it.getState() == NodeStanding.State.GONE);
  }

  private Stream<ShardLayout> layoutOf(int shard) {
    return charter.getShardsList().stream().filter(layout -> layout.getId() == shard);
  }

  /** It may have the child already. A second one would begin from another state, unnoticed. */
  private void refuseIfAVoterIsSilent(int parent) {
    List<String> silent =
        silentAmong(layoutOf(parent).flatMap(it -> it.getReplicasList().stream()));
    if (!silent.isEmpty()) {
      throw new IllegalStateException(
          ("The guard stays. Shard %d is being split, and only %s can tell whether that has"
                  + " happened. Start those nodes first, on empty disks if theirs are lost.")
              .formatted(parent, String.join(" and ", silent)));
    }
  }

  private void refuseIfParent(ReplicaReport replica, Split child, List<String> silent) {
    boolean mayBeParent =
        replica.hasRange()
            ? spans(replica, child)
            : replica.getShard() < child.getChild()
                && layoutOf(replica.getShard())
                    .anyMatch(layout -> layout.getRange().getFrom() < child.getAt());
    if (mayBeParent) {
      throw new IllegalStateException(
          ("The guard stays. Shard %d may have missed the split that made shard %d, which only %s"
                  + " can have. Start those nodes first, on empty disks if theirs are lost.")
              .formatted(replica.getShard(), child.getChild(), String.join(" and ", silent)));
    }
  }

  /**
   * It has gone on since an override that knew nothing of the child, and so has the newer records.
   */
  private void refuseIfAParentServes(Split child) {
    for (ReplicaReport parent : replicas) {
      if (parent.hasLeading() && spans(parent, child)) {
        throw new IllegalStateException(
            ("Nothing was overridden. Shard %1$d has gone on with the keys of shard %2$d since an"
                    + " earlier override, and would lose what it saved. Run this again, in case"
                    + " the shard was only splitting. If that says the same, stop %3$s, move"
                    + " shards/shard-%2$d out of the data folder, start again, and repeat this.")
                .formatted(parent.getShard(), child.getChild(), holdersOf(child.getChild())));
      }
    }
  }

  private String holdersOf(int shard) {
    return answers.stream()
        .filter(
            node ->
                node.getReplicasList().stream()
                    .anyMatch(it -> it.getShard() == shard && it.hasRange()))
        .map(NodeReport::getName)
        .collect(Collectors.joining(" and "));
  }

  private static boolean spans(ReplicaReport replica, Split child) {
    HashRange range = replica.getRange();
    return range.getFrom() < child.getAt() && child.getAt() < range.getUntil();
  }
}
