package io.fencepost.node.storage.records;

import io.fencepost.node.storage.records.Rows.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Fills one segment's file, and waits for no disk until it is finished. Rows gather in a buffer of
 * the calling thread, so a task that appends must flush before it ends.
 */
final class Appender {
  private static final int STEP_BYTES = WriteBack.STEP_BYTES;

  /** With room for the row that completes a step. */
  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[2 * STEP_BYTES]);

  private static final byte[] NO_BUFFER = {};

  final Segment segment;

  private final SegmentFiles files;
  private final WriteBack writeBack;
  private final long expectedBytes;
  private final Checksum checksum = Checksums.begin();
  private @Nullable FileChannel file;
  private byte[] buffer = NO_BUFFER;
  private int bufferedBytes;
  private int writtenBytes;

  Appender(Segment segment, SegmentFiles files, WriteBack writeBack, long expectedBytes) {
    this.segment = segment;
    this.files = files;
    this.writeBack = writeBack;
    this.expectedBytes = Math.min(expectedBytes, Segment.FULL_BYTES);
  }

  /** An empty one takes a row of any size. */
  boolean hasRoomFor(int length) {
    int bytes = writtenBytes + bufferedBytes;
    return bytes == 0 || bytes + length <= Segment.FULL_BYTES;
  }

  /** Returns the row's place, where it can be read after the next flush. */
  long append(Row row) throws IOException {
    makeRoomFor(row.length());
    Rows.write(buffer, bufferedBytes, row);
    return advance(row.length());
  }

  long appendCopy(byte[] rows, int offset, int length) throws IOException {
    makeRoomFor(length);
    System.arraycopy(rows, offset, buffer, bufferedBytes, length);
    return advance(length);
  }

  void flush() throws IOException {
    checksum.update(buffer, 0, bufferedBytes);
    for (int done = 0; done < bufferedBytes; ) {
      int left = bufferedBytes - done;
      int step = left < 2 * STEP_BYTES ? left : STEP_BYTES;
      int written = file().write(ByteBuffer.wrap(buffer, done, step), writtenBytes);
      done += written;
      writtenBytes += written;
    }
    bufferedBytes = 0;
    buffer = NO_BUFFER;
  }

  /** Returns once the file is durable. A segment without rows has none. */
  void finish(boolean urgent) throws IOException {
    if (end()) {
      writeBack.now(segment.file, segment.handOver(), urgent);
    }
  }

  /** Returns at once. {@link Segment#durable} says when the disk has the file. */
  void finishLater() throws IOException {
    if (end()) {
      segment.durable = writeBack.later(segment.file, segment.handOver());
    }
  }

  private boolean end() throws IOException {
    flush();
    if (writtenBytes > 0) {
      file().truncate(writtenBytes);
      segment.finished(writtenBytes, checksum.getValue());
    }
    return writtenBytes > 0;
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file = files.open(segment.file, expectedBytes);
      segment.writtenThrough(file);
    }
    return file;
  }

  private void makeRoomFor(int length) throws IOException {
    if (bufferedBytes >= STEP_BYTES || bufferedBytes + length > buffer.length) {
      flush();
      buffer = length <= BUFFERS.get().length ? BUFFERS.get() : new byte[length];
    }
  }

  private long advance(int length) {
    long place = Place.of(segment.handle, writtenBytes + bufferedBytes, length);
    bufferedBytes += length;
    return place;
  }
}
