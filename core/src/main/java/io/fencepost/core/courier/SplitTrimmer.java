package io.fencepost.core.courier;

import io.fencepost.core.port.Workers;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Trims the entries that a split has left in a backlog, but that the other shard delivers. It reads
 * the backlog through twice, off the shard's thread: quickly to count them, so that the lag is soon
 * reported exactly, and then at a pace that leaves the log to updates (journal/split-backlog.md).
 *
 * <p>Nothing else adds or trims such entries, and one piece is under way at a time. So the count
 * stays true, and each entry is trimmed once. It needs nothing of the database.
 */
final class SplitTrimmer {
  private static final int ENTRIES_PER_COUNT = 50_000;
  private static final int ENTRIES_PER_TRIM = 500;

  /** The next entries after a key of the backlog, of which it keeps the other shard's. */
  private static final class Piece {
    final List<BacklogEntryId> foreign = new ArrayList<>();
    BacklogEntryId last;
    long foreignBytes;
    boolean reachedEnd;
    private int left;

    Piece(BacklogEntryId after, int most) {
      last = after;
      left = most;
    }

    /** Runs on a worker, which has this object to itself until it is done. */
    Piece read(Backlog backlog) {
      reachedEnd =
          backlog.readAfter(last.getEntity(), last.getToken(), entry -> take(backlog, entry));
      return this;
    }

    private boolean take(Backlog backlog, QueueEntry entry) {
      last = entry.toId();
      if (backlog.isForeign(entry.entity())) {
        foreign.add(last);
        foreignBytes += entry.bytes();
      }
      return --left > 0;
    }
  }

  private final ApplyQueue queue;
  private final Workers readers;
  private final ProgressLog log;
  private BacklogEntryId countedTo;
  private boolean counted;
  private boolean busy;
  private long entries;
  private long bytes;

  SplitTrimmer(ApplyQueue queue, Workers readers, ProgressLog log) {
    this.queue = queue;
    this.readers = readers;
    this.log = log;
    countedTo = queue.shedTo();
    counted = !queue.isShedding();
  }

  boolean isCounting() {
    return !counted;
  }

  /** How many of the other shard's entries the backlog is known to hold. */
  long entries() {
    return entries;
  }

  long bytes() {
    return bytes;
  }

  /** Begins the next piece, if the last is done. */
  void tick() {
    if (busy || !queue.isShedding()) {
      return;
    }
    if (counted) {
      read(new Piece(queue.shedTo(), ENTRIES_PER_TRIM), this::trim);
    } else {
      read(new Piece(countedTo, ENTRIES_PER_COUNT), this::count);
    }
  }

  private void read(Piece piece, Consumer<Piece> then) {
    Backlog backlog = queue.backlog();
    busy = true;
    readers.run(() -> piece.read(backlog), then);
  }

  private void count(Piece piece) {
    entries += piece.foreign.size();
    bytes += piece.foreignBytes;
    countedTo = piece.last;
    counted = piece.reachedEnd;
    busy = false;
  }

  private void trim(Piece piece) {
    Progress.Builder progress = Progress.newBuilder().setDatabase(queue.database().getId());
    progress.getShedBuilder().setTo(piece.last).setDone(piece.reachedEnd);
    log.add(
        progress.addAllConfirmedBacklog(piece.foreign).build(),
        () -> {
          entries -= piece.foreign.size();
          bytes -= piece.foreignBytes;
          busy = false;
        });
  }
}
