package io.fencepost.targets.store;

/** What a store remembers of each write that it applied. Ordinals are stored on disk. */
public enum HistoryMode {
  /** Nothing, but each entity's count and running hash. */
  OFF,
  /** Every write, with a hash in place of its value. */
  BRIEF,
  /** Every write with its value, which about doubles the bytes written. */
  FULL
}
