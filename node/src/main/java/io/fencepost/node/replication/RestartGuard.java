package io.fencepost.node.replication;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Distrusts the disk after every start, since an old disk looks like a good one.
 *
 * <p>Whatever this replica promised and forgot, a vote or an acknowledgement, it promised to
 * another replica, which had the term and the entry first. So the marks of <em>all</em> the others
 * bound those promises. That bound is the floor. Until it is known the replica takes no part, and
 * from then on it helps nobody who is below it. Any thread may call.
 */
final class RestartGuard {
  private final List<String> others;
  private final Set<String> unheard;
  private Mark heard = Mark.ORIGIN;
  private boolean shardExists;
  private volatile @Nullable Mark floor;

  RestartGuard(List<String> others) {
    this.others = List.copyOf(others);
    this.unheard = new LinkedHashSet<>(others);
  }

  /** Takes a replica's mark, made after this start. The replica's own must come first. */
  synchronized void hear(String node, Mark mark, boolean founder) {
    if (floor != null) {
      return;
    }
    unheard.remove(node);
    heard = heard.merge(mark);
    shardExists |= founder || mark.logIndex() > 0;
    if (unheard.isEmpty() && shardExists) {
      floor = heard;
    } else if (unheard.isEmpty()) {
      // Lost or unmounted disks must not pass for a new shard. One of them may yet come back.
      unheard.addAll(others);
    }
  }

  /** Goes on with the marks heard so far, unless they show no shard. Says whether it did. */
  synchronized boolean override() {
    if (floor != null || !shardExists) {
      return false;
    }
    floor = heard;
    return true;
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
