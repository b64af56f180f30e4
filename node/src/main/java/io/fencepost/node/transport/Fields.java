package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import io.fencepost.protocol.PeerWire;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;

/** The values that several kinds of message hold, as they are sent, and back. */
final class Fields {
  private Fields() {}

  /** A term, an index or the like, which must leave room to count on. */
  static long count(long sent) {
    checkArgument(0 <= sent && sent < Long.MAX_VALUE - Integer.MAX_VALUE, "a number is too high");
    return sent;
  }

  static PeerWire.Position encode(Position position) {
    return PeerWire.Position.newBuilder()
        .setTerm(position.term())
        .setIndex(position.index())
        .build();
  }

  static Position decode(PeerWire.Position sent) {
    return new Position(count(sent.getTerm()), count(sent.getIndex()));
  }

  static PeerWire.Configuration encode(Configuration configuration) {
    return PeerWire.Configuration.newBuilder()
        .setPosition(encode(configuration.position()))
        .setMembers(encode(configuration.members()))
        .build();
  }

  static Configuration decode(PeerWire.Configuration sent) {
    return new Configuration(decode(sent.getPosition()), decode(sent.getMembers()));
  }

  static PeerWire.Members encode(Members members) {
    return PeerWire.Members.newBuilder()
        .addAllVoters(Collections2.transform(members.voters(), NodeId::name))
        .addAllOutgoing(Collections2.transform(members.outgoing(), NodeId::name))
        .addAllLearners(Collections2.transform(members.learners(), NodeId::name))
        .addAllSuspended(Collections2.transform(members.suspended(), NodeId::name))
        .build();
  }

  static Members decode(PeerWire.Members sent) {
    return Members.of(
        Lists.transform(sent.getVotersList(), NodeId::new),
        Lists.transform(sent.getOutgoingList(), NodeId::new),
        Lists.transform(sent.getLearnersList(), NodeId::new),
        Lists.transform(sent.getSuspendedList(), NodeId::new));
  }
}
