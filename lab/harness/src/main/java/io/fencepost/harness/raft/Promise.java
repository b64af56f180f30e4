package io.fencepost.harness.raft;

import io.fencepost.harness.timeline.Violation;

/** What the simulator holds consensus to. */
enum Promise {
  ONE_LEADER_IN_A_TERM,
  /** Every replica replays the same entries, and a snapshot stands for just those. */
  COMMITS_AGREE,
  /** A leader holds all that was committed in earlier terms. */
  LEADER_IS_COMPLETE,
  /** No leader is confirmed in a round that began after a later one was elected. */
  CONFIRMED_IS_LATEST,
  /** No node votes twice in a term, or helps a leader after it has helped a later one. */
  PROMISES_ARE_KEPT,
  /** A replica that takes part again is bound by whatever others may still count on. */
  NOTHING_IS_FORGOTTEN,
  /** Elections, commits and floors rest on what the replica has heard from all whom they need. */
  DECISIONS_HAVE_GROUNDS,
  /** A message of another history, or for another node, changes nothing. */
  STRAYS_ARE_IGNORED,
  /** A log gives back what was synced, or says that it is damaged. */
  LOG_KEEPS_RECORDS,
  /** Once the faults end, every shard serves, and needs an operator only for lost disks. */
  PROGRESS,
  /** An idle shard sends nothing and sets no timer. */
  QUIET;

  void require(boolean kept, String format, Object... arguments) {
    if (!kept) {
      throw new Violation(this + ": " + format.formatted(arguments));
    }
  }
}
