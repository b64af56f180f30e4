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

  default void load(Object image) {}

  default void committed(Entry entry) {}

  default void beganLeading(long term) {}

  default void stoppedLeading() {}

  /** Its process has ended. */
  default void closed() {}
}
