package io.fencepost.raft;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the next configuration on the way to a {@link Goal}. Each step may be the last. */
final class MemberPlan {
  /** With fewer, a suspension would leave an update on one disk. */
  private static final int FEWEST_LEFT = 2;

  private final Members now;
  private final Goal goal;
  private final Set<NodeId> active;

  /** The learners that may stay. */
  private final Set<NodeId> welcome;

  private final Predicate<NodeId> isAlive;
  private final Predicate<NodeId> isReady;

  /**
   * @param now committed, and not joint
   * @param wish null if this leader has been told of none. A move is then left where it is.
   * @param givenUp those who have been silent for too long
   * @param isReady whether that node has its floor and keeps up
   */
  MemberPlan(
      Members now,
      @Nullable Goal wish,
      Set<NodeId> givenUp,
      Predicate<NodeId> isAlive,
      Predicate<NodeId> isReady) {
    this.now = now;
    this.isAlive = isAlive;
    this.isReady = isReady;
    goal =
        withoutASilentVoter(wish == null || isPutOff(wish) ? Goal.of(now.seats()) : wish, givenUp);
    active = goal.active();
    Set<NodeId> wanted = wish == null ? now.learners() : active;
    welcome = Sets.filter(wanted, node -> !givenUp.contains(node) && !isAway(node));
  }

  /** True only if no plan is needed. It is cheap, since a leader asks at every tick. */
  static boolean isAtRest(
      Members now, @Nullable Goal wish, Set<NodeId> givenUp, Predicate<NodeId> isAlive) {
    boolean lacksNobody = now.suspended().isEmpty();
    return now.learners().isEmpty()
        && (lacksNobody ? givenUp.isEmpty() : !Iterables.any(now.suspended(), isAlive::test))
        && (wish == null
            || (wish.voters().equals(lacksNobody ? now.voters() : now.seats())
                && now.suspended().containsAll(wish.suspended())));
  }

  /** A suspended voter that is back does not wait for a replacement that is silent itself. */
  private boolean isPutOff(Goal wish) {
    return Sets.difference(now.suspended(), wish.voters()).stream().anyMatch(isAlive)
        && !Sets.difference(wish.voters(), Sets.union(now.named(), now.suspended())).stream()
            .allMatch(isAlive);
  }

  /**
   * Only one is suspended, so the quorum stays what it was: two of three, or three of five. A
   * second would leave an update on two disks of five, and spare no restart a wait.
   */
  private Goal withoutASilentVoter(Goal wish, Set<NodeId> givenUp) {
    if (!wish.suspended().isEmpty() || wish.voters().size() <= FEWEST_LEFT) {
      return wish;
    }
    return wish.suspending(
        Stream.concat(
                now.suspended().stream().filter(this::isAway),
                now.voters().stream().filter(givenUp::contains))
            .filter(wish.voters()::contains)
            .limit(1)
            .toList());
  }

  private boolean isAway(NodeId node) {
    return now.suspended().contains(node) && !isAlive.test(node);
  }

  /** The same members, if there is nothing to do yet. */
  Members next() {
    return Stream.of(dropLearners(), suspend(), addLearners(), promote(), releaseSuspended())
        .filter(step -> !step.equals(now))
        .findFirst()
        .orElse(now);
  }

  private Members dropLearners() {
    return Members.of(
        now.voters(),
        Set.of(),
        Sets.intersection(now.learners(), welcome),
        Sets.union(now.suspended(), Sets.intersection(now.learners(), goal.suspended())));
  }

  /**
   * A silent voter that is to leave is suspended first, too. Its successor's guard would otherwise
   * wait for it.
   */
  private Members suspend() {
    Set<NodeId> going =
        Sets.filter(
            Sets.difference(now.voters(), active),
            voter -> goal.suspended().contains(voter) || !isAlive.test(voter));
    Set<NodeId> rest = Sets.difference(now.voters(), going);
    if (going.isEmpty()
        || rest.size() < Math.max(FEWEST_LEFT, Members.majorityOf(now.voters()))
        || Members.majorityOf(rest)
            < Math.min(Members.majorityOf(now.voters()), Members.majorityOf(active))
        || !isMostlyReady(rest)) {
      return now;
    }
    return Members.of(rest, now.voters(), now.learners(), Sets.union(now.suspended(), going));
  }

  /** A silent node is not added, since every restart would wait for it. */
  private Members addLearners() {
    Set<NodeId> joining = Sets.filter(Sets.difference(active, now.named()), isAlive::test);
    return Members.of(now.voters(), Set.of(), Sets.union(now.learners(), joining), now.suspended());
  }

  /**
   * Rule learner_first. A voter that answers leaves only once all its successors can vote, and once
   * one voter stays who can be handed the lead.
   */
  private Members promote() {
    Set<NodeId> ready = Sets.filter(now.learners(), isReady::test);
    Set<NodeId> all = Sets.union(now.voters(), ready);
    boolean complete = all.containsAll(active);
    Set<NodeId> voters;
    if (complete && Sets.intersection(now.voters(), active).stream().anyMatch(isReady)) {
      voters = active;
    } else if (complete || all.size() <= active.size()) {
      voters = all;
    } else {
      return now;
    }
    if (voters.equals(now.voters()) || !isMostlyReady(voters)) {
      return now;
    }
    Set<NodeId> resting = Sets.intersection(Sets.difference(now.voters(), voters), goal.voters());
    return Members.of(
        voters,
        now.voters(),
        Sets.difference(now.learners(), voters),
        Sets.difference(Sets.union(now.suspended(), resting), voters));
  }

  /** A suspended replica may delete its data once its replacement votes. */
  private Members releaseSuspended() {
    return now.voters().equals(active)
        ? Members.of(
            now.voters(),
            Set.of(),
            now.learners(),
            Sets.intersection(now.suspended(), goal.suspended()))
        : now;
  }

  private boolean isMostlyReady(Set<NodeId> voters) {
    return voters.stream().filter(isReady).count() >= Members.majorityOf(voters);
  }
}
