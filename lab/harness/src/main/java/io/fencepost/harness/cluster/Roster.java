package io.fencepost.harness.cluster;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Changes which nodes a local cluster has. */
public final class Roster {
  /** Every name that a node of a local cluster can come to have. */
  public static final List<String> POSSIBLE_NAMES =
      IntStream.range(0, PortBlock.MOST_NODES).mapToObj(NodeSetup::nameOf).toList();

  private final LocalCluster cluster;
  private final ClusterFolder folder;

  Roster(LocalCluster cluster, ClusterFolder folder) {
    this.cluster = cluster;
    this.folder = folder;
  }

  /**
   * Starts one more node and makes it a member. Returns before any replica has moved to it.
   *
   * @param zone empty for none
   */
  public ClusterProcess add(String zone) {
    // Asked first, so that no node is left behind by a cluster that is down.
    cluster.charter();
    ClusterProcess node = prepare(zone);
    try {
      cluster.start(node.name());
    } catch (ClusterException cannotStart) {
      drop(node.name());
      throw cannotStart;
    }
    cluster.operator().add(node.address());
    return cluster.process(node.name());
  }

  /** Enters one more node in the cluster's files. It neither runs nor is a member yet. */
  public ClusterProcess prepare(String zone) {
    return folder.change(processes -> NodeSetup.add(folder, processes, zone));
  }

  /** An operator may have removed nodes since the last start, and those will not serve again. */
  void dropFormerMembers(Duration startLimit) {
    List<ClusterProcess> nodes = cluster.nodes();
    for (ClusterProcess node : nodes) {
      Polling.until(startLimit, () -> !Processes.isAlive(node) || Probes.isUp(node));
    }
    if (nodes.stream().anyMatch(Processes::isAlive) && !strangersTo(cluster.charter()).isEmpty()) {
      // Only placement can tell a removed node from one that the others have not heard of yet.
      strangersTo(cluster.operator().describe().getCharter()).forEach(this::drop);
    }
  }

  private List<String> strangersTo(Charter charter) {
    List<String> members = charter.getMembersList().stream().map(Member::getName).toList();
    return cluster.nodes().stream()
        .map(ClusterProcess::name)
        .filter(name -> !members.contains(name))
        .toList();
  }

  /** Kills a node that is no member, or is never to come back, and takes it off the list. */
  public void drop(String name) {
    cluster.kill(name);
    folder.change(processes -> processes.remove(ClusterFolder.find(processes, name)));
  }
}
