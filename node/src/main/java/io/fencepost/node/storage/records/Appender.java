package io.fencepost.node.storage.records;

import com.google.common.primitives.Longs;
import io.fencepost.node.storage.records.Rows.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.BooleanSupplier;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Fills one segment's file, in small synced steps at the node's {@link Pace}. Rows gather in a
 * buffer of the calling thread, so a task that appends must flush before it ends.
 */
final class Appender {
  /** With room for the row that completes a step. */
  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[2 * Pace.STEP_BYTES]);

  /**
   * Urgent work takes so many steps for each sync, one for every 3 ms that the last sync took. On a
   * disk whose syncs take 50 ms, a thread would otherwise write only 5 MB a second, and every shard
   * would wait for that (journal/spare-time.md).
   */
  private static final int MOST_STEPS_A_SYNC = Integer.getInteger("step", 16);

  private static final long SYNC_NANOS_A_STEP = 3_000_000;

  private static final byte[] NO_BUFFER = {};

  final Segment segment;

  private final SegmentFiles files;
  private final Pace pace;
  private final long expectedBytes;
  private final BooleanSupplier urgent;
  private final Checksum checksum = Checksums.begin();
  private @Nullable FileChannel file;
  private byte[] buffer = NO_BUFFER;
  private int bufferedBytes;
  private int writtenBytes;
  private int syncedBytes;
  private long stepsASync = 1;

  /**
   * @param urgent while it is true, there are no pauses, and a slow disk gets fewer syncs
   */
  Appender(
      Segment segment, SegmentFiles files, Pace pace, long expectedBytes, BooleanSupplier urgent) {
    this.segment = segment;
    this.files = files;
    this.pace = pace;
    this.expectedBytes = Math.min(expectedBytes, Segment.FULL_BYTES);
    this.urgent = urgent;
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
      int step = left < 2 * Pace.STEP_BYTES ? left : Pace.STEP_BYTES;
      int written = file().write(ByteBuffer.wrap(buffer, done, step), writtenBytes);
      done += written;
      writtenBytes += written;
      if (writtenBytes - syncedBytes >= stepsASync * Pace.STEP_BYTES) {
        sync();
      }
    }
    bufferedBytes = 0;
    buffer = NO_BUFFER;
  }

  /** Returns once the file is durable. A segment without rows has none. */
  void finish() throws IOException {
    flush();
    if (writtenBytes > 0) {
      file().truncate(writtenBytes);
      sync();
      segment.finished(writtenBytes, checksum.getValue());
    }
  }

  private void sync() throws IOException {
    boolean isUrgent = urgent.getAsBoolean();
    if (!isUrgent) {
      pace.awaitTurn();
    }
    long beganNanos = System.nanoTime();
    file().force(false);
    long steps = isUrgent ? (System.nanoTime() - beganNanos) / SYNC_NANOS_A_STEP : 1;
    stepsASync = Longs.constrainToRange(steps, 1, MOST_STEPS_A_SYNC);
    syncedBytes = writtenBytes;
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file = files.open(segment.file, expectedBytes);
      segment.readFrom(file);
    }
    return file;
  }

  private void makeRoomFor(int length) throws IOException {
    if (bufferedBytes >= Pace.STEP_BYTES || bufferedBytes + length > buffer.length) {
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
