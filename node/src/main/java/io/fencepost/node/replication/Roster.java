package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ShardLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the charters say: the nodes' names and addresses, and where replicas should be. It may be
 * old, so nothing that is safe or unsafe rests on it, except after an override. Any thread may
 * call.
 */
final class Roster {
  private final String groupPrefix;

  /** It keeps those who have left, because a log may still name them. */
  private final Map<String, String> namesByAddress = new ConcurrentHashMap<>();

  private volatile Charter charter;

  Roster(Charter first) {
    String founding = first.getFoundingId() == 0 ? "" : "-%016x".formatted(first.getFoundingId());
    groupPrefix = "cluster-" + escape(first.getClusterId()) + founding + "-shard-";
    charter = first;
    first.getMembersList().forEach(this::learn);
  }

  synchronized void adopt(Charter newer) {
    if (newer.getVersion() >= charter.getVersion()) {
      newer.getMembersList().forEach(this::learn);
      charter = newer;
    }
  }

  private void learn(Member member) {
    namesByAddress.put(addressOf(member), member.getName());
  }

  /** A member whose address cannot be parsed gets one at which nobody can answer. */
  static String addressOf(Member member) {
    return parse(member.getReplicationAddress())
        .map(PeerId::toString)
        .orElseGet(() -> member.getName() + ".invalid:0");
  }

  static Optional<PeerId> parse(String address) {
    try {
      return Optional.ofNullable(PeerId.parsePeer(address));
    } catch (IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }

  Optional<String> addressOf(String name) {
    return charter.getMembersList().stream()
        .filter(member -> member.getName().equals(name))
        .map(Roster::addressOf)
        .findAny();
  }

  List<String> addresses() {
    return charter.getMembersList().stream().map(Roster::addressOf).toList();
  }

  Optional<String> nameAt(String address) {
    return Optional.ofNullable(namesByAddress.get(address));
  }

  Optional<Member> memberAt(String address) {
    return charter.getMembersList().stream()
        .filter(member -> addressOf(member).equals(address))
        .findAny();
  }

  Optional<ShardLayout> layoutOf(int group) {
    Charter latest = charter;
    return latest.hasPlacement() && latest.getPlacement().getId() == group
        ? Optional.of(latest.getPlacement())
        : latest.getShardsList().stream().filter(shard -> shard.getId() == group).findAny();
  }

  Charter charter() {
    return charter;
  }

  /** What this node tells whoever connects, for {@link Group#mayCall}. */
  ReplicaMark beat() {
    Charter latest = charter;
    return ReplicaMark.newBuilder()
        .addAllOverrides(latest.getOverridesList())
        .addAllShutOut(latest.getShutOutList())
        .build();
  }

  /** Every message carries it, so a node of another cluster is never heard. */
  String idOf(int group) {
    return groupPrefix + group;
  }

  /** Stands for the node at that address in this founding of this cluster. */
  long fingerprintOf(String address) {
    return Hashing.sha256().hashString(groupPrefix + address, UTF_8).asLong();
  }

  /** Empty for a group of another cluster. */
  Optional<Integer> groupWithId(String id) {
    return id.startsWith(groupPrefix)
        ? Optional.ofNullable(Ints.tryParse(id.substring(groupPrefix.length())))
        : Optional.empty();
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
}
