package io.fencepost.node.storage.records;

import io.fencepost.node.replication.DamagedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * What a segment is made of.
 *
 * <pre>
 * | CRC-32C of the rest: 4 | key length: 2 | value length: 4 | key | value | zeros to 16 bytes |
 * </pre>
 */
final class Rows {
  static final int ALIGNMENT = 16;

  private static final int KEY_LENGTH_AT = 4;
  private static final int VALUE_LENGTH_AT = 6;
  private static final int HEADER_BYTES = 10;

  interface Visitor {
    void visit(int offset, int length);
  }

  private Rows() {}

  static int length(int keyBytes, int valueBytes) {
    return HEADER_BYTES + keyBytes + valueBytes + ALIGNMENT - 1 & -ALIGNMENT;
  }

  /** Into bytes that are still zero. */
  static void write(byte[] rows, int offset, byte[] key, byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(rows).position(offset + KEY_LENGTH_AT);
    buffer.putShort((short) key.length).putInt(value.length).put(key).put(value);
    buffer.putInt(offset, checksum(rows, offset, length(key.length, value.length)));
  }

  /** Checks every row, and visits them in order. */
  static void forEach(byte[] rows, Visitor visitor) {
    for (int offset = 0; offset < rows.length; ) {
      int length = checkedLength(rows, offset);
      visitor.visit(offset, length);
      offset += length;
    }
  }

  static Fingerprint fingerprint(byte[] rows, int offset) {
    int keyBytes = ByteBuffer.wrap(rows).getShort(offset + KEY_LENGTH_AT);
    return Fingerprint.of(rows, offset + HEADER_BYTES, keyBytes);
  }

  /** Of a single row, which must be whole and must be that key's. */
  static byte[] value(byte[] row, byte[] key) {
    checkedLength(row, 0);
    ByteBuffer header = ByteBuffer.wrap(row);
    int valueAt = HEADER_BYTES + header.getShort(KEY_LENGTH_AT);
    if (!Arrays.equals(row, HEADER_BYTES, valueAt, key, 0, key.length)) {
      throw new DamagedDataException("a record is not where it was written");
    }
    return Arrays.copyOfRange(row, valueAt, valueAt + header.getInt(VALUE_LENGTH_AT));
  }

  private static int checkedLength(byte[] rows, int offset) {
    int room = rows.length - offset;
    if (room >= ALIGNMENT) {
      ByteBuffer buffer = ByteBuffer.wrap(rows);
      int keyBytes = buffer.getShort(offset + KEY_LENGTH_AT);
      int valueBytes = buffer.getInt(offset + VALUE_LENGTH_AT);
      int length = length(keyBytes, valueBytes);
      boolean fits = keyBytes >= 0 && valueBytes >= 0 && valueBytes < room && length <= room;
      if (fits && buffer.getInt(offset) == checksum(rows, offset, length)) {
        return length;
      }
    }
    throw new DamagedDataException("a record does not match its checksum");
  }

  private static int checksum(byte[] rows, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(rows, offset + KEY_LENGTH_AT, length - KEY_LENGTH_AT);
    return (int) crc.getValue();
  }
}
