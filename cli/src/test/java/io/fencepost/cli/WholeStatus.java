package io.fencepost.cli;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.node.status.ClusterStatus;
import java.time.Duration;
import java.util.Optional;

/**
 * A status leaves out the queues and alarms of a node that takes a second to report, and of a shard
 * that is between leaders. A test would take that for an empty queue, or for an alarm.
 */
final class WholeStatus {
  private static final Duration LONGEST_STALL = Duration.ofSeconds(10);

  private WholeStatus() {}

  /** Asks again while it has a gap that no fault explains. A gap that stays is shown. */
  static ClusterStatus of(LocalCluster cluster) {
    return Polling.first(
            LONGEST_STALL,
            () -> Optional.of(asItIs(cluster)).filter(it -> !hasUnexplainedGap(it, cluster)))
        .orElseGet(() -> asItIs(cluster));
  }

  static ClusterStatus asItIs(LocalCluster cluster) {
    return ClusterStatus.fromJson(cluster.status().toString());
  }

  private static boolean hasUnexplainedGap(ClusterStatus status, LocalCluster cluster) {
    boolean allAreUp = status.nodes().stream().allMatch(node -> node.state().equals("up"));
    return (allAreUp && !status.complete())
        || cluster.runningNodes().stream().anyMatch(it -> status.unanswered().contains(it.name()));
  }
}
