package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ReshapeResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out a leader's {@link MovePlan}, one change of configuration at a time. It decides under
 * JRaft's lock, so its leadership and configuration hold still.
 */
final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);
  private static final Duration GONE = Duration.ofSeconds(5);
  private static final Duration PROMOTION_WAIT = Duration.ofSeconds(1);

  /** Enough for a node to warm up, and ask. */
  private static final Duration TAKE_OVER_WAIT = Duration.ofSeconds(15);

  private record Underway(Lineup from, Lineup to, long beganNanos) {}

  private final Group group;
  private final GuardedNode node;
  private final Leadership leadership;
  private final Quorums quorums;
  private final Followers followers;
  private final ReplicaStorage storage;
  private final Executor steps;
  private final Calls calls;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();
  private long silenceTerm;
  private volatile List<String> latestGoal = List.of();
  private volatile long goalSetNanos;
  private volatile @Nullable Underway underway;

  Mover(
      Group group,
      GuardedNode node,
      Leadership leadership,
      Quorums quorums,
      Followers followers,
      ReplicaStorage storage,
      Executor steps) {
    this.group = group;
    this.node = node;
    this.leadership = leadership;
    this.quorums = quorums;
    this.followers = followers;
    this.storage = storage;
    this.steps = steps;
    this.calls = new Calls(group, node);
  }

  CompletableFuture<ReshapeResponse> moveTowards(List<String> names) {
    List<String> goal =
        names.stream().distinct().map(group.roster()::addressOf).flatMap(Optional::stream).toList();
    if (goal.isEmpty() || goal.size() < names.size()) {
      return CompletableFuture.completedFuture(
          waiting("a charter in which %s are distinct members", names));
    }
    if (leadership.term() == 0) {
      return CompletableFuture.completedFuture(waiting("a leader"));
    }
    if (!goal.equals(latestGoal)) {
      goalSetNanos = System.nanoTime();
      latestGoal = goal;
    }
    goal.stream()
        .filter(voter -> !voter.equals(group.self()))
        .forEach(voter -> node.client().connect(Group.peer(voter).getEndpoint()));
    List<String> others =
        storage.configurations().latest().named().stream()
            .filter(member -> !member.equals(group.self()))
            .toList();
    return calls.askAll(others).thenApplyAsync(answers -> step(goal, others, answers), steps);
  }

  private ReshapeResponse step(
      List<String> goal, List<String> asked, Map<String, ReplicaMark> answers) {
    AtomicReference<ReshapeResponse> outcome = new AtomicReference<>(waiting("a leader"));
    node.whileLeading(
        () -> {
          if (leadership.term() != storage.term()) {
            return;
          }
          Lineup present = Lineup.of(node.getCurrentConf());
          Set<String> gone = goneAmong(asked, answers);
          outcome.set(
              isCalm(present) && goal.equals(latestGoal)
                  ? take(plan(present, goal, answers, gone))
                  : waiting("a change of members to be committed"));
        });
    return requireNonNull(outcome.get());
  }

  private MovePlan plan(
      Lineup present, List<String> goal, Map<String, ReplicaMark> answers, Set<String> gone) {
    Mark presentAt = new Mark(0, storage.term(), storage.configurations().latestIndex());
    return new MovePlan(
        group.self(), node.getLastLogIndex(), present, presentAt, goal, answers, gone);
  }

  /** A leader that was elected in mid-change finishes it unasked. */
  private boolean isCalm(Lineup present) {
    return underway == null
        && present.equals(storage.configurations().latest())
        && storage.configurations().latestIndex() <= node.getLastAppliedLogIndex();
  }

  private Set<String> goneAmong(List<String> asked, Map<String, ReplicaMark> answers) {
    long nowNanos = System.nanoTime();
    if (silenceTerm != storage.term()) {
      silenceTerm = storage.term();
      silentSinceNanos.clear();
    }
    asked.forEach(member -> silentSinceNanos.putIfAbsent(member, nowNanos));
    silentSinceNanos
        .keySet()
        .removeIf(member -> answers.containsKey(member) || !asked.contains(member));
    return Set.copyOf(
        Maps.filterValues(silentSinceNanos, since -> nowNanos - since >= GONE.toNanos()).keySet());
  }

  private ReshapeResponse take(MovePlan plan) {
    MovePlan.Step step = plan.next();
    if (step instanceof MovePlan.Change change) {
      if (wouldForestallTakeOver(plan, change.next())) {
        return waiting("the replica that should lead to take over");
      }
      List<String> unreached = unreachedNewcomers(plan.present(), change.next());
      return unreached.isEmpty()
          ? change(plan.present(), change.next())
          : waiting("%s to answer", group.namesAt(unreached));
    }
    if (step instanceof MovePlan.HandOver handOver) {
      followers.handToFirstOf(handOver.candidates());
      return waiting("one of %s to take over as leader", group.namesAt(handOver.candidates()));
    }
    if (step instanceof MovePlan.AwaitLearner await) {
      List<String> silent =
          plan.present().named().stream().filter(silentSinceNanos::containsKey).toList();
      return silent.isEmpty()
          ? waiting("%s to catch up", group.nameAt(await.learner()))
          : waiting("%s to answer", group.namesAt(silent));
    }
    List<String> unsettled =
        storage.configurations().changeUpTo(Long.MAX_VALUE)
            ? List.of(group.self())
            : plan.unsettled();
    return unsettled.isEmpty()
        ? ReshapeResponse.newBuilder().setDone(true).build()
        : waiting("%s to take a snapshot with the new members", group.namesAt(unsettled))
            .toBuilder()
            .setVotersInPlace(true)
            .build();
  }

  /**
   * Nobody takes over while there is a learner. This node would go on leading for the whole copy,
   * and send it besides the one that placement counts on.
   */
  private boolean wouldForestallTakeOver(MovePlan plan, Lineup next) {
    return !plan.present().learners().containsAll(next.learners())
        && group.wishedVoters().stream()
            .limit(1)
            .map(plan.answers()::get)
            .anyMatch(heir -> heir != null && heir.getKeepingUp())
        && System.nanoTime() - goalSetNanos < TAKE_OVER_WAIT.toNanos();
  }

  /** Every restart waits for a learner, so a node that is down is not made one. */
  private List<String> unreachedNewcomers(Lineup from, Lineup to) {
    return to.learners().stream()
        .filter(learner -> !from.learners().contains(learner))
        .filter(learner -> !node.client().checkConnection(Group.peer(learner).getEndpoint()))
        .toList();
  }

  private ReshapeResponse change(Lineup from, Lineup to) {
    long term = storage.term();
    Underway change = new Underway(from, to, System.nanoTime());
    underway = change;
    LOG.info(
        "Shard {} changes to voters {} and learners {}",
        group.shard(),
        group.namesAt(to.voters()),
        group.namesAt(to.learners()));
    quorums.beginChange(term, from.voters(), to.voters());
    Closure done = status -> ended(term, change, status);
    if (promotedBy(change).isEmpty()) {
      node.changePeers(to.toConfiguration(), done);
    } else {
      // JRaft would keep the learner's stream, whose acknowledgements it never counts.
      promotedBy(change).forEach(followers::stopSending);
      EngineFields.promoteLearner(node, to.toConfiguration(), done);
    }
    return waiting("a change of members to be committed");
  }

  /** After any other failure it has stepped down, and the next term counts its sets afresh. */
  private void ended(long term, Underway change, Status status) {
    if (status.isOk()) {
      quorums.endChange(term, change.to().voters());
    } else if (status.getRaftError() == RaftError.ECATCHUP
        || status.getRaftError() == RaftError.EBUSY) {
      quorums.endChange(term, change.from().voters());
    }
    underway = null;
  }

  /**
   * JRaft waits for a word from the learner before it writes the change, and in a quiet group can
   * miss the only one. Ending the stream ends that wait, and the next step tries again.
   */
  void tick(long nowNanos) {
    Underway change = underway;
    if (change != null && nowNanos - change.beganNanos() > PROMOTION_WAIT.toNanos()) {
      node.whileLeading(
          () -> {
            if (change.equals(underway) && Lineup.of(node.getCurrentConf()).equals(change.from())) {
              promotedBy(change).forEach(followers::stopSending);
            }
          });
    }
  }

  private static List<PeerId> promotedBy(Underway change) {
    return change.from().learners().stream().filter(change.to()::votes).map(Group::peer).toList();
  }

  Optional<List<Member>> votersForSplit() {
    Lineup latest = storage.configurations().latest();
    List<Member> voters =
        latest.voters().stream().map(group.roster()::memberAt).flatMap(Optional::stream).toList();
    if (leadership.term() == 0
        || underway != null
        || !latest.equals(Lineup.of(latest.voters()))
        || voters.size() < latest.voters().size()) {
      return Optional.empty();
    }
    return Optional.of(voters);
  }

  @FormatMethod
  private static ReshapeResponse waiting(String what, Object... details) {
    return ReshapeResponse.newBuilder().setWaiting(String.format(what, details)).build();
  }
}
