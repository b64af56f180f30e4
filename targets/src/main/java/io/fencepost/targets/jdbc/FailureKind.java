package io.fencepost.targets.jdbc;

/** What a failure means. Only what is known to be about the data may park a chain. */
public enum FailureKind {
  /** The database will not take one of the writes. */
  REJECTION,
  /** A rejection, unless a rival has just made an entity's first row. */
  DUPLICATE,
  /** A deadlock, or the like. The same transaction may well succeed at once. */
  CONFLICT,
  LOCK_TIMEOUT,
  MISSING_TABLE,
  LOST_CONNECTION,
  /** Anything else, such as a missing right, a time-out or a full disk. */
  OUTAGE
}
