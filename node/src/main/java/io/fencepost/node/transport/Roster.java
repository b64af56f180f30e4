package io.fencepost.node.transport;

import com.google.common.collect.Iterables;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What the charters say of the other nodes. It may be old. Any thread may call. */
final class Roster {
  private final NodeId self;

  /** It keeps those who have left, because a log may still name them. */
  private final Map<NodeId, String> addresses = new ConcurrentHashMap<>();

  private volatile Set<NodeId> partners = Set.of();
  private volatile List<Long> overrides = List.of();
  private volatile boolean demoted;
  private long version;

  Roster(NodeId self, Charter first) {
    this.self = self;
    adopt(first);
  }

  synchronized void adopt(Charter charter) {
    if (charter.getVersion() < version) {
      return;
    }
    version = charter.getVersion();
    overrides = charter.getOverridesList();
    demoted = charter.getDemotedList().contains(self.name());
    for (Member member : charter.getMembersList()) {
      if (!member.getName().equals(self.name())) {
        addresses.put(new NodeId(member.getName()), member.getReplicationAddress());
      }
    }
    Set<NodeId> sharing = new HashSet<>();
    for (ShardLayout group :
        Iterables.concat(charter.getShardsList(), List.of(charter.getPlacement()))) {
      Iterable<String> names = Iterables.concat(group.getReplicasList(), group.getLearnersList());
      if (Iterables.contains(names, self.name())) {
        names.forEach(name -> sharing.add(new NodeId(name)));
      }
    }
    sharing.retainAll(addresses.keySet());
    partners = Set.copyOf(sharing);
  }

  boolean isDemoted() {
    return demoted;
  }

  List<Long> overrides() {
    return overrides;
  }

  Set<NodeId> others() {
    return addresses.keySet();
  }

  /** Those who share a group with this node. */
  Set<NodeId> partners() {
    return partners;
  }

  Optional<String> addressOf(NodeId node) {
    return Optional.ofNullable(addresses.get(node));
  }
}
