package io.fencepost.node.shard;

import com.google.common.primitives.Doubles;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.state.Backlog;
import io.fencepost.node.health.Room;
import io.fencepost.node.storage.StateStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives back the disk that one replica's backlogs no longer need. RocksDB drops deleted rows only
 * as new ones are written, and on a disk that is nearly full none is.
 *
 * <p>It compares the files with what is queued. So it does not matter whether the rows were
 * delivered, discarded or split off, or whether that was before a restart. One thread at a time
 * calls it.
 */
final class Reclaimer {
  private static final long LEAST_WORTH_BYTES = 1 << 20;
  private static final double WORTH_SHARE_OF_FREE = 0.02;

  /** How much may be rewritten for each byte that is freed, while writes are refused. */
  private static final int EFFORT_WHEN_SHORT = 8;

  /** A queue counts the characters of an entity's name, and UTF-8 takes up to three for each. */
  private static final double MOST_FILE_BYTES_PER_BYTE = 3;

  /** A backlog's files just after a compaction, when all that they held was needed. */
  private record Compacted(long fileBytes, long queuedBytes) {
    static final Compacted NEVER = new Compacted(0, 0);

    double fileBytesPerByte() {
      double perByte = queuedBytes == 0 ? 1 : (double) fileBytes / queuedBytes;
      return Doubles.constrainToRange(perByte, 1, MOST_FILE_BYTES_PER_BYTE);
    }

    /** A deletion shows in the files only once it is flushed, which nothing else may cause. */
    boolean stillHolds(long fileBytesNow, long queuedBytesNow) {
      return fileBytesNow == fileBytes && queuedBytesNow >= queuedBytes;
    }
  }

  private final StateStore store;
  private final Map<Integer, Compacted> byDatabase = new HashMap<>();

  Reclaimer(StateStore store) {
    this.store = store;
  }

  /**
   * Compacts one backlog at most, since that changes the room. It may take minutes. If none is due,
   * it merges the small files that backups leave.
   *
   * @param queuedBytes by the id of each database that the shard has
   */
  void compactIfDue(Map<Integer, Long> queuedBytes, Room room) {
    int beyond = queuedBytes.keySet().stream().mapToInt(id -> id).max().orElse(0) + 1;
    for (int database = 0; database <= beyond; database++) {
      byte[] from = Backlog.prefix(database);
      byte[] until = Backlog.prefix(database == beyond ? Integer.MAX_VALUE : database + 1);
      long queued = queuedBytes.getOrDefault(database, 0L);
      Compacted last = byDatabase.getOrDefault(database, Compacted.NEVER);
      long held = store.fileBytes(Table.BACKLOG, from, until);
      long needed = (long) (queued * last.fileBytesPerByte());
      if (!last.stillHolds(held, queued) && isDue(held - needed, needed, room)) {
        store.compact(Table.BACKLOG, from, until);
        store.compact(Table.BACKLOG_TIMES, from, until);
        long left = store.fileBytes(Table.BACKLOG, from, until);
        byDatabase.put(database, new Compacted(left, queued));
        return;
      }
    }
    store.mergeSmallTables(room.spareBytes() / 8);
  }

  /** A file that compaction has let go of takes its room until the next snapshot. */
  boolean wantsSnapshot(Room room) {
    return store.bytesOnlyInSnapshot() > worthBytes(room);
  }

  /** What is still needed is written anew before anything is freed, and so must fit. */
  private static boolean isDue(long deadBytes, long neededBytes, Room room) {
    return deadBytes > worthBytes(room)
        && deadBytes * (room.isShort() ? EFFORT_WHEN_SHORT : 1) >= neededBytes
        && neededBytes <= (room.isShort() ? room.freeBytes() : room.spareBytes()) / 2;
  }

  private static long worthBytes(Room room) {
    return Math.max(LEAST_WORTH_BYTES, (long) (room.spareBytes() * WORTH_SHARE_OF_FREE));
  }
}
