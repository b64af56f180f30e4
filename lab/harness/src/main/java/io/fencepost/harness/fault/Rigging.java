package io.fencepost.harness.fault;

/** What a process must be started with for some faults to be possible. None of it is free. */
public enum Rigging {
  /** The shim records unsynced changes, and can fail or delay them. */
  DISK,
  /** A node's connections to other nodes pass through relays. */
  PARTITIONS,
  /** All of a process's connections pass through relays. */
  DELAYS
}
