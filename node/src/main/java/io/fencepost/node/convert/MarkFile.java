package io.fencepost.node.convert;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.protocol.ReplicaMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.zip.CRC32C;

/** One mark in a file: CRC-32C of the rest (4 bytes), format (1), the mark in protobuf. */
public final class MarkFile {
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 1;

  private MarkFile() {}

  /** All at once, and durably. */
  public static void write(Path file, ReplicaMark mark) throws IOException {
    ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES + mark.getSerializedSize());
    fields.putInt(0).put(FORMAT).put(mark.toByteArray()).putInt(0, checksum(fields.array()));
    Path draft = Files.write(file.resolveSibling(file.getFileName() + ".new"), fields.array());
    DurableFiles.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(file.resolveSibling("."));
  }

  /**
   * @throws DamagedDataException if it is not what was written
   */
  public static Optional<ReplicaMark> read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    ByteBuffer fields = ByteBuffer.wrap(Files.readAllBytes(file));
    if (fields.remaining() < HEADER_BYTES || fields.getInt() != checksum(fields.array())) {
      throw new DamagedDataException(file.getFileName() + " fails its checksum");
    }
    if (fields.get() != FORMAT) {
      throw new IOException(file + " was written by a newer version of Fencepost.");
    }
    return Optional.of(ReplicaMark.parseFrom(fields));
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
