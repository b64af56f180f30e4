package io.fencepost.harness.fault;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;

/** The changes to one file that were never synced, as the shim's undo.c recorded them. */
final class UndoJournal implements AutoCloseable {
  private static final int HEADER_BYTES = 4 * Long.BYTES;
  private static final int BLOCK_BYTES = 4096;
  private static final int INNODB_PAGE_BYTES = 16_384;

  /** Before it, the file had {@code oldSize}, and held the journal's bytes at {@code offset}. */
  private record Change(long journalOffset, long oldSize, long offset, long length) {}

  private final FileChannel journal;
  private final List<Change> unsynced = new ArrayList<>();

  /** Cuts off a record that a kill left half written; its change had not begun. */
  UndoJournal(Path path) throws IOException {
    journal = FileChannel.open(path, READ, WRITE);
    long position = 0;
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.nativeOrder());
    while (journal.read(header.clear(), position) == HEADER_BYTES) {
      long syncedUntil = header.flip().getLong();
      position += HEADER_BYTES;
      Change change = new Change(position, header.getLong(), header.getLong(), header.getLong());
      if (position + change.length > journal.size()) {
        position -= HEADER_BYTES;
        break;
      }
      position += change.length;
      if (syncedUntil > 0) {
        unsynced.removeIf(earlier -> earlier.journalOffset <= syncedUntil);
      } else {
        unsynced.add(change);
      }
    }
    journal.truncate(position);
  }

  /**
   * Takes the changes back.
   *
   * @param keptShare the share of unsynced blocks that happen to have reached the disk, in no order
   */
  void undo(Path path, double keptShare, Random random) throws IOException {
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      long size = file.size();
      if (unsynced.isEmpty() || size == 0) {
        return;
      }
      long syncedSize = unsynced.get(0).oldSize;
      // What a truncation removed is no longer there to be kept.
      double share = onlyGrew(size) ? keptShare : 0;
      long salt = random.nextLong();
      long whole = isInnoDbTable(path) ? INNODB_PAGE_BYTES / BLOCK_BYTES : 0;
      LongPredicate lost =
          block -> new SplittableRandom(salt + (block < whole ? 0 : block)).nextDouble() >= share;
      for (int i = unsynced.size() - 1; i >= 0; i--) {
        restore(file, unsynced.get(i), lost);
      }
      long newSize = share == 0 ? syncedSize : random.nextLong(syncedSize, size + 1);
      file.truncate(newSize);
      for (long at = syncedSize; at < newSize; at = endOfBlock(at)) {
        if (lost.test(at / BLOCK_BYTES)) {
          file.write(ByteBuffer.allocate((int) (Math.min(endOfBlock(at), newSize) - at)), at);
        }
      }
    }
  }

  /** MariaDB cannot always repair their first page, so that is not torn. See journal/bugs.md. */
  private static boolean isInnoDbTable(Path file) {
    return file.toString().endsWith(".ibd") || file.endsWith("ibdata1");
  }

  private boolean onlyGrew(long size) {
    for (int i = unsynced.size() - 1; i >= 0; i--) {
      if (unsynced.get(i).oldSize > size) {
        return false;
      }
      size = unsynced.get(i).oldSize;
    }
    return true;
  }

  private void restore(FileChannel file, Change change, LongPredicate lost) throws IOException {
    long end = change.offset + change.length;
    for (long at = change.offset; at < end; at = endOfBlock(at)) {
      if (lost.test(at / BLOCK_BYTES)) {
        ByteBuffer old = ByteBuffer.allocate((int) (Math.min(endOfBlock(at), end) - at));
        journal.read(old, change.journalOffset + at - change.offset);
        file.write(old.flip(), at);
      }
    }
  }

  private static long endOfBlock(long offset) {
    return (offset / BLOCK_BYTES + 1) * BLOCK_BYTES;
  }

  @Override
  public void close() throws IOException {
    journal.close();
  }
}
