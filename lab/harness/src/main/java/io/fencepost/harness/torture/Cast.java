package io.fencepost.harness.torture;

import java.util.List;

/** The nodes that a plan's faults fall on. Any thread may call it. */
interface Cast extends AutoCloseable {
  List<String> nodes();

  /** The step as it is to be done just now. Tell {@link #over} when it has been undone. */
  Step aim(Step planned);

  void over(Step aimed);

  /** Whether the node holds all that it should, so that another disk may be lost. */
  boolean hasCaughtUp(String node);

  /** What keeps a healed cluster from having recovered. */
  List<String> unrest();

  @Override
  void close();
}
