package io.fencepost.raft;

import com.google.protobuf.ByteString;

/**
 * All that a replica asks of its node. Nothing here may block, or call the replica back before it
 * returns, except that the four calls of the state machine may propose and confirm.
 */
public interface RaftHost {
  /** May drop the message. */
  void send(Envelope envelope);

  /**
   * Whether that node {@link #isHeard}, and both take part in the shard. It only decides timing.
   */
  boolean isAlive(NodeId peer);

  /**
   * Whether that node, and its loop for this shard, were heard lately. One that is too sick to take
   * part still answers the guard, or no other could restart meanwhile.
   */
  default boolean isHeard(NodeId peer) {
    return isAlive(peer);
  }

  /**
   * How long a majority now takes to be sent something, sync it and answer. Time-outs allow for it.
   */
  default long roundNanos() {
    return 0;
  }

  /** If not, entries that are committed already wait, rather than be read and then dropped. */
  default boolean hasRoomToCatchUp(NodeId peer) {
    return true;
  }

  /**
   * The numbers must not repeat those of an earlier start, nor, after {@link RaftReplica#wentBack},
   * those of the time that was forgotten.
   */
  long random();

  /** Appends to the node's log, and returns a ticket for {@link RaftReplica#synced}. */
  long store(LogRecord record);

  /** Reads from the node's log, and then calls {@link RaftReplica#entriesRead}. */
  void read(long fromIndex, int maxBytes);

  /** Must be kept before the next {@link #send}. A node that keeps no notes ignores it. */
  void note(Note note);

  /**
   * Asks the databases for their marks of this history, and calls {@link RaftReplica#marked} once
   * one has answered, or at once if there are none.
   */
  void readMarks();

  /**
   * What the disk says of which databases were getting marks. The replica only passes it on to
   * those who ask, since the latest disk must decide whose marks can end a {@link Doubt}.
   */
  default ByteString witnesses() {
    return ByteString.EMPTY;
  }

  /**
   * Rises whenever the process has stood still for long or its wall clock has leapt, even if that
   * ended just now.
   */
  long interruptions();

  /** From now on, {@link #glanceAt} goes only by what the databases are asked after this call. */
  void glanceAtMarks();

  /**
   * Holds a log that ends there against the marks. Silent databases hold that up only briefly.
   *
   * @param isBest no log of a majority goes further, so operators must hear if it fails
   */
  Glance glanceAt(Position last, boolean isBest);

  /**
   * Copies that snapshot's files from the peer, syncs them, and calls {@link
   * RaftReplica#fetchEnded}, whether that worked or not.
   */
  void fetch(NodeId from, Snapshot snapshot);

  /**
   * The files of the snapshots before that index may go, since no start will need them. Neither
   * this nor {@link #removed} concerns files that are still being saved or fetched.
   */
  void discardSnapshotsBefore(long index);

  /** The replica's tombstone is synced, so its snapshots and its state machine's data may go. */
  void removed();

  /** Replaces the state machine's state. Do not replay again until that is done. */
  void load(Snapshot snapshot);

  /** The next entry, which may have no command. */
  void committed(Entry entry);

  /** All that was ever committed has been replayed, and proposals in that term are taken. */
  void beganLeading(long term);

  /** Proposals that have not come back may yet do so, or never. No confirmation will come. */
  void stoppedLeading();
}
