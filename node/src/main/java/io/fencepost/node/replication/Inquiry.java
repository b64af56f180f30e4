package io.fencepost.node.replication;

import io.fencepost.protocol.ReplicaCall.Purpose;
import io.fencepost.protocol.ReplicaMark;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's questions to other nodes: for its floor, and later, whenever it has no leader,
 * whether that floor still exists and whether it has been removed. One thread drives it.
 */
final class Inquiry {
  private static final Logger LOG = LoggerFactory.getLogger(Inquiry.class);
  private static final Duration REMINDER = Duration.ofSeconds(10);
  private static final Duration REVIEW_EVERY = Duration.ofSeconds(3);

  /** Whoever has not answered by then is silent. Those who have are asked again as often. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** Answers that go to one guard. None was asked for before the round began. */
  private record Round(RestartGuard guard, long beganNanos, Runnable afterAnswer) {
    boolean isOlderThan(Duration age, long nowNanos) {
      return nowNanos - beganNanos >= age.toNanos();
    }
  }

  private final Group group;
  private final GuardedNode node;
  private final RestartGuard guard;
  private final Answers answers;
  private final Calls calls;
  private final Round first;
  private @Nullable Round review;
  private volatile List<String> silentInReview = List.of();
  private volatile List<String> lostInReview = List.of();
  private long askedAllNanos = System.nanoTime();
  private long remindedNanos = System.nanoTime();
  private long reviewedNanos = System.nanoTime();

  Inquiry(Group group, GuardedNode node, RestartGuard guard, Answers answers) {
    this.group = group;
    this.node = node;
    this.guard = guard;
    this.answers = answers;
    this.calls = new Calls(group, node);
    this.first = new Round(guard, System.nanoTime(), () -> {});
  }

  void seekFloor(long nowNanos) {
    if (guard.named().equals(Set.of(group.self()))) {
      guard.hear(group.self(), answers.fromDisk()); // No other answer would make it think again.
    }
    ask(first, nowNanos);
    if (nowNanos - remindedNanos > REMINDER.toNanos()) {
      remindedNanos = nowNanos;
      sayWhyItWaits();
    }
  }

  /** It has a leader. */
  void rest() {
    review = null;
    silentInReview = List.of();
    lostInReview = List.of();
  }

  /**
   * The floor may be an entry that was never committed, on a disk that has been lost since or on a
   * node that cannot stand. Nobody could then ever be elected. So it asks everyone again.
   */
  void review(long nowNanos) {
    if (nowNanos - reviewedNanos >= REVIEW_EVERY.toNanos()) {
      reviewedNanos = nowNanos;
      ReplicaMark own = answers.fromDisk();
      RestartGuard fresh = guard.forReview();
      review = new Round(fresh, nowNanos, () -> conclude(fresh, Mark.of(own)));
      fresh.hear(group.self(), own);
    }
    if (review != null && review.guard().isWaiting()) {
      ask(review, nowNanos);
    }
    if (review != null && review.isOlderThan(PATIENCE, nowNanos)) {
      boolean belowFloor = !guard.acceptsLogOf(Mark.of(answers.fromDisk()));
      lostInReview = belowFloor ? group.namesAt(review.guard().lostDisks()) : List.of();
      boolean stuck = belowFloor && lostInReview.isEmpty();
      silentInReview = stuck ? group.namesAt(review.guard().waitingFor()) : List.of();
    }
  }

  /**
   * By name, those without whom it can neither reach its floor nor lower it. Any thread may ask.
   */
  List<String> silentInReview() {
    return silentInReview;
  }

  /** By name, the lost disks that keep it from lowering its floor. Any thread may ask. */
  List<String> lostInReview() {
    return lostInReview;
  }

  private void conclude(RestartGuard fresh, Mark own) {
    if (fresh.isWaiting()) {
      return;
    }
    guard.reviewed(fresh);
    node.heardOfBestLog(fresh.floor());
    if (!guard.acceptsLogOf(own) && guard.lowerTo(fresh.floor())) {
      LOG.warn(
          "Shard {}: no voter has the end of the best log any more. The shard goes on from entry"
              + " {}. Nothing acknowledged is lost, unless two disks were.",
          group.shard(),
          fresh.floor().logIndex());
    }
  }

  /**
   * Those who have answered are asked again, and so is the rest of the cluster, because any node's
   * snapshot may release the round from a silent one. An extra answer can do no harm.
   */
  private void ask(Round round, long nowNanos) {
    Set<String> named = round.guard().named();
    Set<String> recipients = new TreeSet<>(round.guard().waitingFor());
    if (!named.contains(group.self())) {
      recipients.addAll(group.wishedVoters());
    }
    if (round.isOlderThan(PATIENCE, nowNanos) && nowNanos - askedAllNanos >= PATIENCE.toNanos()) {
      askedAllNanos = nowNanos;
      recipients.addAll(named);
      recipients.addAll(group.roster().addresses());
    }
    recipients.remove(group.self());
    for (String other : recipients) {
      calls.send(
          other,
          Purpose.LEARN_MARK,
          named.contains(other),
          answer -> {
            round.guard().hear(other, answer);
            round.afterAnswer().run();
          });
    }
  }

  /** It lets a round run for a while first, since a later answer may name the node again. */
  Optional<Removal> removal(long nowNanos) {
    Round round = guard.isWaiting() ? first : review;
    if (round == null || !round.isOlderThan(PATIENCE.multipliedBy(2), nowNanos)) {
      return Optional.empty();
    }
    Set<String> named = round.guard().named();
    if (named.isEmpty() || named.contains(group.self())) {
      return Optional.empty();
    }
    boolean blank = guard.isWaiting() && answers.isBlank();
    if (blank && group.shouldHaveReplica()) {
      return Optional.empty(); // The leader has yet to add it.
    }
    Optional<ReplicaMark> proof = round.guard().proofOfRemoval();
    return proof.isPresent() || (blank && guard.waitingFor().isEmpty())
        ? Optional.of(new Removal(proof))
        : Optional.empty();
  }

  /**
   * By name. While no answer names anyone, the charter has to say who might. Any thread may ask.
   */
  List<String> waitingFor() {
    return group.namesAt(
        guard.named().isEmpty()
            ? group.wishedVoters().stream().filter(node -> !node.equals(group.self())).toList()
            : guard.waitingFor());
  }

  private void sayWhyItWaits() {
    List<String> lostDisks = group.namesAt(guard.lostDisks());
    if (!lostDisks.isEmpty()) {
      LOG.warn(
          "Shard {} waits, because the disks of {} are lost, and the rest may not have all that was acknowledged. `fencepost status` says what to do.",
          group.shard(),
          lostDisks);
    } else if (guard.awaitsDatabases()) {
      LOG.warn(
          "Shard {} waits, because most of its disks may be old, and the databases have not shown that they are not. `fencepost status` says what to do.",
          group.shard());
    } else if (waitingFor().isEmpty()) {
      LOG.info("Shard {} waits for its leader to add this node.", group.shard());
    } else {
      LOG.warn(
          "Shard {} waits for {}. It takes no part until all its replicas have answered, and one of them has its data.",
          group.shard(),
          waitingFor());
    }
  }
}
