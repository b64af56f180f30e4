package io.fencepost.harness.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the files of one more node for a cluster that exists, after those of its first node. */
final class NodeSetup {
  private NodeSetup() {}

  static String nameOf(int index) {
    return "node-" + (index + 1);
  }

  static int indexOf(String name) {
    return Roster.POSSIBLE_NAMES.indexOf(name);
  }

  /** Puts the new node into {@code processes}. An empty zone is none. */
  static ClusterProcess add(ClusterFolder folder, List<ClusterProcess> processes, String zone)
      throws IOException {
    List<ClusterProcess> others = processes.stream().filter(ClusterProcess::isNode).toList();
    int index = unusedIndex(folder);
    int base = PortBlock.baseOf(others.get(0));
    ClusterProcess node =
        folder.newProcess(
            nameOf(index),
            PortBlock.nodeAddress(base, index),
            PortBlock.replicationAddress(base, index));
    Probes.requireFreePorts(node);
    copy(folder, others.get(0).name(), node, zone);
    processes.add(others.size(), node);
    nameAllPeers(folder, processes.stream().filter(ClusterProcess::isNode).toList());
    return node;
  }

  /** A config file outlasts its node, so that no name is ever given twice. */
  private static int unusedIndex(ClusterFolder folder) {
    return IntStream.range(0, PortBlock.MOST_NODES)
        .filter(index -> Files.notExists(folder.config(nameOf(index))))
        .findFirst()
        .orElseThrow(
            () ->
                new ClusterException(
                    "a local cluster has ports for only %d nodes, removed ones included"
                        .formatted(PortBlock.MOST_NODES)));
  }

  private static void copy(ClusterFolder folder, String model, ClusterProcess node, String zone)
      throws IOException {
    ObjectNode config = ClusterFolder.readJson(folder.config(model));
    config.put("name", node.name()).put("data", node.data().toString());
    config.put("address", node.address()).put("replication_address", node.replicationAddress());
    config.remove(List.of("zone", "reserved_cores"));
    if (!zone.isEmpty()) {
      config.put("zone", zone);
    }
    ClusterFolder.writeJson(folder.config(node.name()), config);
    Files.writeString(
        folder.arguments(node.name()),
        Files.readString(folder.arguments(model))
            .replace("/" + model + ".json\"", "/" + node.name() + ".json\""));
  }

  /** A node that loses its disk has only its peers to go by, and its first ones may be gone. */
  private static void nameAllPeers(ClusterFolder folder, List<ClusterProcess> nodes)
      throws IOException {
    for (ClusterProcess node : nodes) {
      ObjectNode config = ClusterFolder.readJson(folder.config(node.name()));
      ArrayNode peers = config.putArray("peers");
      nodes.stream().filter(peer -> !peer.equals(node)).forEach(peer -> peers.add(peer.address()));
      ClusterFolder.writeJson(folder.config(node.name()), config);
    }
  }
}
