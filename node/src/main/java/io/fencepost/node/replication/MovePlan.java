package io.fencepost.node.replication;

import io.fencepost.protocol.NamedNode;
import io.fencepost.protocol.ReplicaMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next step towards the wanted voters, from nothing but its configuration and
 * fresh answers, so that any leader can take a move up (journal/membership-safety.md, section 1).
 *
 * @param present the leader's configuration, which is committed
 * @param presentAt its index, with the leader's term: a log that is not behind this holds it
 * @param answers those of the other members that have just answered
 * @param gone the members that have been silent for long
 */
record MovePlan(
    String leader,
    long lastIndex,
    Lineup present,
    Mark presentAt,
    List<String> goal,
    Map<String, ReplicaMark> answers,
    Set<String> gone) {

  sealed interface Step {}

  record Change(Lineup next) implements Step {}

  record AwaitLearner(String learner) implements Step {}

  record HandOver(List<String> candidates) implements Step {}

  /** The members are as wanted. */
  record Settle() implements Step {}

  Step next() {
    List<String> joining = without(goal, present.voters());
    List<String> leaving = without(present.voters(), goal);
    if (!joining.containsAll(present.learners())) {
      return new Change(Lineup.of(present.voters()));
    }
    Optional<String> learner = present.learners().stream().findAny();
    Optional<String> dead = leaving.stream().filter(gone::contains).findFirst();
    if (learner.isPresent() && mayVote(learner.get())) {
      boolean grows = present.voters().size() < goal.size();
      return exchange(present.learners(), grows ? List.of() : dead.map(List::of).orElse(leaving));
    }
    List<String> living = without(present.voters(), dead.stream().toList());
    // A learner's guard must hear every voter, so a dead one has to go first. It may only be slow
    // to answer, though, and be all that makes up for another that is down.
    if (dead.isPresent() && without(living, List.of(leader)).stream().allMatch(this::mayVote)) {
      return new Change(new Lineup(living, List.of(), present.learners()));
    }
    if (learner.isPresent()) {
      return new AwaitLearner(learner.get());
    }
    if (!joining.isEmpty()) {
      // Rule learner_first.
      return new Change(new Lineup(present.voters(), List.of(), joining.subList(0, 1)));
    }
    return leaving.isEmpty() ? new Settle() : exchange(List.of(), leaving);
  }

  /**
   * That its log names it is not enough: that may be from an earlier stay, which it is deleting.
   */
  private boolean mayVote(String node) {
    ReplicaMark answer = answers.get(node);
    return answer != null
        && !answer.getLostDisk()
        && !Mark.of(answer).logIsBehind(presentAt)
        && (answer.getKeepingUp() || answer.getLogIndex() >= lastIndex);
  }

  /** One voter leaves at most, and never the leader: it hands over first. */
  private Step exchange(List<String> promoted, List<String> leaving) {
    List<String> removed = without(leaving, List.of(leader)).stream().limit(1).toList();
    List<String> staying = goal.stream().filter(present.voters()::contains).toList();
    if (removed.isEmpty() && !leaving.isEmpty() && !staying.isEmpty()) {
      return new HandOver(staying);
    }
    List<String> voters = new ArrayList<>(without(present.voters(), removed));
    voters.addAll(promoted);
    return new Change(Lineup.of(voters));
  }

  /**
   * The other voters whose snapshots have not reached the leader's configuration, as far as known.
   */
  List<String> unsettled() {
    return without(present.voters(), List.of(leader)).stream()
        .filter(voter -> !isSettled(answers.get(voter)))
        .toList();
  }

  /** Its log holds the last change, and yet it names nobody else, so its snapshot holds it too. */
  private boolean isSettled(@Nullable ReplicaMark answer) {
    return answer != null
        && !Mark.of(answer).logIsBehind(presentAt)
        && answer.getMembersList().stream()
            .map(NamedNode::getAddress)
            .toList()
            .equals(present.voters());
  }

  private static List<String> without(List<String> nodes, List<String> excluded) {
    return nodes.stream().filter(node -> !excluded.contains(node)).toList();
  }
}
