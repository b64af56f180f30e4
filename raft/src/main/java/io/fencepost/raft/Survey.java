package io.fencepost.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fencepost.raft.Message.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one round of answers, the asker's own among them, shows. It is a function of those answers
 * alone. The rules are named as in lab/models/rules.pml.
 *
 * <p>Whatever the asker promised and forgot, it promised to a replica that had the term and the
 * entry first. So the others' answers bound those promises, unless the others have forgotten too.
 * One assumption is needed: fewer than a majority of the voters are on old disks at once. Any
 * number may have lost theirs, since they know it.
 */
final class Survey {
  /** Up to so many voters, a replica must hear everyone, and no restart is announced. */
  static final int FEW_VOTERS = 3;

  private final Map<NodeId, Answer> answers;
  private final Set<NodeId> expected;
  private final Set<NodeId> named = new TreeSet<>();
  private final Set<NodeId> suspended = new TreeSet<>();
  private final List<Set<NodeId>> voterSets = new ArrayList<>();
  private Configuration settled = Configuration.NONE;
  private Position committed = Position.NONE;
  private Position best = Position.NONE;
  private long term;

  /**
   * @param idleBefore those who were idle in the asker's previous complete round
   * @param expected the voters that the charter names
   */
  Survey(Map<NodeId, Answer> answers, Set<NodeId> idleBefore, Set<NodeId> expected) {
    this.answers = answers;
    this.expected = expected;
    answers.forEach(
        (node, answer) -> {
          term = Math.max(term, answer.term());
          committed = committed.max(answer.committed());
          // Rules review_skips_idle_logs and idle_before_the_round: nobody could elect such a log.
          if (!answer.idle() || !idleBefore.contains(node)) {
            best = best.max(answer.last());
          }
          // Rules settled_ends_asking and only_committed_settles.
          if (answer.settled().index() > settled.index()) {
            settled = answer.settled();
          }
        });
    // Rule tombstone_has_a_mark: what is committed is in the floor, whoever holds it.
    best = best.max(committed);
    if (settled.index() > 0) {
      add(settled.members());
    }
    // Rules answers_name_members and name_uncommitted_members. One that is neither settled nor
    // ahead of a committed entry has been replaced for good.
    for (Answer answer : answers.values()) {
      for (Configuration later : answer.later()) {
        if (later.index() > settled.index() && committed.isBehind(later.position())) {
          add(later.members());
        }
      }
    }
  }

  long term() {
    return term;
  }

  /** The floor, if the survey is sufficient. A log that it leaves out ends no doubt either. */
  Position best() {
    return best;
  }

  Configuration settled() {
    return settled;
  }

  /** Whether that node is sent the log, in some configuration that may be or become the latest. */
  boolean names(NodeId node) {
    return named.contains(node);
  }

  /** Rule delete_only_when_settled. */
  boolean showsRemovalOf(NodeId node) {
    return settled.index() > 0 && !named.contains(node) && !suspended.contains(node);
  }

  Set<NodeId> idle() {
    return ImmutableSortedSet.copyOf(Maps.filterValues(answers, Answer::idle).keySet());
  }

  /**
   * Rules ask_all and ask_learners. If a majority may have gone back together, a suspended replica
   * may know of a later time, so it must be heard too. A disk that names nobody else may be from
   * before the group grew, which only the charter's voters can tell.
   */
  Set<NodeId> toHear() {
    if (named.size() == 1) {
      return Sets.union(named, Sets.union(suspended, expected));
    }
    return isMajorityInDoubt() ? Sets.union(named, suspended) : named;
  }

  Set<NodeId> unheard() {
    return Sets.difference(toHear(), answers.keySet());
  }

  boolean hasManyVoters() {
    return !voterSets.isEmpty() && voterSets.stream().allMatch(set -> set.size() > FEW_VOTERS);
  }

  /**
   * Whether these answers bound all that the asker may have forgotten.
   *
   * @param announced whether they all know of its restart. Then it is enough that every majority
   *     has a sound replica among those who answered.
   */
  boolean isSufficient(boolean announced) {
    if (unheard().isEmpty()) {
      return lostBesideDoubted().isEmpty();
    }
    return announced && hasManyVoters() && !restsOnDisks();
  }

  /** Whether some majority has no sound replica that answered, so that disks must be believed. */
  private boolean restsOnDisks() {
    return hasMajority(this::vouchesForNothing);
  }

  /**
   * Whether a majority may have done something that no answer shows. An override takes a majority
   * of the seats, so a suspended replica and one that has forgotten it may have ended this history.
   */
  boolean needsMarks() {
    return restsOnDisks()
        || voterSets.stream()
            .anyMatch(it -> isMajority(Sets.union(it, suspended), this::vouchesForNothing));
  }

  /**
   * Rule latest_disk_names_witnesses. A reopened log has all that it ever acknowledged, just as one
   * that starts trusted.
   */
  Doubt doubt() {
    return new Doubt(
        best,
        answers.values().stream().map(Answer::witnesses).toList(),
        hasMajority(node -> vouchesForNothing(node) && !isReopened(node)));
  }

  private boolean isReopened(NodeId node) {
    Answer answer = answers.get(node);
    return answer != null && answer.isReopened();
  }

  private boolean vouchesForNothing(NodeId node) {
    return !answers.containsKey(node) || isInDoubt(node);
  }

  /**
   * Rules only_one_is_left_out, all_but_one_kept_their_disks and one_old_disk_among_four. Every
   * majority then has two disks among those who answered, which is enough if only one may be old.
   */
  boolean canSpareLastAnswer() {
    return hasManyVoters()
        && unheard().size() == 1
        && voterSets.stream()
            .flatMap(Set::stream)
            .noneMatch(node -> isInDoubt(node) && isLost(node));
  }

  boolean isMajorityInDoubt() {
    return hasMajority(this::isInDoubt);
  }

  /**
   * Rules lost_majority_waits, lost_beside_doubted_waits, kept_disk_waits_too and kept_disks_go_on:
   * the lost disks in a majority that is in doubt. It may have been all that held an update.
   */
  Set<NodeId> lostBesideDoubted() {
    Set<NodeId> lost = new TreeSet<>();
    for (Set<NodeId> voters : voterSets) {
      if (isMajority(voters, this::isInDoubt)) {
        voters.stream().filter(node -> isInDoubt(node) && isLost(node)).forEach(lost::add);
      }
    }
    return lost;
  }

  /**
   * The lost disks, if all who could stand are behind what is committed. Only a learner may have
   * it.
   */
  Set<NodeId> lostWithEveryElectableCopy() {
    boolean electable =
        answers.values().stream()
            .anyMatch(answer -> !answer.idle() && !answer.last().isBehind(committed));
    return electable
        ? Set.of()
        : ImmutableSortedSet.copyOf(
            Sets.filter(
                named, node -> answers.containsKey(node) && answers.get(node).loss() != null));
  }

  /** Rule told_floor_must_exist: from its start, until some log here reaches its floor. */
  private boolean isInDoubt(NodeId node) {
    Answer answer = answers.get(node);
    return answer != null && isMissing(answer.floor());
  }

  /** Rule recalled_log_must_exist: if it does, the disk is no worse than any after a start. */
  private boolean isLost(NodeId node) {
    ReplicaState.Loss loss = requireNonNull(answers.get(node)).loss();
    return loss != null && isMissing(loss.recalled());
  }

  private boolean isMissing(@Nullable Position log) {
    return log == null || best.isBehind(log);
  }

  private boolean hasMajority(Predicate<NodeId> test) {
    return voterSets.stream().anyMatch(voters -> isMajority(voters, test));
  }

  private static boolean isMajority(Set<NodeId> voters, Predicate<NodeId> test) {
    return voters.stream().filter(test).count() >= Members.majorityOf(voters);
  }

  private void add(Members members) {
    named.addAll(members.named());
    suspended.addAll(members.suspended());
    voterSets.addAll(members.voterSets());
  }
}
