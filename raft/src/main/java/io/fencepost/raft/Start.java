package io.fencepost.raft;

/** Whether a replica may believe its disk. */
public enum Start {
  /** The disk may be an old copy, so the replica asks its peers before it takes part. */
  GUARDED,

  /**
   * Its disk has failed since a sound {@link Note}, so it is guarded too. But the log still reaches
   * that note, and so is no old copy.
   */
  REOPENED,

  /**
   * The replica has forgotten nothing: a sound {@link Note} vouches for the disk, or the replica is
   * being founded for the first time and so has promised nothing. One whose data is lost is guarded
   * all the same.
   */
  TRUSTED
}
