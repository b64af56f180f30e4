package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.PeerId;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One shard's replicas, as seen from one of them. Translates between nodes and JRaft's peers. */
final class Group {
  private final int shard;
  private final String id;
  private final String self;
  private final Map<String, PeerId> peers = new LinkedHashMap<>();
  private final List<String> others;
  private final List<PeerId> otherPeers;

  Group(Charter charter, ShardLayout layout, String self) {
    this.shard = layout.getId();
    this.id = "cluster-" + escape(charter.getClusterId()) + "-shard-" + shard;
    this.self = self;
    for (String node : layout.getReplicasList()) {
      Member member =
          charter.getMembersList().stream()
              .filter(each -> each.getName().equals(node))
              .findAny()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "Shard " + shard + " names " + node + ", which is no member."));
      peers.put(node, peerOf(member));
    }
    if (!peers.containsKey(self)) {
      throw new IllegalArgumentException("Shard " + shard + " has no replica on " + self + ".");
    }
    others = peers.keySet().stream().filter(node -> !node.equals(self)).toList();
    otherPeers = others.stream().map(this::peer).toList();
  }

  static PeerId peerOf(Member member) {
    PeerId peer = PeerId.parsePeer(member.getReplicationAddress());
    if (peer == null) {
      throw new IllegalArgumentException(
          "The replication address of %s must be host:port, not '%s'."
              .formatted(member.getName(), member.getReplicationAddress()));
    }
    return peer;
  }

  /** JRaft allows only letters, digits, '-' and '_'. Distinct ids stay distinct. */
  private static String escape(String clusterId) {
    StringBuilder escaped = new StringBuilder();
    for (byte each : clusterId.getBytes(UTF_8)) {
      boolean plain = each == '-' || (each > 0 && Character.isLetterOrDigit(each));
      escaped.append(plain ? String.valueOf((char) each) : "_%02x".formatted(each));
    }
    return escaped.toString();
  }

  int shard() {
    return shard;
  }

  /** Every message carries it, so a node of another cluster is never heard. */
  String id() {
    return id;
  }

  String self() {
    return self;
  }

  boolean shouldLead() {
    return peers.keySet().iterator().next().equals(self);
  }

  List<String> others() {
    return others;
  }

  List<PeerId> peers() {
    return List.copyOf(peers.values());
  }

  List<PeerId> otherPeers() {
    return otherPeers;
  }

  PeerId peer(String node) {
    PeerId peer = peers.get(node);
    if (peer == null) {
      throw new IllegalArgumentException("Shard " + shard + " has no replica on " + node + ".");
    }
    return peer;
  }

  /** How many replicas lie between that one and this, going round the list. */
  int placesAfter(String node) {
    List<String> nodes = List.copyOf(peers.keySet());
    return Math.floorMod(nodes.indexOf(self) - nodes.indexOf(node) - 1, nodes.size());
  }

  Optional<String> nodeAt(String address) {
    return peers.keySet().stream().filter(node -> peer(node).toString().equals(address)).findAny();
  }
}
