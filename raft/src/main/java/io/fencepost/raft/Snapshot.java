package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkArgument;

/** All that consensus knows of a snapshot: its last entry, and the members in force there. */
public record Snapshot(Position last, Configuration configuration) {
  /** The state with which a history, or a child shard, begins. */
  public static Snapshot founding(Position last, Members members) {
    checkArgument(last.index() > 0 && last.term() > 0, "a shard cannot begin at %s", last);
    checkArgument(!members.voters().isEmpty(), "a shard needs a voter");
    return new Snapshot(last, new Configuration(last, members));
  }

  public long index() {
    return last.index();
  }
}
