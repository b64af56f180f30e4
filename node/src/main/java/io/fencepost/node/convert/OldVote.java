package io.fencepost.node.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A file with CRC-32C of the rest (4 bytes), format (1), term (8), and the address (UTF-8).
 *
 * @param address of the node that was voted for, or empty
 */
public record OldVote(long term, String address) {
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES;

  /**
   * @throws DamagedDataException if the file is not what was written
   */
  public static OldVote read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return new OldVote(0, "");
    }
    ByteBuffer fields = ByteBuffer.wrap(Files.readAllBytes(file));
    if (fields.limit() < HEADER_BYTES || fields.getInt() != checksum(fields.array())) {
      throw new DamagedDataException("the vote file fails its checksum");
    }
    if (fields.get() != FORMAT) {
      throw new IOException(file + " was written by a newer version of Fencepost.");
    }
    return new OldVote(fields.getLong(), UTF_8.decode(fields).toString());
  }

  public byte[] encode() {
    byte[] text = address.getBytes(UTF_8);
    ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES + text.length);
    fields.putInt(0).put(FORMAT).putLong(term).put(text);
    return fields.putInt(0, checksum(fields.array())).array();
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
