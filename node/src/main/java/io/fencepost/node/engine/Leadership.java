package io.fencepost.node.engine;

import io.fencepost.protocol.Fitness;
import io.fencepost.raft.Acknowledged;
import io.fencepost.raft.Members;
import io.fencepost.raft.Message;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
  private volatile List<NodeId> replicas = List.of();
  private Lineup lineup = new Lineup(List.of(), List.of(), false);
  private boolean isSpare;
  private long gaveWayNanos = System.nanoTime() - LOOK_NANOS;

  /** After a start, the replica that should lead gets the first try, which saves a hand-back. */
  private boolean yields;

  /** That replica, if its log is a little too short for the first election. */
  private @Nullable NodeId heirAtStart;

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

  /**
   * Any thread may call it. A replica that is moving here is left out, so that a new node takes on
   * load while further shards come.
   */
  void noteCatchingUp(long nowNanos) {
    if (replicas.contains(self)) {
      host.node.transfers().putOff(nowNanos);
    }
  }

  /**
   * After a power cut the logs differ, and the replica that should lead may be unable to. One with
   * a longer log then stands at once, and passes the lead on as soon as it has sent the rest.
   * Otherwise the node that lost its power last would lead every shard (journal/restart.md).
   */
  void hear(NodeId from, Message message) {
    if (!yields || lineup.placeOf(from) > 0) {
      return;
    }
    Position own = host.status().last();
    Optional<Position> shorter = logShownBy(message).filter(it -> it.isBehind(own));
    yields = shorter.isEmpty();
    if (shorter.filter(it -> own.index() - it.index() <= MOST_ENTRIES_BEHIND).isPresent()) {
      heirAtStart = from;
    }
  }

  /** A replica whose guard knows of a longer log asks for no vote, and only answers. */
  private static Optional<Position> logShownBy(Message message) {
    if (message instanceof Message.Answer answer) {
      return Optional.of(answer.last());
    }
    return message instanceof Message.PreVote request
        ? Optional.of(request.last())
        : Optional.empty();
  }

  private void passOnFirstReign() {
    if (heirAtStart != null && host.status().leader() != null) {
      if (lineup.placeOf(heirAtStart) == 0) {
        host.replica.transferTo(heirAtStart);
      }
      heirAtStart = null;
    }
  }

  private void standAsideIfDue() {
    host.replica.standAside(yields || leaving || isSpare);
  }

  /** Comes before each tick of the replica, and returns in how long it wants the next. */
  long tick(long nowNanos) {
    yields &= host.status().leader() == null;
    standAsideIfDue();
    passOnFirstReign();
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
    // The listener is asked first, so that it warms up while the replica catches up.
    boolean ready = listener != null && listener.isReadyToLead();
    if (listener == null || host.feed.isLoading() || !host.lag.isKeepingUp()) {
      handBack.interrupt();
      return;
    }
    boolean steady = handBack.keepsUp(nowNanos);
    if (ready
        && steady
        && host.node.health().condition().copes()
        && host.node.transfers().hasRoomToLead(nowNanos)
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
