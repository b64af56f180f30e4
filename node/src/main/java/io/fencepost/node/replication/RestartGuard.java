package io.fencepost.node.replication;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fencepost.core.Shard;
import io.fencepost.protocol.ReplicaMark;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Distrusts the disk after every start, since an old disk looks like a good one, unless the {@link
 * ReplicaNote} vouches for it.
 *
 * <p>Whatever this replica promised and forgot, a vote or an acknowledgement, it promised to
 * another replica, which had the term and the entry first. So the marks of <em>all</em> the others
 * bound those promises. That bound is the floor. Until it is known the replica takes no part, and
 * from then on it helps nobody who is below it.
 *
 * <p>Who the others are is learned from the answers too, since the disk may name old members or
 * none (journal/membership-safety.md, section 3).
 *
 * <p>That fails if the others have forgotten too. So a replica that has lost its disk takes no
 * floor while two voters, itself included, say the same of theirs. And no replica takes one while a
 * lost disk stands beside one that may be old ({@link Doubts}). Any thread may call.
 */
final class RestartGuard {
  private static final long LEAST_SKIPPED_TERMS = Shard.FORGOTTEN_TERMS;
  private static final long RANDOM_TERMS = 300_000;

  /** All that a guard must remember once it has a floor. */
  record Standing(Mark floor, long firstFloorIndex, long firstUnusedTerm) {}

  private final String self;
  private final Consumer<Mark> beforeFloor;
  private final Survey survey = new Survey();
  private final Doubts doubts = new Doubts();
  private final Set<String> answered = new TreeSet<>();
  private final Map<String, Mark> latestMarks = new TreeMap<>();
  private final Set<String> lostDisks = new TreeSet<>();
  private final Set<String> idle = new TreeSet<>();
  private Set<String> wished = Set.of();
  private Set<String> idleBefore = Set.of();
  private Set<String> idleInLastRound = Set.of();
  private Predicate<Mark> databasesAllow = best -> true;
  private Consumer<Standing> note = standing -> {};
  private List<String> lostBesideDoubted = List.of();
  private @Nullable Mark markBeforeLoss;
  private long firstFloorIndex = Long.MAX_VALUE;
  private long firstUnusedTerm;
  private Mark heard = Mark.ORIGIN;
  private long overrideTerm;
  private boolean awaitsDatabases;
  private boolean founding;
  private boolean closed;
  private boolean shardExists;
  private volatile @Nullable Mark floor;

  /**
   * @param beforeFloor runs once, before the replica can promise anything
   */
  RestartGuard(String self, Consumer<Mark> beforeFloor) {
    this.self = self;
    this.beforeFloor = beforeFloor;
  }

  /** The voters that the charter has. They must be heard if the answers name nobody else. */
  synchronized void askIfAlone(List<String> voters) {
    wished = new TreeSet<>(voters);
  }

  /** While a majority is in doubt, the best log must pass that test too. */
  synchronized void consult(Predicate<Mark> databasesAllow) {
    this.databasesAllow = databasesAllow;
  }

  /** It hears of each floor before the replica goes by that. */
  synchronized void noteIn(Consumer<Standing> note) {
    this.note = note;
  }

  /** This start founds the cluster, so there is no earlier one whose disk could have come back. */
  synchronized void founding() {
    founding = true;
  }

  /** Adds to an answer of this replica whether it may have forgotten more than it knows of. */
  synchronized ReplicaMark.Builder describeIn(ReplicaMark.Builder answer) {
    if (floor != null) {
      return answer.setFloor(floor.toMessage(Disk.KEPT));
    }
    if (markBeforeLoss != null) {
      answer.setRecalled(markBeforeLoss.toMessage(Disk.KEPT));
    }
    return answer.setRestarted(!founding);
  }

  /** Takes any node's answer, made after this start. The replica's own must come first. */
  synchronized void hear(String node, ReplicaMark answer) {
    if (floor != null || closed) {
      return;
    }
    answered.add(node);
    survey.add(answer);
    doubts.add(node, answer, markThatCounts(node, answer));
    heard = heard.merge(markThatCounts(node, answer));
    heard = heard.merge(new Mark(doubts.highestTerm(), 0, 0));
    latestMarks.put(node, markThatCounts(node, answer));
    shardExists |= answer.getFounder() || answer.getLogIndex() > 0;
    note(lostDisks, node, answer.getLostDisk());
    note(idle, node, answer.getIdle());
    if (!survey.named().contains(self) || !unheard().isEmpty()) {
      return;
    }
    lostBesideDoubted = doubts.lostBesideAnother(survey.voters());
    if (shardExists && !tooManyDisksAreLost() && lostBesideDoubted.isEmpty() && passesDatabases()) {
      firstFloorIndex = heard.logIndex();
      idleInLastRound = Set.copyOf(idle);
      take(heard);
    } else {
      // An unmounted disk may yet come back, and a replica that has its floor may catch up.
      answered.retainAll(Set.of(self));
    }
  }

  private boolean passesDatabases() {
    awaitsDatabases = doubts.coverMajorityOf(survey.voters()) && !databasesAllow.test(heard);
    return !awaitsDatabases;
  }

  synchronized boolean awaitsDatabases() {
    return floor == null && awaitsDatabases;
  }

  /** Rules review_skips_idle_logs and idle_before_the_round. */
  private Mark markThatCounts(String node, ReplicaMark answer) {
    return answer.getIdle() && idleBefore.contains(node)
        ? new Mark(answer.getTerm(), 0, 0)
        : Mark.of(answer);
  }

  private static void note(Set<String> nodes, String node, boolean belongs) {
    if (belongs) {
      nodes.add(node);
    } else {
      nodes.remove(node);
    }
  }

  /** An answer that comes after the replica has stopped must not clear the tombstone it leaves. */
  synchronized void close() {
    closed = true;
  }

  private void take(Mark first) {
    beforeFloor.accept(first);
    setFloor(first);
  }

  private void setFloor(Mark next) {
    note.accept(new Standing(next, firstFloorIndex, firstUnusedTerm));
    floor = next;
  }

  /** The disk has forgotten nothing, so the replica goes on as after a pause. */
  synchronized void resume(Standing before, Mark disk) {
    firstFloorIndex = Math.max(before.firstFloorIndex(), disk.logIndex());
    firstUnusedTerm = before.firstUnusedTerm();
    take(before.floor());
  }

  /** Rule first_founding_needs_no_guard: a replica made just now has promised nothing. */
  synchronized void waive() {
    firstFloorIndex = 0;
    take(Mark.ORIGIN);
  }

  /**
   * Rule guard_when_founding_again: whether an earlier start can have replayed that entry. After an
   * override a silent node's log may be longer than any that was heard, so the term must tell too.
   *
   * @param term the entry's, or 0 if that is not known
   */
  synchronized boolean mayHaveReplayedBefore(long index, long term) {
    return index <= firstFloorIndex || term < firstUnusedTerm;
  }

  /** Whether some log reached that index before this replica had its floor. */
  synchronized boolean hasHeardOf(long index) {
    return index <= heard.logIndex();
  }

  /**
   * Takes how far this replica had come on a damaged or half-rebuilt disk, which bounds all that it
   * promised.
   */
  synchronized void recall(Mark beforeLoss) {
    markBeforeLoss = beforeLoss;
    heard = heard.merge(new Mark(beforeLoss.term(), 0, 0));
  }

  private boolean tooManyDisksAreLost() {
    boolean nothingMissing = markBeforeLoss != null && !heard.logIsBehind(markBeforeLoss);
    return lostDisks.contains(self)
        && !nothingMissing
        && (lostVoters().size() >= 2 || survey.voters().equals(Set.of(self)));
  }

  private Set<String> lostVoters() {
    return Sets.intersection(survey.voters(), lostDisks);
  }

  /**
   * Goes on with the latest marks of the nodes that are not silent, unless they show no shard. Says
   * whether it did.
   *
   * @param unprepared the nodes that have not been told to skip tokens. After the loss of a
   *     majority the next leader is likely to be one of those that kept their disks, so there must
   *     be none.
   */
  synchronized boolean override(List<String> unprepared) {
    boolean allPrepared =
        unprepared.stream().noneMatch(node -> !node.equals(self) && survey.named().contains(node));
    if (floor != null) {
      if (allPrepared) {
        // Its floor may be gone with the second disk, so its reviews must accept the loss too.
        markBeforeLoss = Mark.ORIGIN;
      }
      return false;
    }
    if (closed
        || !shardExists
        || !survey.named().contains(self)
        || (tooManyDisksAreLost() && !allPrepared)) {
      return false;
    }
    Mark best =
        Maps.filterKeys(latestMarks, node -> node.equals(self) || !unprepared.contains(node))
            .values()
            .stream()
            .reduce(Mark.ORIGIN, Mark::merge);
    if (best.logIndex() == 0 && heard.logIndex() > 0) {
      return false;
    }
    Mark leapt = best.merge(leapFrom(heard.term()));
    firstFloorIndex = best.logIndex();
    firstUnusedTerm = leapt.term();
    take(leapt);
    return true;
  }

  /** Takes the floor of a review that was overridden, if its log is lower. Says whether it was. */
  synchronized boolean leapDownTo(Mark overridden) {
    if (!lowerTo(overridden)) {
      return false;
    }
    Mark leapt = floor().merge(leapFrom(Math.max(floor().term(), overridden.term())));
    firstFloorIndex = Math.min(firstFloorIndex, overridden.logIndex());
    firstUnusedTerm = leapt.term();
    setFloor(leapt);
    return true;
  }

  /**
   * A silent node, or a disk that turns up again, may hold entries of terms that the others have
   * forgotten. Were such a term used again, its entries would pass for the new ones. Those terms
   * may have leapt too, in an override that the others missed. The charter tells how far. A leap
   * also ends the reign of any leader, so that tokens leap.
   */
  private Mark leapFrom(long term) {
    long least = Math.max(term + LEAST_SKIPPED_TERMS, overrideTerm);
    return new Mark(least + ThreadLocalRandom.current().nextLong(RANDOM_TERMS), 0, 0);
  }

  /** Takes the term of the charter's last override, or 0. */
  synchronized void leapBeyond(long term) {
    overrideTerm = term;
  }

  /** A guard that has heard nobody yet, with which to learn the floor again. */
  synchronized RestartGuard forReview() {
    RestartGuard review = new RestartGuard(self, unused -> {});
    review.databasesAllow = databasesAllow;
    review.idleBefore = idleInLastRound;
    review.markBeforeLoss = markBeforeLoss;
    return review;
  }

  /** Takes note of a review that has heard everyone. */
  void reviewed(RestartGuard review) {
    Set<String> idleNow = review.idleInLastRound();
    synchronized (this) {
      idleInLastRound = idleNow;
    }
  }

  private synchronized Set<String> idleInLastRound() {
    return idleInLastRound;
  }

  /**
   * Takes the log of a floor that was learned later, if that is lower, and says whether it was. Any
   * floor learned since the start bounds what was forgotten before it, as another restart's would.
   */
  synchronized boolean lowerTo(Mark later) {
    Mark known = floor;
    if (known == null || closed || later.logIndex() == 0 || !later.logIsBehind(known)) {
      return false;
    }
    setFloor(new Mark(known.term(), later.logTerm(), later.logIndex()));
    return true;
  }

  synchronized List<String> waitingFor() {
    return floor == null ? List.copyOf(unheard()) : List.of();
  }

  private Set<String> unheard() {
    return Sets.difference(named(), answered);
  }

  /** All who must be heard, as far as the answers so far tell. */
  synchronized Set<String> named() {
    Set<String> named = survey.named();
    return named.equals(Set.of(self)) ? Sets.union(named, wished) : named;
  }

  synchronized Optional<ReplicaMark> proofOfRemoval() {
    return survey.proofOfRemoval(self);
  }

  /** The replicas that have lost their disks, if that is why this one waits. */
  synchronized List<String> lostDisks() {
    if (floor != null) {
      return List.of();
    }
    return tooManyDisksAreLost() ? List.copyOf(lostVoters()) : lostBesideDoubted;
  }

  /** Whether a replica with that mark answers for all that this one may have forgotten. */
  boolean isReachedBy(Mark own) {
    return acceptsLogOf(own) && own.term() >= floor().term();
  }

  boolean isWaiting() {
    return floor == null;
  }

  /** The origin while waiting. */
  Mark floor() {
    Mark known = floor;
    return known == null ? Mark.ORIGIN : known;
  }

  /** Whether the candidate, which may be this replica, holds all that may have been forgotten. */
  boolean acceptsLogOf(Mark candidate) {
    Mark known = floor;
    return known != null && !candidate.logIsBehind(known);
  }

  /** Whether this replica may vote for the candidate, which may be itself. */
  boolean mayVoteFor(Mark candidate) {
    return acceptsLogOf(candidate) && candidate.term() > floor().term();
  }

  /**
   * Whether it may acknowledge that leader's entries, snapshots and heartbeats. Its own log does
   * not matter: an answered heartbeat says only that it has promised nothing to a later term.
   */
  boolean mayFollow(long leaderTerm) {
    Mark known = floor;
    return known != null && leaderTerm >= known.term();
  }
}
