package io.fencepost.node.engine;

import io.fencepost.node.log.LogListener;
import io.fencepost.raft.Acknowledged;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Steers the lead of one group to the replica that should have it: the first that the charter
 * names, and the next when that one dies or stops (journal/transport.md).
 */
final class Leadership {
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A follower that lacks no more than this is soon level. */
  private static final int MOST_ENTRIES_BEHIND = 256;

  private final ReplicaHost host;
  private final NodeId self;
  private final HandBack handBack = new HandBack();
  private List<NodeId> succession = List.of();
  private boolean isFirst;

  /** After a start, the replica that should lead gets the first try, which saves a hand-back. */
  private boolean yields;

  private boolean hasAsked;
  private boolean leaving;

  Leadership(ReplicaHost host) {
    this.host = host;
    self = host.node.self();
    heed(Services.ids(host.node.layoutOf(host.group).getReplicasList()));
    yields = succession.indexOf(self) > 0;
  }

  /** Takes the group's replicas in the charter's order. */
  void heed(List<NodeId> replicas) {
    succession = replicas;
    isFirst = replicas.indexOf(self) == 0;
    host.replica.lineUp(replicas);
  }

  /** Comes before each tick of the replica, and returns in how long it wants the next. */
  long tick(long nowNanos) {
    yields &= host.status().leader() == null;
    host.replica.standAside(yields || leaving);
    boolean serves = host.feed.ledTerm() != 0;
    handBack.leads(serves, nowNanos);
    if (serves && hasAsked) {
      hasAsked = false;
      host.node.transfers().end(host.group);
    }
    if (!isFirst || leaving || host.replica.role() != Role.FOLLOWER || !couldTakeOver()) {
      handBack.interrupt();
      return Long.MAX_VALUE;
    }
    askIfDue(nowNanos);
    return LOOK_NANOS;
  }

  /** A leader that cannot reach a peer leaves it behind, and the shard one fault from stopping. */
  private boolean couldTakeOver() {
    ReplicaStatus status = host.replica.status();
    Members members = status.latest().members();
    return status.leader() != null
        && status.sound()
        && members.voters().contains(self)
        && members.learners().isEmpty()
        && members.voters().stream().allMatch(voter -> voter.equals(self) || host.isHeard(voter));
  }

  private void askIfDue(long nowNanos) {
    LogListener listener = host.feed.listener();
    if (listener == null || host.feed.isLoading() || !host.lag.isKeepingUp()) {
      handBack.interrupt();
      return;
    }
    boolean steady = handBack.keepsUp(nowNanos);
    // The listener is asked first, since that begins its warm-up.
    if (listener.isReadyToLead()
        && steady
        && host.node.transfers().tryBegin(host.group, nowNanos)) {
      hasAsked = true;
      handBack.asked();
      host.replica.askForLead();
    }
  }

  /** Stops seeking to lead. Says whether it began to hand the lead over. */
  boolean leave() {
    leaving = true;
    ReplicaStatus status = host.replica.status();
    Map<NodeId, Acknowledged> followers = host.replica.followers();
    long nearIndex = Math.max(1, status.commitIndex() - MOST_ENTRIES_BEHIND);
    Optional<NodeId> heir =
        followers.entrySet().stream()
            .filter(it -> status.latest().members().voters().contains(it.getKey()))
            .filter(it -> host.isAlive(it.getKey()))
            .min(
                Comparator.comparingLong(
                        (Map.Entry<NodeId, Acknowledged> it) ->
                            Math.max(0, nearIndex - it.getValue().index()))
                    .thenComparingInt(it -> placeOf(it.getKey())))
            .map(Map.Entry::getKey);
    heir.ifPresent(host.replica::transferTo);
    return heir.isPresent();
  }

  private int placeOf(NodeId node) {
    return succession.contains(node) ? succession.indexOf(node) : succession.size();
  }
}
