package io.fencepost.node.status;

import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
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
        long millis = kept.getShorterMsOrDefault(replica.getRange().getFrom(), Long.MAX_VALUE);
        bestByShard.merge(replica.getShard(), Math.min(millis, kept.getWindowMs()), Math::max);
      }
    }
    return new KeptSum(bestByShard.values().stream().min(Long::compare).orElse(0L), bytes);
  }
}
