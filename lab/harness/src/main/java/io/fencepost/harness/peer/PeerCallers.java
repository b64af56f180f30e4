package io.fencepost.harness.peer;

import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.traffic.Callers;
import io.fencepost.harness.workload.Workload;

/** The application's side of a peer, for one run. */
public interface PeerCallers extends Callers {
  /** The peer's version and form, for the report. */
  String description();

  /**
   * Finishes the work that earlier traffic has left, so that a step of a search pays for no other.
   */
  void settle();

  /** Compares the history with the peer's records and outbox, once the traffic has ended. */
  Verdict audit(Workload workload, History history);
}
