package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.LocalCluster;
import java.util.List;

/** The cast of a cluster that keeps its three nodes, each of which holds every group. */
record Founders(LocalCluster cluster) implements Cast {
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
    return Replicas.of(cluster, node).haveCaughtUp();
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
