package io.fencepost.raft;

/** The states of a replica. */
public enum Role {
  /** It has started, and does not yet know what it may have forgotten. It only asks and answers. */
  RECOVERING,

  /** Of a leader, or of nobody yet. A learner is one too. */
  FOLLOWER,

  /** It asks whether it would be elected, which raises nobody's term. */
  PRE_CANDIDATE,

  CANDIDATE,
  LEADER,

  /** Its data is deleted. A tombstone remains, which sends those who ask on to the new members. */
  REMOVED
}
