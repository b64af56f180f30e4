package io.fencepost.harness.raft;

import io.fencepost.raft.Envelope;
import io.fencepost.raft.Members;
import io.fencepost.raft.Message;
import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Checked;
import io.fencepost.raft.Message.Voted;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers what each node has promised in one history, whatever becomes of its disk. A broken
 * promise does harm only beside further faults, so this finds it far sooner than the harm would.
 */
final class Pledges {
  /** A vote or an acknowledgement. */
  private record Pledge(long term, long restarts, Host to) {
    /** Whether its receiver could still count it. One who announces a restart voids it. */
    boolean binds(Host giver) {
      ReplicaStatus status = to.replica.status();
      return giver.restartsOf(giver.machine.id) <= restarts
          && to.machine.host(to.history.shard) == to
          && status.term() == term
          && (status.role() == Role.CANDIDATE || status.role() == Role.LEADER)
          && to.history.configuration().members().isVoter(to.machine.id);
    }
  }

  private record Yes(long term, long micros) {}

  private final Site site;
  private final Map<NodeId, Pledge> highest = new HashMap<>();
  private final Map<NodeId, Pledge> votes = new HashMap<>();
  private final Map<NodeId, List<Yes>> checks = new HashMap<>();

  /** The term of each node's latest acknowledgement, and its index. */
  private final Map<NodeId, Position> acknowledged = new HashMap<>();

  /** Those who have acknowledged something, lost their disks, and not yet caught up. */
  private final Set<NodeId> wiped = new HashSet<>();

  Pledges(Site site) {
    this.site = site;
  }

  void sent(Host from, Envelope envelope) {
    Message message = envelope.message();
    boolean isVote = message instanceof Voted voted && voted.granted();
    if (!isVote && !(message instanceof Accepted) && !(message instanceof Checked)) {
      return;
    }
    long term = ((Message.InTerm) message).term();
    NodeId node = envelope.from();
    if (message instanceof Checked) {
      Promise.PROMISES_ARE_KEPT.require(
          from.replica.role() == Role.FOLLOWER,
          "%s confirms a leader while it takes no part",
          from);
      List<Yes> earlier = checks.computeIfAbsent(node, unused -> new ArrayList<>());
      earlier.removeIf(check -> check.term == term);
      earlier.add(new Yes(term, site.timeline.nowMicros()));
    }
    if (message instanceof Accepted ack) {
      acknowledged.merge(node, new Position(term, ack.index()), Position::max);
    }
    Host to = site.machine(envelope.to()).host(from.history.shard);
    if (to == null || to.history != from.history) {
      return;
    }
    Pledge pledge = new Pledge(term, from.restartsOf(node), to);
    Pledge before = highest.get(node);
    if (before != null && before.term > term) {
      Promise.PROMISES_ARE_KEPT.require(
          !before.binds(from),
          "%s supports term %d, after %s in term %d",
          from,
          term,
          before.to,
          before.term);
    } else if (!(message instanceof Checked)) {
      highest.put(node, pledge);
    }
    Pledge vote = isVote ? votes.put(node, pledge) : null;
    if (vote != null && vote.term == term && vote.to.machine != to.machine) {
      Promise.PROMISES_ARE_KEPT.require(
          !vote.binds(from), "%s votes for %s and %s in term %d", from, vote.to, to, term);
    }
  }

  void wiped(NodeId node) {
    if (acknowledged.containsKey(node)) {
      wiped.add(node);
    }
  }

  void opened(Host host) {
    NodeId node = host.machine.id;
    Promise.NOTHING_IS_FORGOTTEN.require(
        !wiped.contains(node) || host.isLost() || host.history.stale.contains(node),
        "%s does not know that it has lost its data",
        host);
  }

  /** Whether or not anyone goes on to ask it, it must be unable to break its word. */
  void takesPart(Host host, ReplicaState state) {
    NodeId node = host.machine.id;
    wiped.remove(node);
    Pledge latest = highest.get(node);
    if (latest != null && latest.binds(host)) {
      Promise.NOTHING_IS_FORGOTTEN.require(
          state.term() >= latest.term,
          "%s is back in term %d, after it supported %s in term %d",
          host,
          state.term(),
          latest.to,
          latest.term);
    }
    Pledge vote = votes.get(node);
    if (vote != null && vote.binds(host) && vote.term == state.term()) {
      Promise.NOTHING_IS_FORGOTTEN.require(
          state.vote() != null, "%s could vote again in term %d", host, vote.term);
    }
  }

  /** An announcement voids only the acknowledgements of what was not yet committed. */
  void isSound(Host host, Position last, long askingSinceIndex) {
    Position ack = acknowledged.getOrDefault(host.machine.id, Position.NONE);
    long index =
        host.restartsOf(host.machine.id) > 0
            ? Math.min(ack.index(), askingSinceIndex)
            : ack.index();
    Position owed = host.history.committedWithin(ack.term(), index);
    Promise.NOTHING_IS_FORGOTTEN.require(
        !last.isBehind(owed), "%s counts as sound without %s, which it acknowledged", host, owed);
  }

  void confirmed(Host leader, long term, long sinceMicros) {
    Members members = leader.replica.status().latest().members();
    for (Set<NodeId> voters : List.of(members.voters(), members.outgoing())) {
      long agreed =
          voters.stream()
              .filter(
                  voter -> voter.equals(leader.machine.id) || hasChecked(voter, term, sinceMicros))
              .count();
      Promise.CONFIRMED_IS_LATEST.require(
          voters.isEmpty() || agreed > voters.size() / 2,
          "%s is confirmed without a majority of %s",
          leader,
          voters);
    }
  }

  private boolean hasChecked(NodeId voter, long term, long sinceMicros) {
    return checks.getOrDefault(voter, List.of()).stream()
        .anyMatch(check -> check.term == term && check.micros >= sinceMicros);
  }
}
