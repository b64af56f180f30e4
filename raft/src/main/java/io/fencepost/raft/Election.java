package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.raft.Message.PreVote;
import io.fencepost.raft.Message.PreVoted;
import io.fencepost.raft.Message.VoteRequest;
import io.fencepost.raft.Message.Voted;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A replica's votes, for others and for itself, and the timer that makes it stand. */
final class Election {
  /** How many time-outs a replica that stands aside gives the others first. */
  private static final int ASIDE_TIME_OUTS = 8;

  private final Store store;
  private final Guard guard;
  private final Comeback comeback;
  private final Patience patience;
  private final Timer timer = new Timer();
  private final Timer repeat = new Timer();
  private final Set<NodeId> supporters = new HashSet<>();
  private List<NodeId> succession = List.of();
  private boolean standsAside;

  /** Its leader is gone, and it gives those before it in the succession their chance. */
  private boolean waitsInLine;

  /** It has restarted, and has neither had a leader nor stood since. */
  private boolean isFirstTry;

  Election(Store store, Guard guard, Comeback comeback, Patience patience) {
    this.store = store;
    this.guard = guard;
    this.comeback = comeback;
    this.patience = patience;
    isFirstTry = store.term() > RaftReplica.FOUNDING_TERM;
  }

  void standAside(boolean aside) {
    if (standsAside && !aside) {
      // The next tick starts the usual time-out in place of the long one.
      timer.stop();
    }
    standsAside = aside;
  }

  void lineUp(List<NodeId> next) {
    succession = List.copyOf(next);
  }

  /** Rule pre_vote_for_strangers: its own configuration may be out of date, so it is not asked. */
  void answer(NodeId from, PreVote request, boolean hasLeader) {
    boolean granted = !hasLeader && request.term() == store.term() && mayElect(request.last());
    store.send(from, new PreVoted(store.term(), granted));
    if (waitsInLine && request.last().isBehind(store.last())) {
      waitsInLine = false;
      timer.start(0);
    }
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
    isFirstTry = false;
    supporters.clear();
    supporters.add(store.self);
    askForPreVotes();
    repeat.stop();
    startTimeOut();
  }

  /** A voter that has refused may since have missed the leader too. */
  void repeatPreVote(boolean isPreCandidate, long nowNanos) {
    if (repeat.fires(isPreCandidate && mayStand(), store.settings.retryNanos(), nowNanos)) {
      askForPreVotes();
    }
  }

  private void askForPreVotes() {
    PreVote request = new PreVote(store.term(), store.last());
    for (NodeId voter : otherVoters()) {
      if (!supporters.contains(voter)) {
        store.send(voter, request);
      }
    }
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
  void leaderIsGone(@Nullable NodeId leader) {
    int place = succession.indexOf(store.self);
    long before =
        succession.subList(0, Math.max(0, place)).stream()
            .filter(node -> !node.equals(leader) && store.members().isVoter(node))
            .filter(store.host::isAlive)
            .count();
    waitsInLine = before > 0 && !standsAside;
    long turns = before + (standsAside ? 1 : 0);
    timer.start(turns * timeOutNanos() + randomUpTo(timeOutNanos() / (place < 0 ? 2 : 8)));
  }

  /**
   * Whether it is time to stand. The timer runs only while that could lead anywhere. A candidate
   * has asked nobody until its own vote is synced, and another term would only queue behind that.
   */
  boolean isDue(long nowNanos, boolean hasLeader, boolean isCandidate) {
    isFirstTry &= !hasLeader;
    if (hasLeader || !mayStand() || isCandidate && !supporters.contains(store.self)) {
      timer.stop();
      waitsInLine = false;
    } else if (timer.isStopped() && isFirstTry && !standsAside) {
      startFirstTimeOut();
    } else if (timer.isStopped()) {
      startTimeOut();
    }
    return timer.isDue(nowNanos);
  }

  long nanosLeft(long nowNanos) {
    return Math.min(timer.nanosLeft(nowNanos), repeat.nanosLeft(nowNanos));
  }

  boolean mayStand() {
    return store.members().isVoter(store.self)
        && guard.accepts(store.last())
        && comeback.letsStand();
  }

  private boolean mayElect(Position last) {
    return !last.isBehind(store.last()) && guard.accepts(last) && comeback.letsVoteFor(last);
  }

  private List<NodeId> otherVoters() {
    Members members = store.members();
    return members.named().stream()
        .filter(node -> members.isVoter(node) && !node.equals(store.self))
        .toList();
  }

  /**
   * After a power cut there is no leader to wait for, and a pre-vote disturbs none that there is.
   * So the replicas stand in their order, a round apart.
   */
  private void startFirstTimeOut() {
    int place = succession.indexOf(store.self);
    if (place < 0) {
      startTimeOut();
    } else {
      timer.start(place * timeOutNanos() / 4 + randomUpTo(timeOutNanos() / 8));
    }
  }

  private void startTimeOut() {
    waitsInLine = false;
    timer.start(timeOutNanos() + randomUpTo(timeOutNanos()));
  }

  private long timeOutNanos() {
    return patience.stretch(store.settings.electionNanos() * (standsAside ? ASIDE_TIME_OUTS : 1));
  }

  private long randomUpTo(long nanos) {
    return Math.floorMod(store.host.random(), nanos + 1);
  }
}
