package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkArgument;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.storage.memory.Buffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * What a segment is made of.
 *
 * <pre>
 * | CRC-32C of the rest: 4 | key length: 2 | value length: 4 | depth in its chain: 1 |
 * | the version that it follows, or 0: 8 | version: 8 | key | value | zeros to 16 bytes |
 * </pre>
 */
final class Rows {
  static final int ALIGNMENT = 16;
  static final int HEADER_BYTES = 27;

  private static final int KEY_LENGTH_AT = 4;
  private static final int VALUE_LENGTH_AT = 6;
  private static final int DEPTH_AT = 10;
  private static final int FOLLOWS_AT = 11;
  private static final int VERSION_AT = 19;

  /** A row at depth 0 holds a whole record, and follows nothing. */
  record Row(byte[] key, int depth, long follows, long version, byte[] value) {
    int length() {
      return Rows.length(key.length, value.length);
    }

    Row withValue(byte[] shorter) {
      return new Row(key, depth, follows, version, shorter);
    }
  }

  private Rows() {}

  static void write(byte[] rows, int offset, Row row) {
    ByteBuffer buffer = ByteBuffer.wrap(rows).position(offset + KEY_LENGTH_AT);
    buffer.putShort((short) row.key().length).putInt(row.value().length).put((byte) row.depth());
    buffer.putLong(row.follows()).putLong(row.version()).put(row.key()).put(row.value());
    finish(buffer, offset, row.length());
  }

  /** Whether the bytes before that end are enough to check the row, going by its header. */
  static boolean isWholeBefore(int end, byte[] rows, int offset) {
    return end - offset >= HEADER_BYTES
        && end - offset >= length(keyLength(rows, offset), valueLength(rows, offset));
  }

  private static int keyLength(byte[] rows, int offset) {
    return ByteBuffer.wrap(rows).getShort(offset + KEY_LENGTH_AT);
  }

  static Fingerprint fingerprint(byte[] rows, int offset) {
    int keyBytes = ByteBuffer.wrap(rows).getShort(offset + KEY_LENGTH_AT);
    return Fingerprint.of(rows, offset + HEADER_BYTES, keyBytes);
  }

  /** Of the first row, which must be whole. */
  static byte[] key(byte[] rows) {
    checkedLength(rows, 0);
    int keyBytes = ByteBuffer.wrap(rows).getShort(KEY_LENGTH_AT);
    return Arrays.copyOfRange(rows, HEADER_BYTES, HEADER_BYTES + keyBytes);
  }

  /** Of a row that has been checked. */
  static Row read(byte[] rows, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(rows);
    int keyAt = offset + HEADER_BYTES;
    int valueAt = keyAt + buffer.getShort(offset + KEY_LENGTH_AT);
    return new Row(
        Arrays.copyOfRange(rows, keyAt, valueAt),
        depth(rows, offset),
        buffer.getLong(offset + FOLLOWS_AT),
        version(rows, offset),
        Arrays.copyOfRange(rows, valueAt, valueAt + buffer.getInt(offset + VALUE_LENGTH_AT)));
  }

  /** Of a row that has been checked. */
  static Parts parts(byte[] rows, int offset) {
    return Parts.of(
        rows, offset + HEADER_BYTES + keyLength(rows, offset), valueLength(rows, offset));
  }

  /** Gives a row that has been checked a value that is no longer. Returns its new length. */
  static int shorten(byte[] rows, int offset, Buffer value) {
    checkArgument(value.length <= valueLength(rows, offset), "The value has grown");
    int keyBytes = keyLength(rows, offset);
    ByteBuffer buffer = ByteBuffer.wrap(rows).putInt(offset + VALUE_LENGTH_AT, value.length);
    buffer.position(offset + HEADER_BYTES + keyBytes).put(value.bytes, 0, value.length);
    return finish(buffer, offset, length(keyBytes, value.length));
  }

  private static int finish(ByteBuffer afterValue, int offset, int length) {
    Arrays.fill(afterValue.array(), afterValue.position(), offset + length, (byte) 0);
    afterValue.putInt(offset, checksum(afterValue.array(), offset, length));
    return length;
  }

  static long follows(byte[] rows, int offset) {
    return ByteBuffer.wrap(rows).getLong(offset + FOLLOWS_AT);
  }

  static int valueLength(byte[] rows, int offset) {
    return ByteBuffer.wrap(rows).getInt(offset + VALUE_LENGTH_AT);
  }

  static int depth(byte[] rows, int offset) {
    return rows[offset + DEPTH_AT];
  }

  static long version(byte[] rows, int offset) {
    return ByteBuffer.wrap(rows).getLong(offset + VERSION_AT);
  }

  /**
   * The values of rows that must be whole, and must be that key's chain up to that version with
   * nothing missing. Overwrites the rows.
   */
  static Buffer joinValues(byte[] rows, byte[] key, long version) {
    return joinValues(rows, key, 0, version);
  }

  /** The same for the end of a chain, which must follow that version. */
  static Buffer joinValues(byte[] rows, byte[] key, long follows, long version) {
    ByteBuffer buffer = ByteBuffer.wrap(rows);
    int joined = 0;
    long reached = follows;
    for (int offset = 0; offset < rows.length; ) {
      int length = checkedLength(rows, offset);
      int valueAt = offset + HEADER_BYTES + buffer.getShort(offset + KEY_LENGTH_AT);
      if (buffer.getLong(offset + FOLLOWS_AT) != reached
          || !Arrays.equals(rows, offset + HEADER_BYTES, valueAt, key, 0, key.length)) {
        throw misplaced();
      }
      reached = version(rows, offset);
      int valueBytes = buffer.getInt(offset + VALUE_LENGTH_AT);
      System.arraycopy(rows, valueAt, rows, joined, valueBytes);
      joined += valueBytes;
      offset += length;
    }
    if (reached != version) {
      throw misplaced();
    }
    Buffer values = Buffer.around(rows);
    values.length = joined;
    return values;
  }

  static DamagedDataException damaged() {
    return new DamagedDataException("a record does not match its checksum");
  }

  static DamagedDataException misplaced() {
    return new DamagedDataException("a record is not where it was written");
  }

  private static int length(int keyBytes, int valueBytes) {
    return HEADER_BYTES + keyBytes + valueBytes + ALIGNMENT - 1 & -ALIGNMENT;
  }

  static int checkedLength(byte[] rows, int offset) {
    int room = rows.length - offset;
    if (room >= HEADER_BYTES) {
      ByteBuffer buffer = ByteBuffer.wrap(rows);
      int keyBytes = buffer.getShort(offset + KEY_LENGTH_AT);
      int valueBytes = buffer.getInt(offset + VALUE_LENGTH_AT);
      int depth = depth(rows, offset);
      int length = length(keyBytes, valueBytes);
      boolean fits = keyBytes >= 0 && valueBytes >= 0 && valueBytes < room && length <= room;
      boolean ofAChain = depth >= 0 && depth < Chain.MAX_ROWS && version(rows, offset) > 0;
      if (fits && ofAChain && buffer.getInt(offset) == checksum(rows, offset, length)) {
        return length;
      }
    }
    throw damaged();
  }

  private static int checksum(byte[] rows, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(rows, offset + KEY_LENGTH_AT, length - KEY_LENGTH_AT);
    return (int) crc.getValue();
  }
}
