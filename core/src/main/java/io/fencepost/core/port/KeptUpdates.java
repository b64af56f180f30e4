package io.fencepost.core.port;

import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.KeptOutline;
import java.util.List;
import java.util.function.Consumer;

/**
 * The updates that databases have confirmed lately. They are no part of a shard's state: any
 * replica may lack any of them, and any node's copy will do. By default nothing is kept.
 */
public interface KeptUpdates {
  KeptUpdates NONE = new KeptUpdates() {};

  /** Where one node has a block. */
  record Place(String node, long file, long offset) {}

  record Listed(KeptBlock block, List<Place> places) {}

  /**
   * @param blocks each once, in any order
   * @param silent the nodes that did not answer, and may have more
   */
  record Listing(List<Listed> blocks, List<String> silent) {}

  /** A block's updates. Any thread may ask for them. */
  interface Trimmed {
    /** It is called once at most, and gives none if they can no longer be read. */
    KeptEntries entries();

    /**
     * For each update, the {@link #replayingIndex} at which it was queued. If this is empty, {@link
     * #entries} must be called. Otherwise those log entries and the {@link #outline} will do.
     */
    long[] logIndexes();

    KeptOutline outline();

    /** About what it holds of the heap. A backlog's values wait on disk. */
    long heapBytes();
  }

  /** Of the log entry that is being replayed, or 0 if there is no use for that. */
  default long replayingIndex() {
    return 0;
  }

  /** Replay asks before each {@link #keep}. False if this replica keeps nothing. */
  default boolean hasRoom() {
    return false;
  }

  /** Whether so much has yet to be written that no catch-up is to add to it. */
  default boolean isBehind() {
    return false;
  }

  /**
   * For replay, on every replica.
   *
   * @param bytes about what the entries take
   */
  default void keep(KeptBlock block, long bytes, Trimmed trimmed) {}

  /**
   * For a leader: what all the nodes keep of a range, including all that this replica has replayed.
   *
   * @param sinceMillis by the wall clock. Blocks that were confirmed earlier may be left out
   */
  default void list(int database, HashRange range, long sinceMillis, Consumer<Listing> listed) {
    listed.accept(new Listing(List.of(), List.of()));
  }

  /** The entries of each block, which are none if no node can give them. */
  default void read(List<Listed> blocks, Consumer<List<KeptEntries>> read) {
    read.accept(blocks.stream().map(block -> KeptEntries.getDefaultInstance()).toList());
  }
}
