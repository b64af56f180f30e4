package io.fencepost.raft;

/**
 * Lengthens a replica's time-outs by what rounds are measured to take, and doubles them after each
 * failed election or reign, so that no fixed number keeps a slow majority from working. The
 * doublings end once a reign has shown for ten seconds that it does not need them.
 */
final class Patience {
  private static final int MOST_DOUBLINGS = 10;
  private static final long FORGIVEN_AFTER_NANOS = 10_000_000_000L;

  /** A vote is synced by the candidate and then by the voter, each behind a sync under way. */
  private static final int ROUNDS_ALLOWED = 4;

  private final Store store;
  private final RaftHost host;
  private int doublings;
  private long sinceNanos;

  /** One entry at a time is timed from its arrival to its commit. */
  private long timedIndex;

  private long timedSinceNanos;

  Patience(Store store) {
    this.store = store;
    host = store.host;
  }

  void failed(long nowNanos) {
    doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
    sinceNanos = nowNanos;
  }

  /** Time counts only while a leader commits promptly, or long time-outs would undo themselves. */
  void tick(long nowNanos, boolean hadLeader) {
    long promptNanos = store.settings.stallNanos() + ROUNDS_ALLOWED * host.roundNanos();
    if (!hadLeader || timedIndex > 0 && nowNanos - timedSinceNanos > promptNanos) {
      sinceNanos = nowNanos;
    }
    long lastIndex = store.last().index();
    if (timedIndex <= store.commitIndex() || timedIndex > lastIndex) {
      timedIndex = lastIndex > store.commitIndex() ? lastIndex : 0;
      timedSinceNanos = nowNanos;
    }
    if (nowNanos - sinceNanos >= FORGIVEN_AFTER_NANOS) {
      doublings = 0;
    }
  }

  long stretch(long nanos) {
    return (nanos << doublings) + ROUNDS_ALLOWED * host.roundNanos();
  }
}
