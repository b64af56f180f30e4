package io.fencepost.node.engine;

import com.google.protobuf.ByteString;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.raft.Doubt;
import io.fencepost.raft.Glance;
import io.fencepost.raft.Position;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * What a {@link ReplicatedLog} tells the state that is built from it. A loop may call it, since
 * only {@link #checkSnapshot}, {@link #removed} and {@link #closed} block. Its futures complete on
 * any thread.
 */
public interface LogListener {
  /**
   * An engine that calls from a loop calls this before all else, since the listener could not wait
   * there for {@link Logs#open} to return.
   */
  default void opened(ReplicatedLog log) {}

  /** The next committed entry. Indexes rise, but may skip. The bytes must not change afterwards. */
  void committed(long index, ByteBuffer entry);

  /** Holds back a log that runs ahead of replay: the next entry must wait until this is done. */
  default CompletableFuture<Void> roomForEntry() {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * This replica leads, and every entry of earlier terms has been passed to {@link #committed}. It
   * may come again for the same term, after {@link #stoppedLeading}.
   */
  void beganLeading(long term);

  /**
   * Proposals and confirmations still open may never be heard of again. If the replica in fact
   * still leads, {@link #beganLeading} follows. It may come twice in a row.
   */
  void stoppedLeading();

  /** What {@link ReplicatedLog#leader} says has changed. */
  default void leaderChanged() {}

  /**
   * Puts the state, as of exactly the entries passed so far, into the folder as plain synced files.
   * Further entries may be passed as soon as this returns. A file whose name ends in {@code .sst}
   * or {@code .blob} never changes, and may be a hard link. Cancelling the future calls this
   * snapshot off.
   */
  CompletableFuture<Void> saveSnapshot(Path folder);

  /**
   * Replaces the state by the snapshot's, before any further entry is passed. It fails with a
   * {@link DamagedDataException} if the snapshot cannot be trusted.
   */
  CompletableFuture<Void> loadSnapshot(Path folder);

  /**
   * Reads the snapshot's tables against their checksums, on any thread. The snapshot may be deleted
   * meanwhile, which is no damage.
   *
   * @throws DamagedDataException if one is not what was written
   */
  void checkSnapshot(Path folder);

  /**
   * Asked once the replica keeps up, and would ask for its shard back. While it says no, that
   * waits. The replica may still be elected.
   */
  boolean isReadyToLead();

  /**
   * Whether the best log holds all that the databases know to have been committed. It is asked when
   * a majority of the voters may have old disks, again and again until it says yes or an operator
   * overrides it. Meanwhile the replica takes no part. It must not block.
   */
  default boolean databasesAllow(Doubt doubt) {
    return true;
  }

  /** See {@link io.fencepost.raft.RaftHost#witnesses}. It must not block. */
  default ByteString witnesses() {
    return ByteString.EMPTY;
  }

  /**
   * The same, for a replica that was away until then. Databases that are silent hold it up only
   * briefly. It must not block.
   *
   * @param isBest no log of a majority goes further, so a mark beyond it shows a loss
   */
  default Glance glanceAt(Position log, boolean isBest, long backSinceNanos) {
    return Glance.PASSES;
  }

  /**
   * An earlier process of this boot got its last entry in that term, with the clocks that far
   * apart.
   */
  default void recallClock(long term, long wallAheadMillis) {}

  /** The furthest entry that {@link #databasesAllow} has seen a mark of. It must not block. */
  default Position furthestMark() {
    return Position.NONE;
  }

  /** Asked while a leader lets its log grow for a follower's sake. It must not block. */
  default boolean hasRoomForLog() {
    return true;
  }

  /**
   * The group has no replica here any more: it has stopped, and its folder holds a tombstone at
   * most, which must stay. The owner deletes its state, and may then open the group anew. It comes
   * last, on a thread that may wait.
   */
  default void removed() {}

  /**
   * The same for a replica that has met damage, and stays on this node. The owner drops what it has
   * built from the log, and is then told that the group is wanted.
   */
  default void closed() {
    removed();
  }
}
