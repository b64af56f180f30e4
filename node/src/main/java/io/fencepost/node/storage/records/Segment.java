package io.fencepost.node.storage.records;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.fencepost.node.replication.DamagedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A run of rows: filled in memory by one thread, and written once to a file that never changes when
 * it is whole. Any thread may read a row whose place it has from the {@link Index}.
 */
final class Segment {
  static final int FULL_BYTES = 8 << 20;

  /**
   * The intent log shares the disk, and its syncs wait for whatever was written before them. So
   * rows go out as they come, in small steps, and in larger ones only when the writer is behind.
   */
  private static final int STEP_BYTES = 256 << 10;

  private static final int MAX_SYNC_BYTES = 4 * STEP_BYTES;

  final int handle;
  final Path file;

  /** Of the rows that the index points to. */
  final AtomicInteger liveBytes = new AtomicInteger();

  private volatile byte @Nullable [] memory;
  private volatile @Nullable FileChannel channel;
  private volatile int bytes;
  private @Nullable FileChannel growing;
  private int writtenBytes;

  Segment(int handle, Path file) {
    this.handle = handle;
    this.file = file;
  }

  int bytes() {
    return bytes;
  }

  boolean isOnDisk() {
    return channel != null;
  }

  long append(Rows.Row row) {
    Rows.write(roomFor(row.length()), bytes, row);
    return advance(row.length());
  }

  long appendCopy(byte[] rows, int offset, int length) {
    System.arraycopy(rows, offset, roomFor(length), bytes, length);
    return advance(length);
  }

  /** False if the segment has been deleted, which means that the row has a new place. */
  boolean read(long place, byte[] into, int at) {
    int offset = Place.offset(place);
    byte[] inMemory = memory;
    if (inMemory != null) {
      System.arraycopy(inMemory, offset, into, at, Place.length(place));
      return true;
    }
    ByteBuffer row = ByteBuffer.wrap(into, at, Place.length(place));
    try {
      while (row.hasRemaining()) {
        if (requireNonNull(channel).read(row, offset + row.position() - at) < 0) {
          throw new DamagedDataException(file + " has been cut short");
        }
      }
      return true;
    } catch (ClosedChannelException deleted) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the row at that place is the one that completed a step. */
  static boolean completesStep(long place) {
    return Place.offset(place) % STEP_BYTES + Place.length(place) >= STEP_BYTES;
  }

  /** Writes the steps that are complete. The same thread must call {@link #writeOut} at the end. */
  void writeSteps() throws IOException {
    writeUpTo(bytes / STEP_BYTES * STEP_BYTES);
  }

  void writeOut() throws IOException {
    writeUpTo(bytes);
    requireNonNull(growing).close();
    openFile();
    memory = null;
  }

  void openFile() throws IOException {
    bytes = (int) Files.size(file);
    channel = FileChannel.open(file, READ);
  }

  /** A file that has lost whole rows passes every checksum. */
  void checkLength() throws IOException {
    if (Files.size(file) != bytes) {
      throw new DamagedDataException(file + " is not as long as it was written");
    }
  }

  void close() throws IOException {
    FileChannel open = channel == null ? growing : channel;
    if (open != null) {
      open.close();
    }
  }

  private void writeUpTo(int end) throws IOException {
    if (growing == null) {
      growing = FileChannel.open(file, CREATE_NEW, WRITE);
    }
    while (writtenBytes < end) {
      int length = Math.min(MAX_SYNC_BYTES, end - writtenBytes);
      writtenBytes += growing.write(ByteBuffer.wrap(requireNonNull(memory), writtenBytes, length));
      growing.force(false);
    }
  }

  private byte[] roomFor(int length) {
    byte[] rows = memory;
    if (rows == null) {
      rows = new byte[Math.max(FULL_BYTES, length)];
      memory = rows;
    }
    return rows;
  }

  private long advance(int length) {
    long place = Place.of(handle, bytes, length);
    bytes = Place.offset(place) + length;
    liveBytes.addAndGet(length);
    return place;
  }
}
