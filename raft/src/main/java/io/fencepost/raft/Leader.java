package io.fencepost.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Checked;
import io.fencepost.raft.Message.Rejected;
import io.fencepost.raft.Message.Stopping;
import io.fencepost.raft.Message.TakeOver;
import io.fencepost.raft.Message.WantsLead;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that a replica knows and does only while it leads. One lasts for one term.
 *
 * <p>A leader never appends the configuration that removes it, and never sends that one to those
 * whom it removes. It hands the lead to a voter that stays. So no replica that cannot stand is left
 * with a better log than those who need its vote.
 */
final class Leader {
  private final Store store;
  private final Replay replay;
  private final Patience patience;
  private final Absences absences;
  private final Confirmations confirmations;
  private final Map<NodeId, Progress> followers = new TreeMap<>();
  private final Timer commitStall = new Timer();
  private final Timer confirmationStall = new Timer();
  private final Timer handOverLimit = new Timer();
  private final long firstIndex;
  private long unusedAttempt;

  private long syncedIndex;
  private boolean serving;
  private @Nullable Goal goal;
  private @Nullable NodeId successor;

  /** The successor keeps up, so no more is proposed. */
  private boolean closing;

  Leader(Store store, Replay replay, Patience patience, Absences absences) {
    this.store = store;
    this.replay = replay;
    this.patience = patience;
    this.absences = absences;
    confirmations = new Confirmations(store);
    firstIndex = store.last().index() + 1;
    trackMembers();
    append(ByteString.EMPTY, null);
  }

  boolean isServing() {
    return serving;
  }

  boolean isHandingOver() {
    return successor != null;
  }

  boolean sendsTo(NodeId peer) {
    return followers.containsKey(peer);
  }

  Map<NodeId, Acknowledged> acknowledged() {
    return ImmutableMap.copyOf(Maps.transformValues(followers, Progress::acknowledged));
  }

  boolean propose(ByteString command) {
    if (serving && !closing) {
      append(command, null);
      return true;
    }
    return false;
  }

  boolean confirm(Runnable confirmed) {
    if (serving) {
      confirmations.request(confirmed);
    }
    return serving;
  }

  void seek(Goal next) {
    goal = next;
  }

  void handOverTo(NodeId voter) {
    if (successor == null && sendsTo(voter) && store.members().voters().contains(voter)) {
      successor = voter;
      handOverLimit.start(patience.stretch(store.settings.stallNanos()));
    }
  }

  void take(NodeId from, Message reply) {
    Progress progress = followers.get(from);
    if (progress == null) {
      return;
    }
    if (reply instanceof Accepted accepted) {
      progress.take(accepted);
      commit();
    } else if (reply instanceof Rejected rejected) {
      progress.take(rejected);
    } else if (reply instanceof Checked checked) {
      confirmations.take(from, checked);
    } else if (reply instanceof Stopping) {
      absences.hurry();
    } else if (reply instanceof WantsLead && isAtRest()) {
      handOverTo(from);
    }
  }

  /** In mid-move, the one who asks may be the one that leaves. A copy would have to begin anew. */
  private boolean isAtRest() {
    return store.members().learners().isEmpty()
        && !store.members().isJoint()
        && followers.values().stream().noneMatch(Progress::isCopying);
  }

  void nudge(NodeId peer) {
    Progress progress = followers.get(peer);
    if (progress != null) {
      progress.nudge();
    }
  }

  void peerRestarted(NodeId peer) {
    confirmations.forget(peer);
    Progress progress = followers.get(peer);
    if (progress != null) {
      progress.restarted();
    }
  }

  /** Rule leaving_leader_serves_nothing. */
  void replayed() {
    if (!serving && replay.index() >= firstIndex && store.members().voters().contains(store.self)) {
      serving = true;
      store.host.beganLeading(store.term());
    }
  }

  /** The lowest of that figure among the followers that answer. */
  long lowestAlive(ToLongFunction<Progress> figure) {
    long lowest = Long.MAX_VALUE;
    for (Map.Entry<NodeId, Progress> follower : followers.entrySet()) {
      if (store.host.isAlive(follower.getKey())) {
        lowest = Math.min(lowest, figure.applyAsLong(follower.getValue()));
      }
    }
    return lowest;
  }

  /** Returns whether it goes on leading. */
  boolean tick(long nowNanos) {
    confirmations.tick(nowNanos);
    if (confirmations.finish()) {
      confirmationStall.stop();
    }
    changeMembers();

    followers.values().forEach(progress -> progress.tick(nowNanos));
    return store.members().isQuorum(this::isAlive) && !isStalled(nowNanos) && !handOver(nowNanos);
  }

  long nanosLeft(long nowNanos) {
    long nanos = Math.min(commitStall.nanosLeft(nowNanos), confirmationStall.nanosLeft(nowNanos));
    nanos = Math.min(nanos, confirmations.nanosLeft(nowNanos));
    nanos = Math.min(nanos, absences.nanosLeft());
    nanos = Math.min(nanos, handOverLimit.nanosLeft(nowNanos));
    for (Progress progress : followers.values()) {
      nanos = Math.min(nanos, progress.nanosLeft(nowNanos));
    }
    return nanos;
  }

  private void append(ByteString command, @Nullable Members members) {
    long index = store.last().index() + 1;
    store.append(new Entry(new Position(store.term(), index), command, members));
    // Its own copy counts like a follower's: once it is synced.
    store.onceSynced(() -> syncedIndex = index);
    if (members != null) {
      trackMembers();
    }
  }

  /** An earlier term's entry is never committed by counting, since a later log may replace it. */
  void commit() {
    long index = store.members().reachedByQuorum(this::matchIndexOf);
    if (index >= firstIndex && index > store.commitIndex()) {
      store.commitTo(index);
      commitStall.stop();
    }
  }

  private long matchIndexOf(NodeId voter) {
    return voter.equals(store.self)
        ? syncedIndex
        : requireNonNull(followers.get(voter)).matchIndex();
  }

  /** One step at a time, each once the last one and this leader's first entry are committed. */
  private void changeMembers() {
    if (closing || store.commitIndex() < Math.max(firstIndex, store.latest().index())) {
      return;
    }
    Members now = store.members();
    Members next = now;
    if (now.isJoint()) {
      next = Members.of(now.voters(), Set.of(), now.learners(), now.suspended());
    } else if (!MemberPlan.isAtRest(now, goal, absences.givenUp(), this::isAlive)) {
      next = new MemberPlan(now, goal, absences.givenUp(), this::isAlive, this::isReady).next();
    }
    if (!next.voters().contains(store.self)) {
      next.voters().stream().filter(this::isReady).forEach(this::handOverTo);
    } else if (next != now) {
      append(ByteString.EMPTY, next);
    }
  }

  private void trackMembers() {
    Set<NodeId> named = store.members().named();
    followers.values().forEach(old -> unusedAttempt = Math.max(unusedAttempt, old.attempt() + 1));
    followers.keySet().retainAll(named);
    for (NodeId node : named) {
      if (!node.equals(store.self) && !sendsTo(node)) {
        followers.put(node, new Progress(store, node, store.last().index() + 1, unusedAttempt));
      }
    }
  }

  private boolean isStalled(long nowNanos) {
    long limit = patience.stretch(store.settings.stallNanos());
    boolean commits =
        commitStall.fires(store.commitIndex() < store.last().index(), limit, nowNanos);
    boolean checks = confirmationStall.fires(confirmations.isWaiting(), limit, nowNanos);
    if (commits || checks) {
      patience.failed(nowNanos);
      nameHeir();
    }
    return commits || checks;
  }

  /** Its own log is the longest, so it would win the next election, and stall again. */
  private void nameHeir() {
    store.members().voters().stream()
        .filter(voter -> sendsTo(voter) && isAlive(voter))
        .max(Comparator.comparingLong(this::matchIndexOf))
        .ifPresent(heir -> store.send(heir, new TakeOver(store.term())));
  }

  /**
   * Serves until the successor keeps up, and then finishes what it has begun. One that has yet to
   * serve has begun nothing. Returns whether its time is over.
   */
  private boolean handOver(long nowNanos) {
    if (successor == null) {
      return false;
    }
    Progress progress = followers.get(successor);
    if (progress == null || !isAlive(successor) || handOverLimit.isDue(nowNanos)) {
      successor = null;
      handOverLimit.stop();
      return closing;
    }
    closing |= progress.isReady();
    long lastIndex = store.last().index();
    if (closing
        && progress.matchIndex() == lastIndex
        && (!serving || replay.index() == lastIndex)) {
      store.send(successor, new TakeOver(store.term()));
      return true;
    }
    return false;
  }

  private boolean isAlive(NodeId node) {
    return node.equals(store.self) || store.host.isAlive(node);
  }

  private boolean isReady(NodeId node) {
    Progress progress = followers.get(node);
    return node.equals(store.self) || (progress != null && progress.isReady());
  }
}
