package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ShardLayout;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * One group as the charter would have it, seen from one node. Who really votes is in {@link
 * Configurations}. Inside this package a node is its replication address, as it is in JRaft's log;
 * names are for people.
 */
final class Group {
  private final Roster roster;
  private final ShardLayout layoutAtStart;
  private final String id;
  private final String self;

  /**
   * @param layoutAtStart counts while the charter does not know the group
   */
  Group(Roster roster, ShardLayout layoutAtStart, Member self) {
    this.roster = roster;
    this.layoutAtStart = layoutAtStart;
    this.id = roster.idOf(layoutAtStart.getId());
    this.self = Roster.addressOf(self);
  }

  static PeerId peer(String address) {
    return requireNonNull(PeerId.parsePeer(address), address);
  }

  int shard() {
    return layoutAtStart.getId();
  }

  String id() {
    return id;
  }

  String self() {
    return self;
  }

  Roster roster() {
    return roster;
  }

  /** The address itself, if no charter has named it. */
  String nameAt(String address) {
    return roster.nameAt(address).orElse(address);
  }

  List<String> namesAt(Collection<String> addresses) {
    return addresses.stream().map(this::nameAt).sorted().toList();
  }

  /** The first of them should lead. */
  List<String> wishedVoters() {
    return addressesOf(layout().getReplicasList());
  }

  boolean shouldLead() {
    return wishedVoters().indexOf(self) == 0;
  }

  boolean shouldLearn() {
    return addressesOf(layout().getLearnersList()).contains(self);
  }

  boolean shouldHaveReplica() {
    return wishedVoters().contains(self) || shouldLearn();
  }

  /**
   * Rules conflicting_overrides_part and silent_stay_out. A silent node that came back in the
   * middle of an override would win some groups and lose others, and those would disagree on what
   * has been split. A group that cannot go on without it is none of the override's business.
   *
   * @param beat the latest from that node
   */
  boolean mayCall(Endpoint peer, ReplicaMark beat) {
    Charter charter = roster.charter();
    if (Overrides.conflict(charter.getOverridesList(), beat.getOverridesList())) {
      return false;
    }
    if (Overrides.mayBeTooOld(charter, beat.getOverridesList())) {
      return false;
    }
    List<String> shutOut =
        beat.getOverridesCount() > charter.getOverridesCount()
            ? beat.getShutOutList()
            : charter.getShutOutList();
    if (shutOut.isEmpty()
        || !(shutOut.contains(nameAt(self)) || shutOut.contains(nameAt(peer.toString())))) {
      return true;
    }
    return cannotDoWithout(shutOut);
  }

  /** Rule silent_are_not_heard. A node of an older version calls although it is shut out. */
  boolean mayHear(String sender) {
    List<String> shutOut = roster.charter().getShutOutList();
    return shutOut.isEmpty() || !shutOut.contains(nameAt(sender)) || cannotDoWithout(shutOut);
  }

  private boolean cannotDoWithout(List<String> shutOut) {
    List<String> voters = layout().getReplicasList();
    return !voters.isEmpty()
        && 2 * voters.stream().filter(shutOut::contains).count() >= voters.size();
  }

  private ShardLayout layout() {
    return roster.layoutOf(shard()).orElse(layoutAtStart);
  }

  private List<String> addressesOf(List<String> names) {
    return names.stream().map(roster::addressOf).flatMap(Optional::stream).toList();
  }
}
