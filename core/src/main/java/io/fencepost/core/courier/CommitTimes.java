package io.fencepost.core.courier;

import io.fencepost.core.port.OtherShards;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.QueueStep;

/** When updates were committed, by the commit clock. */
record CommitTimes(OtherShards shards, ProgressLog log) {
  long micros(QueueEntry entry) {
    return micros(QueueStep.of(entry));
  }

  /** An earlier version did not note it, so there it is worked out from the update's age. */
  long micros(QueueStep step) {
    return step.wallMicros() > 0
        ? step.wallMicros()
        : Math.max(
            1, shards.commitClock().now() - 1_000 * (log.queueTimeMillis() - step.timeMillis()));
  }
}
