package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.protocol.Charter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The cast of a cluster that keeps its three nodes, each of which holds every group. */
record Founders(LocalCluster cluster, Set<Integer> groups) implements Cast {
  static Founders of(LocalCluster cluster) {
    Charter charter = cluster.charter();
    Set<Integer> groups = new HashSet<>(Set.of(charter.getPlacement().getId()));
    charter.getShardsList().forEach(shard -> groups.add(shard.getId()));
    return new Founders(cluster, groups);
  }

  @Override
  public List<String> nodes() {
    return Plan.NODES;
  }

  @Override
  public Step aim(Step planned) {
    return planned;
  }

  @Override
  public void over(Step aimed) {}

  @Override
  public boolean hasCaughtUp(String node) {
    return Replicas.of(cluster, node).haveCaughtUpWith(groups);
  }

  @Override
  public List<String> unrest() {
    return nodes().stream().allMatch(this::hasCaughtUp)
        ? List.of()
        : List.of("not every replica has caught up");
  }

  @Override
  public void close() {}
}
