package io.fencepost.core.port;

import io.fencepost.protocol.LogEntry;
import java.util.List;

/** The replicated log, as a leader sees it. Whatever fails ends the reign. */
public interface Log {
  /** Appends the entry if this replica still leads in that term. It comes back through replay. */
  void propose(long term, LogEntry entry);

  /** Calls back once a majority has accepted this leader in a round begun after this call. */
  void confirm(long term, Runnable confirmed);

  /**
   * The voters whose disks have no room for new writes, unless a majority has room. The log still
   * takes what it is given.
   */
  default List<String> votersShortOfDisk() {
    return List.of();
  }
}
