package io.fencepost.node.engine;

import java.time.Duration;

/**
 * A new leader serves only once it has replayed its log, while nobody waits for a follower. So the
 * node's followers that are behind leave it the processors and the stores' memory meanwhile
 * (journal/start-at-the-peak.md). It is handed the time, and any thread may call it.
 */
final class LeadersFirst {
  /**
   * Longer than a cold lane takes to make room for more. A leader that is stuck holds up nobody.
   */
  static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

  private volatile long replayedNanos;

  LeadersFirst(long nowNanos) {
    replayedNanos = nowNanos - LONGEST_PAUSE.toNanos();
  }

  /** A leader that does not serve yet has replayed some entries, and has more to go. */
  void leaderReplayed(long nowNanos) {
    replayedNanos = nowNanos;
  }

  boolean letsFollowersCatchUp(long nowNanos) {
    return nowNanos - replayedNanos >= LONGEST_PAUSE.toNanos();
  }
}
