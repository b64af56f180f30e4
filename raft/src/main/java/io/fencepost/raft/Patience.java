package io.fencepost.raft;

/**
 * Lengthens a replica's time-outs by what rounds are measured to take, and doubles them after each
 * failed election or reign, so that no fixed number keeps a slow majority from working. They halve
 * again for each minute without a failure.
 */
final class Patience {
  private static final int MOST_DOUBLINGS = 10;
  private static final long FORGIVEN_AFTER_NANOS = 60_000_000_000L;

  /** A vote is synced by the candidate and then by the voter, each behind a sync under way. */
  private static final int ROUNDS_ALLOWED = 4;

  private final RaftHost host;
  private int doublings;
  private long sinceNanos;

  Patience(RaftHost host) {
    this.host = host;
  }

  void failed(long nowNanos) {
    doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
    sinceNanos = nowNanos;
  }

  /** Time counts only while there is a leader, or long time-outs would undo themselves. */
  void tick(long nowNanos, boolean hadLeader) {
    if (!hadLeader) {
      sinceNanos = nowNanos;
    }
    while (doublings > 0 && nowNanos - sinceNanos >= FORGIVEN_AFTER_NANOS) {
      doublings--;
      sinceNanos += FORGIVEN_AFTER_NANOS;
    }
  }

  long stretch(long nanos) {
    return (nanos << doublings) + ROUNDS_ALLOWED * host.roundNanos();
  }
}
