package io.fencepost.node.storage.records;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.FailedReadException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A run of rows in a file. Once an {@link Appender} has finished it, the file does not change while
 * the segment or a snapshot has it. Any thread may read a row whose place it has from the {@link
 * Index}.
 */
final class Segment {
  static final int FULL_BYTES = 8 << 20;

  final int handle;
  final Path file;

  /** Of the rows that the index points to, less the values that later rows have replaced. */
  final AtomicInteger liveBytes = new AtomicInteger();

  /** The cleaner's own: it has moved every live row that lies before this offset. */
  int cleanedUntil;

  /** The cleaner is to replace it, however much of it is live. */
  volatile boolean isCondemned;

  /** Of a segment that is finished. It fails if the disk does. */
  volatile CompletableFuture<Void> durable = CompletableFuture.completedFuture(null);

  private volatile @Nullable FileChannel channel;
  private volatile @Nullable FileChannel writing;
  private volatile int bytes;
  private volatile long checksum = Checksums.UNKNOWN;

  Segment(int handle, Path file) {
    this.handle = handle;
    this.file = file;
  }

  /** 0 until it is finished. */
  int bytes() {
    return bytes;
  }

  long checksum() {
    return checksum;
  }

  /** False if the segment has been retired, which means that the row has a new place. */
  boolean read(long place, byte[] into, int at) {
    int offset = Place.offset(place);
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
      throw new UncheckedIOException(new FailedReadException(e));
    }
  }

  void writtenThrough(FileChannel open) throws IOException {
    writing = open;
    channel = FileChannel.open(file, READ);
  }

  /** What it was written through, which a snapshot may need synced even after this has closed. */
  FileChannel handOver() {
    FileChannel open = requireNonNull(writing);
    writing = null;
    return open;
  }

  void finished(int itsBytes, long itsChecksum) {
    bytes = itsBytes;
    checksum = itsChecksum;
  }

  /** Makes this a second name of a file that has been written. */
  void linkTo(Path written, long itsChecksum) throws IOException {
    checksum = itsChecksum;
    Files.createLink(file, written);
    bytes = (int) Files.size(file);
    channel = FileChannel.open(file, READ);
  }

  /** All of the file, which must be what was written. */
  void readFile(RowFile.Visitor visitor) throws IOException {
    checksum = RowFile.read(file, checksum, visitor);
  }

  /** Finds a file that has lost whole rows, without reading it. */
  void checkLength() throws IOException {
    if (Files.size(file) != bytes) {
      throw new DamagedDataException(file + " is not as long as it was written");
    }
  }

  void close() throws IOException {
    for (FileChannel open : Arrays.asList(channel, writing)) {
      if (open != null) {
        open.close();
      }
    }
  }
}
