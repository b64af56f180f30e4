package io.fencepost.core.courier;

import io.fencepost.core.port.Workers;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueStep;

/**
 * Since when the database has been neither down nor paused. That is kept in the log, so a new
 * leader can find the live updates that its predecessor had shelved.
 */
final class LiveStretch {
  private final ApplyQueue queue;
  private final Chains chains;
  private final ProgressLog log;
  private final Workers fetchers;
  private boolean mayInherit;

  LiveStretch(ApplyQueue queue, Chains chains, ProgressLog log, Workers fetchers) {
    this.queue = queue;
    this.chains = chains;
    this.log = log;
    this.fetchers = fetchers;
    mayInherit = queue.backlogCount() > 0;
  }

  /** The database is away, so all that waits is backlog. */
  void end() {
    mayInherit = false;
    chains.forgetMissed(log.queueTimeMillis());
  }

  /** Once in a reign, the backlog is read through for its newest updates. */
  void inheritIfDue() {
    if (mayInherit) {
      mayInherit = false;
      new BacklogScan(queue.backlog(), Chains.ROOM_FOR_MISSED, QueueStep.OLDEST_FIRST.reversed())
          .run(fetchers, this::inherit);
    }
  }

  private void inherit(BacklogScan scan) {
    for (QueueStep step : scan.found) {
      if (step.timeMillis() >= chains.liveFromMillis()) {
        chains.noteMissed(step.entity(), step.token());
      }
    }
  }
}
