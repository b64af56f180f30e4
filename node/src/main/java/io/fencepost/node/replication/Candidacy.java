package io.fencepost.node.replication;

/**
 * How long a candidate waits for its votes. Each takes several syncs, so on slow disks no fixed
 * time is enough. It therefore doubles for as long as elections fail. Any thread may call.
 */
final class Candidacy {
  private static final int MOST_DOUBLINGS = 4;

  /** Longer than any candidate waits. */
  static final int VOTE_TIMEOUT_MS = Engine.ELECTION_TIMEOUT_MS << (MOST_DOUBLINGS + 1);

  private long logTerm = -1;
  private long firstTerm;

  /**
   * @param lastLogTerm changes with each election that has succeeded
   */
  synchronized int patienceMs(long term, long lastLogTerm) {
    if (lastLogTerm != logTerm) {
      logTerm = lastLogTerm;
      firstTerm = term;
    }
    return Engine.ELECTION_TIMEOUT_MS << Math.min(MOST_DOUBLINGS, term - firstTerm);
  }
}
