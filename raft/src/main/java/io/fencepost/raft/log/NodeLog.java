package io.fencepost.raft.log;

import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.StoredReplica;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The records of all of a node's replicas, in one order and with one sync for each batch.
 *
 * <p>Each record gets a ticket. Tickets rise over the whole node. A crash keeps the records up to
 * some ticket, which is at least the last that {@link #flush} returned. After a failed write or
 * sync, every later flush fails: the log must be opened anew.
 */
public interface NodeLog extends Closeable {
  /**
   * What opening the log found. All of it is synced.
   *
   * @param replicas by shard. One whose records were damaged has no data, and a {@link
   *     ReplicaState#loss}.
   * @param end to be compared with the node's notes
   * @param damaged the shards whose records this opening found damaged
   * @param hasGaps whether records are missing of which nobody can tell whose they were
   */
  record Recovered(
      Map<Integer, StoredReplica> replicas, LogEnd end, Set<Integer> damaged, boolean hasGaps) {
    public boolean isDamaged(int shard) {
      return damaged.contains(shard) || (hasGaps && !replicas.containsKey(shard));
    }
  }

  Recovered recovered();

  /** A random number for this opening of the log, for a {@link LogEnd}. */
  long run();

  /** Queues the record, and returns its ticket. Any thread may call, and it never blocks on I/O. */
  long append(int shard, LogRecord record);

  /**
   * Writes and syncs all that is queued, as one batch that a crash keeps whole or not at all.
   * Returns the highest synced ticket. Only the log's writer calls it.
   */
  long flush() throws IOException;

  /**
   * Synced entries from that index on: as many as fit, but at least one, or none if the log no
   * longer holds that entry. It blocks, and any thread but a loop may call.
   *
   * @throws IOException also if an entry is damaged
   */
  List<Entry> read(int shard, long fromIndex, int maxBytes) throws IOException;

  /** What the log takes on disk. */
  long bytes();

  /** The shards whose snapshots would free the oldest file. */
  Set<Integer> shardsHoldingOldestSegment();

  /**
   * Up to which entry each shard must cut its log, so that only the newest files remain: as many as
   * fit into so many bytes, but at least one.
   */
  Map<Integer, Long> cutsToKeepOnly(long bytes);
}
