package io.fencepost.node.engine;

import io.fencepost.protocol.Fitness;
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
 * Steers the lead of one group to the replica that should have it: the first in its {@link Lineup},
 * and the next when that one dies or stops (journal/transport.md, journal/fitness.md).
 */
final class Leadership {
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A follower that lacks no more than this is soon level. */
  private static final int MOST_ENTRIES_BEHIND = 256;

  private final ReplicaHost host;
  private final NodeId self;
  private final HandBack handBack = new HandBack();
  private final HandOver handOver = new HandOver();
  private List<NodeId> replicas = List.of();
  private Lineup lineup = new Lineup(List.of(), List.of(), false);
  private boolean isSpare;
  private long gaveWayNanos = System.nanoTime() - LOOK_NANOS;

  /** After a start, the replica that should lead gets the first try, which saves a hand-back. */
  private boolean yields;

  private boolean leaving;

  Leadership(ReplicaHost host) {
    this.host = host;
    self = host.node.self();
    heed(Services.ids(host.node.layoutOf(host.group).getReplicasList()));
    yields = lineup.succession().indexOf(self) > 0;
  }

  /** Takes the group's replicas in the charter's order. */
  void heed(List<NodeId> listed) {
    replicas = listed;
    review();
  }

  /** Call it when a node's fitness, or whether it is alive, may have changed. */
  void review() {
    lineup = Lineup.of(replicas, self, host.node.transport()::fitnessOf, host::isAlive);
    isSpare = lineup.fitterAreMajority(any -> true);
    if (host.node.transport().fitnessOf(self) == Fitness.FIT) {
      handOver.forgive();
    }
    host.replica.lineUp(lineup.succession());
    standAsideIfDue();
  }

  private void standAsideIfDue() {
    host.replica.standAside(yields || leaving || isSpare);
  }

  /** Comes before each tick of the replica, and returns in how long it wants the next. */
  long tick(long nowNanos) {
    yields &= host.status().leader() == null;
    standAsideIfDue();
    handBack.leads(host.feed.ledTerm() != 0, nowNanos);
    if (host.replica.role() == Role.LEADER && !lineup.fitter().isEmpty()) {
      if (nowNanos - gaveWayNanos >= LOOK_NANOS) {
        gaveWayNanos = nowNanos;
        giveWay(nowNanos);
      }
      return LOOK_NANOS;
    }
    if (handOver.end()) {
      host.node.transfers().end(host.group);
    }
    if (!lineup.asksForLead()
        || leaving
        || host.replica.role() != Role.FOLLOWER
        || !couldTakeOver()) {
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
        && host.node.health().condition().copes()
        && host.node.transfers().tryBegin(host.group, nowNanos)) {
      handBack.asked();
      host.replica.askForLead();
    }
  }

  /** Stops seeking to lead. Says whether it began to hand the lead over. */
  boolean leave() {
    leaving = true;
    Optional<NodeId> heir = nearestVoter();
    heir.ifPresent(host.replica::transferTo);
    return heir.isPresent();
  }

  /** A slow node gives up all its shards at once, and any other a few at a time. */
  private void giveWay(long nowNanos) {
    Optional<NodeId> heir = lineup.fitter().stream().filter(this::keepsUp).findFirst();
    if (heir.isEmpty()) {
      return;
    }
    boolean slow = host.node.transport().fitnessOf(self) == Fitness.SLOW;
    if (handOver.mayOffer(nowNanos)) {
      if (slow || host.node.transfers().tryBegin(host.group, nowNanos)) {
        handOver.offered(nowNanos);
        host.replica.transferTo(heir.get());
      }
    } else if (slow && handOver.isOverdue(nowNanos) && lineup.fitterAreMajority(this::keepsUp)) {
      host.replica.abdicate(heir.get());
    }
  }

  /** By its own word. Its acknowledgements may be late through this node's fault. */
  private boolean keepsUp(NodeId voter) {
    return host.status().latest().members().voters().contains(voter)
        && host.node
            .health()
            .of(voter.name())
            .filter(health -> health.getBehindList().contains(host.group))
            .isEmpty();
  }

  private Optional<NodeId> nearestVoter() {
    ReplicaStatus status = host.replica.status();
    long nearIndex = Math.max(1, status.commitIndex() - MOST_ENTRIES_BEHIND);
    return host.replica.followers().entrySet().stream()
        .filter(it -> status.latest().members().voters().contains(it.getKey()))
        .filter(it -> host.isAlive(it.getKey()))
        .min(
            Comparator.comparingLong(
                    (Map.Entry<NodeId, Acknowledged> it) ->
                        Math.max(0, nearIndex - it.getValue().index()))
                .thenComparingInt(it -> lineup.placeOf(it.getKey())))
        .map(Map.Entry::getKey);
  }
}
