package io.fencepost.raft.log;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * One file of the log: two slots, and then batches, of which the first holds every replica's state.
 *
 * <p>After one sync, a batch that a power cut tore cannot be told from one that was acknowledged
 * and then damaged. So each is written twice, to its place and to the older slot, and nobody needs
 * to tell: a batch that is whole in neither was torn.
 */
final class Segment {
  final long sequence;

  /** Random, and in the file's name. It voids all that a reused file held. */
  final long stamp;

  final String name;
  final Disk.File file;
  private final int slotBytes;
  private volatile int end;
  private int nextSlot;

  Segment(long sequence, long stamp, Disk.File file, int slotBytes) {
    this.sequence = sequence;
    this.stamp = stamp;
    name = nameOf(sequence, stamp);
    this.file = file;
    this.slotBytes = slotBytes;
    end = firstOffset();
  }

  static String nameOf(long sequence, long stamp) {
    return sequence + "-" + Long.toHexString(stamp) + ".segment";
  }

  int firstOffset() {
    return 2 * slotBytes;
  }

  int end() {
    return end;
  }

  void foundEnd(int offset) {
    end = offset;
  }

  /** Writes and syncs it, and returns whether it fitted a slot. */
  boolean append(Batch batch) throws IOException {
    checkState(batch.offset() == end, "a batch for %s would lie at %s", batch.offset(), end);
    file.write(end, batch.bytes().duplicate());
    boolean fits = batch.length() <= slotBytes;
    if (fits) {
      file.write((long) nextSlot * slotBytes, batch.bytes().duplicate());
      nextSlot = 1 - nextSlot;
    }
    file.sync();
    end = Math.addExact(end, batch.length());
    return fits;
  }

  /**
   * Puts each whole slot back in its place, and syncs, since the last run may have ended before its
   * sync or with a failed one. Returns the highest number among them, or 0.
   */
  long restoreSlots() throws IOException {
    if (file.size() <= firstOffset()) {
      return 0; // It was cut short within the slots, and the older alone would pass for the end.
    }
    long highest = 0;
    for (int slot = 0; slot < 2; slot++) {
      Batch copy = Batch.decode(stamp, read((long) slot * slotBytes, slotBytes), 0);
      if (copy != null && copy.isWhole()) {
        file.write(copy.offset(), copy.bytes().duplicate());
        highest = Math.max(highest, copy.number());
      }
    }
    file.sync();
    return highest;
  }

  /** Shorter than asked for if the file is. */
  ByteBuffer read(long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(offset, bytes);
    return bytes.flip();
  }
}
