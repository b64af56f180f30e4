package io.fencepost.node.engine;

import io.fencepost.raft.Message;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.concurrent.TimeUnit;

/**
 * Whether a replica keeps up with its leader. Under load a follower never draws level, so it keeps
 * up if it soon has what the leader had. Without a leader, the last verdict stands.
 */
final class Lag {
  private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long NO_GOAL = -1;

  private volatile long leaderIndex;
  private volatile long goalIndex = NO_GOAL;
  private volatile long goalSetNanos;
  private volatile boolean metLastGoal;

  /** Any thread may ask. */
  boolean isKeepingUp() {
    return metLastGoal && (goalIndex == NO_GOAL || System.nanoTime() - goalSetNanos < SOON_NANOS);
  }

  /** The most that a leader has called committed. Any thread may ask. */
  long leaderIndex() {
    return leaderIndex;
  }

  void hear(Message message, long ownTerm) {
    if (message instanceof Message.Append append && append.term() >= ownTerm) {
      hear(append.commitIndex());
    } else if (message instanceof Message.Offer offer && offer.term() >= ownTerm) {
      hear(offer.snapshot().index());
    }
  }

  void hear(long committedIndex) {
    if (committedIndex > leaderIndex) {
      leaderIndex = committedIndex;
    }
  }

  void look(ReplicaStatus status) {
    if (status.leader() == null) {
      metLastGoal = isKeepingUp();
      goalIndex = NO_GOAL;
    } else if (status.role() == Role.LEADER || status.replayedIndex() >= leaderIndex) {
      metLastGoal = true;
      goalIndex = NO_GOAL;
    } else if (status.replayedIndex() >= goalIndex) {
      long nowNanos = System.nanoTime();
      if (goalIndex != NO_GOAL) {
        metLastGoal = nowNanos - goalSetNanos < SOON_NANOS;
      }
      goalSetNanos = nowNanos;
      goalIndex = leaderIndex;
    }
  }
}
