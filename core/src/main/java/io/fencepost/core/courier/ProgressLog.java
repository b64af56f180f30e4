package io.fencepost.core.courier;

import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;

/** What a courier needs of its reign's log. */
public interface ProgressLog {
  /** Records are replayed in the order added, or the reign ends. */
  void add(Progress progress, Runnable replayed);

  /** As an operator would. */
  void add(QueueControl control, Runnable replayed);

  /** Now, in the time that queue entries are stamped with. */
  long queueTimeMillis();

  /** How long entries have lately taken from proposal to replay. */
  long latencyNanos();
}
