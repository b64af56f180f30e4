package io.fencepost.node.replication;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Distrusts the disk after every start, since an old disk looks like a good one.
 *
 * <p>Whatever this replica promised and forgot, a vote or an acknowledgement, it promised to
 * another replica, which had the term and the entry first. So the marks of <em>all</em> the others
 * bound those promises. That bound is the floor. Until it is known the replica takes no part, and
 * from then on it helps nobody who is below it.
 *
 * <p>That fails if the others have forgotten too. So a replica that has lost its disk takes no
 * floor while a majority, itself included, say the same of theirs. Any thread may call.
 */
final class RestartGuard {
  private final List<String> others;
  private final Set<String> unheard;
  private final Set<String> lostDisks = new TreeSet<>();
  private boolean ownDiskLost;
  private @Nullable Mark markBeforeLoss;
  private Mark heard = Mark.ORIGIN;
  private boolean shardExists;
  private volatile @Nullable Mark floor;

  RestartGuard(List<String> others) {
    this.others = List.copyOf(others);
    this.unheard = new LinkedHashSet<>(others);
  }

  /** Takes a replica's mark, made after this start. The replica's own must come first. */
  synchronized void hear(String node, Mark mark, Disk disk) {
    if (floor != null) {
      return;
    }
    unheard.remove(node);
    heard = heard.merge(mark);
    shardExists |= disk == Disk.NEW || mark.logIndex() > 0;
    if (disk == Disk.LOST) {
      lostDisks.add(node);
      ownDiskLost |= !others.contains(node);
    } else {
      lostDisks.remove(node);
    }
    if (unheard.isEmpty() && shardExists && !tooManyDisksAreLost()) {
      floor = heard;
    } else if (unheard.isEmpty()) {
      // An unmounted disk may yet come back, and a replica that has its floor may catch up.
      unheard.addAll(others);
    }
  }

  /** Takes how far this replica had come on a damaged disk, which bounds all that it promised. */
  synchronized void recall(Mark beforeLoss) {
    markBeforeLoss = beforeLoss;
    heard = heard.merge(new Mark(beforeLoss.term(), 0, 0));
  }

  private boolean tooManyDisksAreLost() {
    boolean nothingMissing = markBeforeLoss != null && !heard.logIsBehind(markBeforeLoss);
    return ownDiskLost && !nothingMissing && lostDisks.size() > (others.size() + 1) / 2;
  }

  /**
   * Goes on with the marks heard so far, unless they show no shard. Says whether it did.
   *
   * @param unprepared the nodes that have not been told to skip tokens. After the loss of a
   *     majority the next leader is likely to be one of those that kept their disks, so there must
   *     be none.
   */
  synchronized boolean override(List<String> unprepared) {
    boolean allPrepared = Collections.disjoint(others, unprepared);
    if (floor != null) {
      if (allPrepared) {
        // Its floor may be gone with the second disk, so its reviews must accept the loss too.
        markBeforeLoss = Mark.ORIGIN;
      }
      return false;
    }
    if (!shardExists || (tooManyDisksAreLost() && !allPrepared)) {
      return false;
    }
    // Tokens leap when a reign begins, so a leader from before the loss must not carry on.
    floor = tooManyDisksAreLost() ? heard.merge(new Mark(heard.term() + 1, 0, 0)) : heard;
    return true;
  }

  /** A guard that has heard nobody yet, with which to learn the floor again. */
  synchronized RestartGuard forReview() {
    RestartGuard review = new RestartGuard(others);
    review.markBeforeLoss = markBeforeLoss;
    return review;
  }

  /**
   * Takes the log of a floor that was learned later, if that is lower, and says whether it was. Any
   * floor learned since the start bounds what was forgotten before it, as another restart's would.
   */
  synchronized boolean lowerTo(Mark later) {
    Mark known = floor;
    if (known == null || later.logIndex() == 0 || !later.logIsBehind(known)) {
      return false;
    }
    floor = new Mark(known.term(), later.logTerm(), later.logIndex());
    return true;
  }

  synchronized List<String> waitingFor() {
    return floor == null ? List.copyOf(unheard) : List.of();
  }

  /** The replicas that have lost their disks, if that is why this one waits. */
  synchronized List<String> lostDisks() {
    return floor == null && tooManyDisksAreLost() ? List.copyOf(lostDisks) : List.of();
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
