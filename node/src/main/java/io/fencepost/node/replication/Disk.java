package io.fencepost.node.replication;

/** What a replica knows of its own disk. */
enum Disk {
  /**
   * Made by founding the cluster, or for a child whose split this node missed, and still empty: it
   * has had nothing to lose.
   */
  NEW,
  /**
   * Found empty, damaged or behind its note at a start, and the replica has not reached its floor
   * since.
   */
  LOST,
  /** Nothing is known against it. It may still be an old copy. */
  KEPT
}
