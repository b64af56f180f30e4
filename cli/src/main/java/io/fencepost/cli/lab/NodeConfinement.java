package io.fencepost.cli.lab;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Roster;
import io.fencepost.node.cores.CoreSet;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Keeps each node to a few cores, and the load and the databases off those. One machine can then
 * offer several times what its nodes can take.
 */
final class NodeConfinement {
  private NodeConfinement() {}

  /**
   * Moves this process, and so whatever it starts, to the load's cores, and gives each node's
   * environment. On a machine that is too small for that, the nodes share half of it.
   */
  static Function<String, Map<String, String>> divide(int nodes, int coresEach)
      throws IOException, InterruptedException {
    CoreSet all = CoreSet.allowed();
    if (all.size() < 2) {
      throw new IllegalArgumentException("node_cores needs a machine of two cores or more");
    }
    int forNodes = Math.min(nodes * coresEach, all.size() / 2);
    String forLoad = all.slice(forNodes, all.size() - forNodes).toString();
    String pid = Long.toString(ProcessHandle.current().pid());
    Process taskset =
        new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", forLoad, pid)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    if (taskset.waitFor() != 0) {
      throw new IOException("taskset could not move the load to the cores " + forLoad);
    }
    boolean fits = forNodes == nodes * coresEach;
    Map<String, Map<String, String>> byNode = new HashMap<>();
    for (int node = 0; node < nodes; node++) {
      CoreSet own = fits ? all.slice(node * coresEach, coresEach) : all.slice(0, forNodes);
      byNode.put(
          Roster.POSSIBLE_NAMES.get(node), Map.of(LocalCluster.CORES_VARIABLE, own.toString()));
    }
    return process -> byNode.getOrDefault(process, Map.of());
  }
}
