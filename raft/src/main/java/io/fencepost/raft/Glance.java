package io.fencepost.raft;

/** What the databases' marks say of a log, since {@link RaftHost#glanceAtMarks}. */
public enum Glance {
  /** Some database has yet to answer, and its time is not up. */
  UNFINISHED,

  /** No mark that has been read lies beyond the log. */
  PASSES,

  /** A database has the mark of a committed entry that the log lacks. */
  FAILS
}
