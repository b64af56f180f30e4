package io.fencepost.harness.raft;

import io.fencepost.raft.Entry;

/** What runs on top of a replica. The calls are those of {@link RaftHost}. */
public interface StateMachine {
  /** For runs of consensus alone. */
  StateMachine NONE = new StateMachine() {};

  /** What a snapshot's files hold. */
  default Object image() {
    return "";
  }

  /** The same for the child that the last committed entry founds. */
  default Object imageOfChild(int shard) {
    return "";
  }

  default void load(Object image) {}

  default void committed(Entry entry) {}

  default void beganLeading(long term) {}

  default void stoppedLeading() {}

  default void paused(long micros) {}

  /** Its data is deleted. It may be given a snapshot again. */
  default void removed() {}

  /** Its process has ended. */
  default void closed() {}
}
