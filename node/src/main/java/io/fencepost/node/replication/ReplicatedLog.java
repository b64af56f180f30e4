package io.fencepost.node.replication;

import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLeader;
import java.util.Optional;

/**
 * One replica of one shard's log: all that the rest of the node knows of the engine. Any thread may
 * call it, and no call waits for a disk or a peer.
 */
public interface ReplicatedLog {
  /**
   * Appends the entry, but only if this replica still leads in that term. Proposals from one thread
   * keep their order. If the entry is committed, every replica's {@link LogListener#committed} gets
   * it. If the engine gives up on it, which leaves its fate unknown, {@link
   * LogListener#stoppedLeading} follows.
   */
  void propose(long term, byte[] entry);

  /**
   * Runs {@code confirmed}, on any thread, once a majority has accepted this replica as the leader
   * of that term in a round begun after this call. No clock takes part. Otherwise {@link
   * LogListener#stoppedLeading} follows.
   */
  void confirm(long term, Runnable confirmed);

  /** Starts a snapshot unless one is under way. The log is cut once it is done. */
  void snapshot();

  /** The leader, as far as this replica knows. Only ever a hint. */
  Optional<ShardLeader> leader();

  /** Everything but {@code replayed_index} and {@code leading}. */
  ReplicaReport report();
}
