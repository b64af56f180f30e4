package io.fencepost.node.shard;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Finds the {@link Borders} that nodes must be told of before their guard is overridden. */
public final class OverrideSurvey {
  private OverrideSurvey() {}

  /**
   * Where the shards begin that have data, or may have some on a silent node. One that is known to
   * have none can never serve, and what its parent has of its keys is all that is left of them.
   *
   * @param charter the newest that any node has
   * @param answers of all nodes that answer
   * @throws IllegalStateException if a parent would have to give up the only copy within reach
   */
  public static List<Long> borders(Charter charter, List<NodeReport> answers) {
    Set<String> answering = answers.stream().map(NodeReport::getName).collect(Collectors.toSet());
    List<ReplicaReport> filled =
        answers.stream()
            .flatMap(node -> node.getReplicasList().stream())
            .filter(ReplicaReport::hasRange)
            .toList();
    Set<Long> borders = new TreeSet<>();
    filled.forEach(replica -> borders.add(replica.getRange().getFrom()));
    for (ShardLayout shard : charter.getShardsList()) {
      List<String> silent =
          shard.getReplicasList().stream().filter(node -> !answering.contains(node)).toList();
      if (!silent.isEmpty() && borders.add(shard.getRange().getFrom())) {
        filled.forEach(replica -> refuseIfParent(replica, shard, silent));
      }
    }
    return List.copyOf(borders);
  }

  private static void refuseIfParent(
      ReplicaReport replica, ShardLayout shard, List<String> silent) {
    HashRange range = replica.getRange();
    long border = shard.getRange().getFrom();
    if (range.getFrom() < border && border < range.getUntil()) {
      throw new IllegalStateException(
          ("Nothing was changed. Shard %d has missed the split that made shard %d, which only %s"
                  + " can have. Start those nodes first, on empty disks if theirs are lost.")
              .formatted(replica.getShard(), shard.getId(), String.join(" and ", silent)));
    }
  }
}
