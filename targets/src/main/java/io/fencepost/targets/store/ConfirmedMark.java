package io.fencepost.targets.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How far RocksDB had synced, kept outside it. RocksDB takes damage anywhere in a recycled log for
 * a torn tail, and starts without all that follows.
 *
 * <p>It is synced after each of RocksDB's syncs and before any answer, and so is neither ahead of
 * those nor behind what was confirmed.
 */
final class ConfirmedMark implements AutoCloseable {
  private static final int BYTES = 2 * Long.BYTES;

  private final Path file;
  private @Nullable RandomAccessFile writer;

  ConfirmedMark(Path folder) {
    file = folder.resolve("confirmed");
  }

  /** A mark that is missing or torn says nothing. */
  void checkReachedBy(long recovered) throws IOException {
    ByteBuffer mark = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    if (mark.limit() == BYTES
        && mark.getLong(0) == ~mark.getLong(Long.BYTES)
        && mark.getLong(0) > recovered) {
      throw new IOException(
          "The store's files are damaged, and lack writes that it has confirmed. To start without those, delete %s. Then run `fencepost database rewind` and `fencepost database resync`."
              .formatted(file));
    }
  }

  void write(long sequence) throws IOException {
    if (writer == null) {
      writer = new RandomAccessFile(file.toFile(), "rwd"); // Each write is synced.
      try (FileChannel names = FileChannel.open(file.resolveSibling("."))) {
        names.force(true);
      }
    }
    writer.seek(0);
    writer.write(ByteBuffer.allocate(BYTES).putLong(sequence).putLong(~sequence).array());
  }

  @Override
  public void close() {
    try {
      if (writer != null) {
        writer.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
