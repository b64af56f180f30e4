package io.fencepost.node.storage.records;

import io.fencepost.node.base.FailedReadException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.Checksum;

/** Reads a file of rows from end to end, through a small buffer of the calling thread. */
final class RowFile {
  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[256 << 10]);

  /** Is shown a row that has passed its check. It may change the row's bytes, but not keep them. */
  interface Visitor {
    void visit(byte[] rows, int offset, int length, int offsetInFile) throws IOException;
  }

  private RowFile() {}

  /**
   * Returns the file's checksum. That is compared with the expected one only at the end, so nothing
   * may rest on the rows until then.
   */
  static long read(Path file, long expectedChecksum, Visitor visitor) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      long checksum = read(in, visitor);
      Checksums.verify(file, checksum, expectedChecksum);
      return checksum;
    }
  }

  static long read(InputStream in, Visitor visitor) throws IOException {
    Checksum checksum = Checksums.begin();
    byte[] rows = BUFFERS.get();
    int end = 0;
    int passedBytes = 0;
    for (int read; (read = fill(in, rows, end)) > 0; ) {
      checksum.update(rows, end, read);
      end += read;
      int offset = 0;
      while (Rows.isWholeBefore(end, rows, offset)) {
        int length = Rows.checkedLength(rows, offset);
        visitor.visit(rows, offset, length, passedBytes + offset);
        offset += length;
      }
      passedBytes += offset;
      end -= offset;
      System.arraycopy(rows, offset, rows, 0, end);
      if (end == rows.length) {
        rows = Arrays.copyOf(rows, 2 * end);
      }
    }
    if (end > 0) {
      throw Rows.damaged();
    }
    return checksum.getValue();
  }

  private static int fill(InputStream in, byte[] rows, int from) throws IOException {
    try {
      return in.read(rows, from, rows.length - from);
    } catch (ClosedChannelException stopping) {
      throw stopping;
    } catch (IOException e) {
      throw new FailedReadException(e);
    }
  }
}
