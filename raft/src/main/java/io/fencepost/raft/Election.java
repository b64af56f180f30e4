package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.raft.Message.PreVote;
import io.fencepost.raft.Message.PreVoted;
import io.fencepost.raft.Message.VoteRequest;
import io.fencepost.raft.Message.Voted;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A replica's votes, for others and for itself, and the timer that makes it stand. */
final class Election {
  /** How many time-outs a replica that stands aside gives the others first. */
  private static final int ASIDE_TIME_OUTS = 8;

  private final Store store;
  private final Guard guard;
  private final Patience patience;
  private final Timer timer = new Timer();
  private final Set<NodeId> supporters = new HashSet<>();
  private boolean standsAside;

  Election(Store store, Guard guard, Patience patience) {
    this.store = store;
    this.guard = guard;
    this.patience = patience;
  }

  void standAside(boolean aside) {
    standsAside = aside;
  }

  /** Rule pre_vote_for_strangers: its own configuration may be out of date, so it is not asked. */
  void answer(NodeId from, PreVote request, boolean hasLeader) {
    boolean granted = !hasLeader && request.term() == store.term() && mayElect(request.last());
    store.send(from, new PreVoted(store.term(), granted));
  }

  void answer(NodeId from, VoteRequest request) {
    NodeId vote = store.state().vote();
    boolean granted = (vote == null || vote.equals(from)) && mayElect(request.last());
    if (granted && vote == null) {
      store.save(store.state().withVote(store.term(), from));
      startTimeOut();
    }
    store.sendOnceSynced(from, new Voted(store.term(), granted));
  }

  void beginPreVote() {
    supporters.clear();
    supporters.add(store.self);
    PreVote request = new PreVote(store.term(), store.last());
    otherVoters().forEach(voter -> store.send(voter, request));
    startTimeOut();
  }

  /**
   * The requests wait for the sync. Whoever votes and forgets it will ask this replica for its
   * term, even after a crash of both.
   */
  void beginVote() {
    checkState(mayStand(), "%s may not stand", store.self);
    long term = store.term() + 1;
    store.save(store.state().withVote(term, store.self));
    supporters.clear();
    VoteRequest request = new VoteRequest(term, store.last());
    store.onceSynced(
        () -> {
          if (store.term() == term) {
            supporters.add(store.self);
          }
        });
    otherVoters().forEach(voter -> store.sendOnceSynced(voter, request));
    startTimeOut();
  }

  void count(NodeId supporter) {
    supporters.add(supporter);
  }

  void forget(NodeId supporter) {
    supporters.remove(supporter);
  }

  boolean isWon() {
    return mayStand()
        && supporters.contains(store.self)
        && store.members().isQuorum(supporters::contains);
  }

  /** The wait for a silent leader is already over, so only a short and random one is added. */
  void leaderIsGone() {
    timer.start(randomUpTo(timeOutNanos() / 2) + (standsAside ? timeOutNanos() : 0));
  }

  /** Whether it is time to stand. The timer runs only while that could lead anywhere. */
  boolean isDue(long nowNanos, boolean hasLeader) {
    if (hasLeader || !mayStand()) {
      timer.stop();
    } else if (timer.isStopped()) {
      startTimeOut();
    }
    return timer.isDue(nowNanos);
  }

  long nanosLeft(long nowNanos) {
    return timer.nanosLeft(nowNanos);
  }

  boolean mayStand() {
    return store.members().isVoter(store.self) && guard.accepts(store.last());
  }

  private boolean mayElect(Position last) {
    return !last.isBehind(store.last()) && guard.accepts(last);
  }

  private List<NodeId> otherVoters() {
    Members members = store.members();
    return members.named().stream()
        .filter(node -> members.isVoter(node) && !node.equals(store.self))
        .toList();
  }

  private void startTimeOut() {
    timer.start(timeOutNanos() + randomUpTo(timeOutNanos()));
  }

  private long timeOutNanos() {
    return patience.stretch(store.settings.electionNanos()) * (standsAside ? ASIDE_TIME_OUTS : 1);
  }

  private long randomUpTo(long nanos) {
    return Math.floorMod(store.host.random(), nanos + 1);
  }
}
