package io.fencepost.node.replication;

import io.fencepost.node.log.LogListener;
import io.fencepost.raft.Position;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Holds the votes of a replica that was stopped, frozen or cut off against the databases' marks.
 *
 * <p>Such a replica may have missed updates, so its vote relies on the other voter's memory. That
 * one may have been reverted with its memory, and only a database is then left to tell. A machine
 * that was itself reverted may see its clock leap, which counts as an absence too. Any thread may
 * call.
 */
final class Absence {
  /** Longer than a usual change of leader, which so waits for no database. */
  private static final long LONG_MILLIS = 2_000;

  private final LogListener databases;
  private final LongSupplier nanoClock;
  private final LongSupplier wallClock;
  private long awakeNanos;
  private long awakeMillis;
  private long ledNanos;
  private long backSinceNanos;
  private boolean lasts;

  /**
   * @param isNew the group has just been made, so nothing can have been missed
   */
  Absence(LogListener databases, LongSupplier nanoClock, LongSupplier wallClock, boolean isNew) {
    this.databases = databases;
    this.nanoClock = nanoClock;
    this.wallClock = wallClock;
    awakeNanos = ledNanos = backSinceNanos = nanoClock.getAsLong();
    awakeMillis = wallClock.getAsLong();
    lasts = !isNew;
  }

  /** To be called every few heartbeats. It has the marks read before a vote needs them. */
  synchronized void tick(boolean hasLeader, Mark own) {
    boolean isCurrent = allows(own, /* bestOfTwo= */ false);
    if (hasLeader) {
      ledNanos = awakeNanos;
      lasts = !isCurrent;
    } else if (!lasts && isLong(awakeNanos - ledNanos)) {
      begin(awakeNanos);
    }
  }

  boolean letsStand(Mark own) {
    return allows(own, /* bestOfTwo= */ false);
  }

  boolean letsVoteFor(Mark candidate, Mark own) {
    return allows(candidate.merge(own), /* bestOfTwo= */ true);
  }

  private synchronized boolean allows(Mark log, boolean bestOfTwo) {
    long nowNanos = nanoClock.getAsLong();
    long nowMillis = wallClock.getAsLong();
    if (isLong(nowNanos - awakeNanos) || Math.abs(nowMillis - awakeMillis) > LONG_MILLIS) {
      begin(nowNanos);
    }
    awakeNanos = nowNanos;
    awakeMillis = nowMillis;
    Position end = new Position(log.logTerm(), log.logIndex());
    return !lasts || databases.databasesAllowVote(end, bestOfTwo, backSinceNanos);
  }

  private void begin(long nowNanos) {
    lasts = true;
    backSinceNanos = nowNanos;
  }

  private static boolean isLong(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos) > LONG_MILLIS;
  }
}
