package io.fencepost.harness.raft;

import io.fencepost.raft.Configuration;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Members;
import io.fencepost.raft.Message;
import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Voted;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What one replica has been told since its start. Each of its decisions must rest on enough of
 * that, whether or not a rash one would have done harm this time.
 */
final class Evidence {
  /** A node in one term, between two of its announced restarts. */
  private record Witness(NodeId node, long restarts, long term) {}

  private final Host host;
  private final Map<Witness, Long> acknowledged = new HashMap<>();
  private final Set<Witness> voted = new HashSet<>();
  private final Set<NodeId> answered = new HashSet<>();
  private long commitIndex;
  private long inheritedIndex;
  private long askingSinceIndex;

  Evidence(Host host) {
    this.host = host;
    beganAsking();
  }

  void heard(Envelope envelope) {
    NodeId from = envelope.from();
    long restarts = envelope.restarts().counts().getOrDefault(from, 0L);
    Message message = envelope.message();
    if (message instanceof Accepted ack) {
      acknowledged.merge(new Witness(from, restarts, ack.term()), ack.index(), Math::max);
    } else if (message instanceof Voted vote && vote.granted()) {
      voted.add(new Witness(from, restarts, vote.term()));
    } else if (message instanceof Answer) {
      answered.add(from);
    }
  }

  void beganAsking() {
    answered.clear();
    answered.add(host.machine.id);
    askingSinceIndex = host.history.lastCommitted().index();
  }

  /** What was committed when it last began to ask. */
  long askingSinceIndex() {
    return askingSinceIndex;
  }

  /** Any member may hold a promise that it has forgotten, unless it has declared those void. */
  void tookFloor(Configuration settled) {
    Set<NodeId> unheard = host.history.namedEverSince(askingSinceIndex);
    unheard.removeAll(answered);
    // The history learns of a commit only when some replica replays it.
    if (settled.index() > host.history.lastCommitted().index()) {
      unheard.retainAll(settled.members().named());
    }
    Promise.DECISIONS_HAVE_GROUNDS.require(
        unheard.isEmpty() || host.restartsOf(host.machine.id) > 0,
        "%s takes part again, but has not heard %s",
        host,
        unheard);
  }

  void removed(Configuration proof) {
    Promise.DECISIONS_HAVE_GROUNDS.require(
        proof.index() > 0
            && proof.index() <= host.history.decidedIndex
            && !proof.members().lists(host.machine.id),
        "%s gives up its data, and keeps no proof of its removal, but %s",
        host,
        proof);
  }

  void elected(ReplicaStatus status) {
    commitIndex = status.commitIndex();
    inheritedIndex = host.lastBeforeLeading().index();
    requireQuorum("is elected", status, voted::contains);
  }

  /** After each input, since a later one may void what was good at the time. */
  void checkCommits() {
    if (host.replica.role() != Role.LEADER) {
      return;
    }
    ReplicaStatus status = host.replica.status();
    if (status.commitIndex() > commitIndex) {
      commitIndex = status.commitIndex();
      host.history.decidedIndex = Math.max(host.history.decidedIndex, commitIndex);
      Promise.DECISIONS_HAVE_GROUNDS.require(
          commitIndex > inheritedIndex, "%s commits an earlier term's entry by counting", host);
      requireQuorum("commits", status, it -> acknowledged.getOrDefault(it, 0L) >= commitIndex);
    }
  }

  private void requireQuorum(String deed, ReplicaStatus status, Predicate<Witness> agrees) {
    Members members = status.latest().members();
    for (Set<NodeId> voters : List.of(members.voters(), members.outgoing())) {
      long agreed =
          voters.stream()
              .filter(
                  voter ->
                      voter.equals(host.machine.id)
                          || agrees.test(new Witness(voter, host.restartsOf(voter), status.term())))
              .count();
      Promise.DECISIONS_HAVE_GROUNDS.require(
          voters.isEmpty() || agreed > voters.size() / 2,
          "%s %s without standing promises from a majority of %s",
          host,
          deed,
          voters);
    }
  }
}
