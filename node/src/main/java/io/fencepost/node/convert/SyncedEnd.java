package io.fencepost.node.convert;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fencepost.node.base.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A second place that says how far the log was synced. In the log itself, damage to the last batch
 * looks like a torn write, and a file that was cut short looks like one that ended there.
 *
 * <p>It is written after each sync of the log, so it is never ahead, and one that is missing or
 * torn merely says nothing. It holds a segment's sequence (8 bytes), the bytes synced in that (4),
 * and their CRC-32C (4). The log's writer owns it.
 */
public final class SyncedEnd implements AutoCloseable {
  private static final int CHECKSUM_AT = Long.BYTES + Integer.BYTES;
  private static final int BYTES = CHECKSUM_AT + Integer.BYTES;

  /** A place in the log's files. The end only ever moves on, since a cut is a record too. */
  public record Position(long segment, int offset) {
    public static final Position START = new Position(0, 0);

    boolean isBefore(Position other) {
      return segment != other.segment ? segment < other.segment : offset < other.offset;
    }
  }

  private final FileChannel channel;

  /** Returns once the file and its name are durable. */
  public SyncedEnd(Path file, Position end) throws IOException {
    channel = FileChannel.open(file, CREATE, WRITE);
    try {
      write(end);
      DurableFiles.sync(file.resolveSibling("."));
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  public static Position read(Path file) throws IOException {
    if (!Files.exists(file) || Files.size(file) != BYTES) {
      return Position.START;
    }
    ByteBuffer fields = ByteBuffer.wrap(Files.readAllBytes(file));
    return fields.getInt(CHECKSUM_AT) == checksum(fields)
        ? new Position(fields.getLong(), fields.getInt())
        : Position.START;
  }

  /** Returns once it is durable: the power cut that damages a last batch must not take this too. */
  public void write(Position end) throws IOException {
    ByteBuffer fields = ByteBuffer.allocate(BYTES).putLong(end.segment()).putInt(end.offset());
    fields.putInt(checksum(fields)).flip();
    while (fields.hasRemaining()) {
      channel.write(fields, fields.position());
    }
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static int checksum(ByteBuffer fields) {
    CRC32C crc = new CRC32C();
    crc.update(fields.array(), 0, CHECKSUM_AT);
    return (int) crc.getValue();
  }
}
