package io.fencepost.node.base;

/**
 * How a node divides its heap. Whatever grows with time, load or connections is charged to one of
 * these, and what they leave is for the couriers' fixed budget, the shards and the collector.
 */
public enum HeapShare {
  /** Requests that the shards hold. Their callers may wait for half of it. */
  REQUESTS(4),
  /** What callers' connections take while they are idle. */
  CONNECTIONS(4),
  /** Where the log's entries lie. */
  LOG_INDEX(8),
  /** Entries that stay in memory for replay and for followers. */
  RECENT_ENTRIES(16),
  /** Kept updates that wait to be written. */
  KEPT_UPDATES(32);

  private final int parts;

  HeapShare(int parts) {
    this.parts = parts;
  }

  public long bytes() {
    return Runtime.getRuntime().maxMemory() / parts;
  }
}
