package io.fencepost.node.convert;

import com.google.common.net.HostAndPort;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The old files know a node by its replication address, and the new log by its name. */
final class Names {
  private final Map<String, String> byAddress = new HashMap<>();

  Names(Charter charter) {
    for (Member member : charter.getMembersList()) {
      byAddress.put(plain(member.getReplicationAddress()), member.getName());
    }
  }

  /** A node that has left the cluster goes by its address, which can be no other's name. */
  NodeId of(String address) {
    return new NodeId(byAddress.getOrDefault(plain(address), address));
  }

  Members of(List<String> voters, List<String> outgoing, List<String> learners) {
    List<String> onlyLearning =
        learners.stream().filter(it -> !voters.contains(it) && !outgoing.contains(it)).toList();
    return Members.of(ids(voters), ids(outgoing), ids(onlyLearning), List.of());
  }

  private List<NodeId> ids(List<String> addresses) {
    return addresses.stream().map(this::of).toList();
  }

  private static String plain(String address) {
    try {
      return HostAndPort.fromString(address).toString();
    } catch (IllegalArgumentException malformed) {
      return address;
    }
  }
}
