package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.protocol.Charter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** The cast of a cluster that keeps its three or five nodes, each of which holds every group. */
record Founders(LocalCluster cluster, Set<Integer> groups) implements Cast {
  static Founders of(LocalCluster cluster) {
    Charter charter = cluster.charter();
    Set<Integer> groups = new HashSet<>(Set.of(charter.getPlacement().getId()));
    charter.getShardsList().forEach(shard -> groups.add(shard.getId()));
    return new Founders(cluster, groups);
  }

  @Override
  public List<String> nodes() {
    return cluster.nodes().stream().map(ClusterProcess::name).toList();
  }

  /** A plan names only three nodes. */
  @Override
  public Step aim(Step planned) {
    List<String> nodes = new ArrayList<>(nodes());
    if (nodes.size() == Plan.NODES.size() || !Plan.NODES.contains(planned.victim())) {
      return planned;
    }
    Collections.shuffle(nodes, new Random(~planned.seed()));
    return new Step(
        planned.atSeconds(),
        planned.forSeconds(),
        planned.mischief(),
        nodes.get(0),
        nodes.get(1),
        planned.seed());
  }

  @Override
  public void over(Step aimed) {}

  @Override
  public boolean hasCaughtUp(String node) {
    return Replicas.of(cluster, node).haveCaughtUpWith(groups);
  }

  @Override
  public List<String> unrest() {
    return nodes().stream()
            .allMatch(node -> hasCaughtUp(node) && Replicas.of(cluster, node).suspendNobody())
        ? List.of()
        : List.of("not every replica has caught up");
  }

  @Override
  public void close() {}
}
