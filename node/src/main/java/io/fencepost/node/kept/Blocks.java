package io.fencepost.node.kept;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.protocol.BlockCopy;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * How blocks lie in a file: the length and the checksum of a {@code KeptBlock}, that block, and its
 * {@code KeptEntries}. The checksum also covers the database and the file's number, so nothing that
 * a reused file held before passes for a block.
 */
final class Blocks {
  private static final int FRAME_BYTES = 1 + Integer.BYTES;
  private static final int MOST_HEAD_BYTES = FRAME_BYTES + Byte.MAX_VALUE;

  private byte[] bytes = {};
  private int length;

  int length() {
    return length;
  }

  ByteBuffer content() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  /** A quiet database's buffer takes no memory. */
  void clear() {
    bytes = length < bytes.length / 4 ? new byte[0] : bytes;
    length = 0;
  }

  void add(KeptBlock block, KeptEntries entries, long file) throws IOException {
    int size = entries.getSerializedSize();
    if (length + MOST_HEAD_BYTES + size > bytes.length) {
      bytes = Arrays.copyOf(bytes, (length + MOST_HEAD_BYTES + size) * 3 / 2);
    }
    // The entries come first, since the head has their checksum. Its length does not depend on that.
    KeptBlock.Builder head = block.toBuilder().setBytes(size).setChecksum(1);
    int headBytes = head.build().getSerializedSize();
    int offset = length + FRAME_BYTES + headBytes;
    entries.writeTo(CodedOutputStream.newInstance(bytes, offset, size));
    head.setChecksum(checksumOf(bytes, offset, size))
        .build()
        .writeTo(CodedOutputStream.newInstance(bytes, length + FRAME_BYTES, headBytes));
    ByteBuffer.wrap(bytes, length, FRAME_BYTES)
        .put((byte) headBytes)
        .putInt(checksumOfHead(bytes, length + FRAME_BYTES, headBytes, block.getDatabase(), file));
    length = offset + size;
  }

  /** Up to the first that is torn, or whose head is damaged. */
  static List<BlockCopy> in(byte[] content, int database, long file) {
    List<BlockCopy> copies = new ArrayList<>();
    for (long at = 0; at + FRAME_BYTES < content.length; ) {
      int head = (int) at + FRAME_BYTES;
      int headBytes = content[(int) at];
      if (headBytes <= 0
          || head + headBytes > content.length
          || ByteBuffer.wrap(content).getInt(head - Integer.BYTES)
              != checksumOfHead(content, head, headBytes, database, file)) {
        break;
      }
      try {
        KeptBlock block = KeptBlock.parser().parseFrom(content, head, headBytes);
        at = (long) head + headBytes + block.getBytes();
        if (at <= content.length) {
          BlockCopy.Builder copy = BlockCopy.newBuilder().setBlock(block).setFile(file);
          copies.add(copy.setOffset((long) head + headBytes).build());
        }
      } catch (InvalidProtocolBufferException damaged) {
        break;
      }
    }
    return copies;
  }

  /** Never 0, which a message would leave out. */
  static int checksumOf(byte[] content, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, length);
    return checksum.getValue() == 0 ? 1 : (int) checksum.getValue();
  }

  private static int checksumOfHead(
      byte[] content, int offset, int length, int database, long file) {
    return checksumOf(content, offset, length) ^ Long.hashCode(31 * file + database);
  }
}
