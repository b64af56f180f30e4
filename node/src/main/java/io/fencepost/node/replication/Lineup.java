package io.fencepost.node.replication;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that one configuration names.
 *
 * @param oldVoters the old half of a joint configuration, and otherwise empty
 */
record Lineup(List<String> voters, List<String> oldVoters, List<String> learners) {
  static final Lineup NOBODY = of(List.of());

  /** Sorted, so that lineups compare equal and every replica has one order. */
  Lineup {
    voters = voters.stream().sorted().toList();
    oldVoters = oldVoters.stream().sorted().toList();
    learners = learners.stream().sorted().toList();
  }

  static Lineup of(List<String> voters) {
    return new Lineup(voters, List.of(), List.of());
  }

  static Lineup of(LogEntry entry) {
    return new Lineup(
        addresses(entry.getPeers()),
        addresses(entry.getOldPeers()),
        addresses(entry.getLearners()));
  }

  static Lineup of(SnapshotMeta meta) {
    return new Lineup(meta.getPeersList(), meta.getOldPeersList(), meta.getLearnersList());
  }

  static Lineup of(Configuration half) {
    return new Lineup(addresses(half.listPeers()), List.of(), addresses(half.listLearners()));
  }

  private static List<String> addresses(@Nullable List<PeerId> peers) {
    return peers == null ? List.of() : peers.stream().map(PeerId::toString).toList();
  }

  /** The new half. */
  Configuration toConfiguration() {
    return new Configuration(
        voters.stream().map(Group::peer).toList(), learners.stream().map(Group::peer).toList());
  }

  List<String> allVoters() {
    return Stream.concat(voters.stream(), oldVoters.stream()).distinct().toList();
  }

  List<String> named() {
    return Stream.concat(allVoters().stream(), learners.stream()).toList();
  }

  boolean votes(String node) {
    return voters.contains(node) || oldVoters.contains(node);
  }

  /** How many voters lie between those two, going round the list. */
  int placesBetween(String first, String second) {
    List<String> all = allVoters();
    return all.isEmpty()
        ? 0
        : Math.floorMod(all.indexOf(second) - all.indexOf(first) - 1, all.size());
  }
}
