package io.fencepost.harness.raft;

import io.fencepost.raft.Envelope;
import io.fencepost.raft.Members;
import io.fencepost.raft.Message;
import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Checked;
import io.fencepost.raft.Message.Voted;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers what each node has promised in one history, whatever becomes of its disk. A broken
 * promise does harm only beside further faults, so this finds it far sooner than the harm would.
 */
final class Pledges {
  /** A vote or an acknowledgement. */
  private record Pledge(long term, Host to) {
    /** Whether its receiver could still count it. */
    boolean binds() {
      ReplicaStatus status = to.replica.status();
      return to.machine.host(to.history.shard) == to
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
    Host to = site.machine(envelope.to()).host(from.history.shard);
    // One that announces its restarts voids its promises, and need not keep them.
    if (to == null
        || to.history != from.history
        || envelope.restarts().counts().containsKey(node)) {
      return;
    }
    Pledge before = highest.get(node);
    if (before != null && before.term > term) {
      Promise.PROMISES_ARE_KEPT.require(
          !before.binds(),
          "%s supports term %d, after %s in term %d",
          from,
          term,
          before.to,
          before.term);
    } else if (!(message instanceof Checked)) {
      highest.put(node, new Pledge(term, to));
    }
    Pledge vote = isVote ? votes.put(node, new Pledge(term, to)) : null;
    if (vote != null && vote.term == term && vote.to.machine != to.machine) {
      Promise.PROMISES_ARE_KEPT.require(
          !vote.binds(), "%s votes for %s and %s in term %d", from, vote.to, to, term);
    }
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
