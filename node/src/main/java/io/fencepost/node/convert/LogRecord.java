package io.fencepost.node.convert;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a segment is filled with, end to end.
 *
 * <pre>
 *  0  the segment's stamp (8 bytes)
 *  8  length of the body (4)
 * 12  CRC-32C of all that follows (4)
 * 16  where in the segment this record's batch began; all before that was synced (4)
 * 20  kind (1)
 * 21  index (8)
 * 29  term (8)
 * 37  body
 * </pre>
 *
 * @param body shared between threads, so its position must never move
 */
public record LogRecord(byte kind, long index, long term, ByteBuffer body) {
  /** An entry that a shard proposed. */
  public static final byte DATA = 1;

  /** An entry of JRaft's own, in its encoding. */
  public static final byte ENGINE = 2;

  /** No entry, but {@link LogBounds}. */
  public static final byte BOUNDS = 3;

  public static final int HEADER_BYTES = 37;
  private static final int LENGTH_AT = 8;
  private static final int CHECKSUM_AT = 12;
  private static final int BATCH_AT = 16;
  private static final int KIND_AT = 20;
  private static final int INDEX_AT = 21;
  private static final int TERM_AT = 29;

  public int bytes() {
    return HEADER_BYTES + body.remaining();
  }

  public ByteBuffer header(long stamp, int batchOffset) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(stamp).putInt(body.remaining()).putInt(0).putInt(batchOffset);
    header.put(kind).putLong(index).putLong(term);
    CRC32C crc = new CRC32C();
    crc.update(header.position(BATCH_AT));
    crc.update(body.duplicate());
    return header.putInt(CHECKSUM_AT, (int) crc.getValue()).flip();
  }

  /** Null unless a whole, intact record with that stamp begins there. It shares the bytes. */
  public static @Nullable LogRecord parse(ByteBuffer bytes, int offset, long stamp) {
    int room = bytes.limit() - offset - HEADER_BYTES;
    if (room < 0 || bytes.getLong(offset) != stamp) {
      return null;
    }
    int length = bodyBytes(bytes, offset);
    if (length < 0 || length > room) {
      return null;
    }
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(offset + BATCH_AT, HEADER_BYTES - BATCH_AT + length));
    if ((int) crc.getValue() != bytes.getInt(offset + CHECKSUM_AT)) {
      return null;
    }
    return new LogRecord(
        bytes.get(offset + KIND_AT),
        bytes.getLong(offset + INDEX_AT),
        bytes.getLong(offset + TERM_AT),
        bytes.slice(offset + HEADER_BYTES, length));
  }

  public static int bodyBytes(ByteBuffer bytes, int offset) {
    return bytes.getInt(offset + LENGTH_AT);
  }

  public static int batchOffset(ByteBuffer bytes, int offset) {
    return bytes.getInt(offset + BATCH_AT);
  }
}
