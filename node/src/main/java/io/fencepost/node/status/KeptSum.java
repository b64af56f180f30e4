package io.fencepost.node.status;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReplicaReport.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the nodes that answered keep of one database's confirmed updates.
 *
 * @param windowMillis all that was confirmed within this time is kept by some replica of its shard
 * @param bytes on the node that keeps most
 */
record KeptSum(long windowMillis, long bytes) {
  private static final long FAIL_OVER_MILLIS = 60_000;

  /** Empty unless a lack of room leaves less than a fail-over may lose. */
  static List<String> warnings(List<Database> databases, List<NodeReport> nodes) {
    List<String> names =
        databases.stream()
            .filter(it -> lacksRoom(it.getId(), nodes))
            .filter(it -> of(it.getId(), nodes).windowMillis() < FAIL_OVER_MILLIS)
            .map(Database::getName)
            .toList();
    return names.isEmpty()
        ? List.of()
        : List.of(
            "The nodes have room for less than a minute of confirmed updates, so a fail-over of %s could lose some for good. Add space, or raise retain_budget_bytes."
                .formatted(String.join(", ", names)));
  }

  private static boolean lacksRoom(int database, List<NodeReport> nodes) {
    return nodes.stream()
        .anyMatch(
            node ->
                node.getKeptList().stream()
                    .anyMatch(it -> it.getDatabase() == database && it.getLacksRoom()));
  }

  static KeptSum of(int database, List<NodeReport> nodes) {
    Map<Integer, Long> bestByShard = new HashMap<>();
    long bytes = 0;
    for (NodeReport node : nodes) {
      KeptReport kept =
          node.getKeptList().stream()
              .filter(it -> it.getDatabase() == database)
              .findAny()
              .orElse(KeptReport.getDefaultInstance());
      bytes = Math.max(bytes, kept.getBytes());
      for (ReplicaReport replica : node.getReplicasList()) {
        // One that is behind has none of the latest.
        boolean keepsUp = replica.getRole() == Role.LEADER || replica.getRole() == Role.FOLLOWER;
        long millis = keepsUp ? kept.getWindowsMsOrDefault(replica.getRange().getFrom(), 0) : 0;
        bestByShard.merge(replica.getShard(), millis, Math::max);
      }
    }
    return new KeptSum(bestByShard.values().stream().min(Long::compare).orElse(0L), bytes);
  }
}
