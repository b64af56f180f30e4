package io.fencepost.node.kept;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.protocol.BlockCopy;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.StoredBlock;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How blocks lie in a file.
 *
 * <pre>
 * head     checksum of the rest of it 4 | the file's first segment 8 | length of the content 4 |
 *          checksum of the content 4 | length of the next 1 | a KeptBlock
 * content  a StoredBlock
 * </pre>
 *
 * <p>The head's checksum also covers the database and the file's number, so nothing that a reused
 * file held before passes for a block. A file of format 9 has {@link EarlierBlocks} instead.
 */
final class Blocks {
  private static final int FRAME_BYTES = 21;
  private static final int MOST_HEAD_BYTES = FRAME_BYTES + Byte.MAX_VALUE;

  /** What stands before a block's content, and how that content is read. */
  record Head(
      KeptBlock block,
      int bytes,
      long firstSegment,
      int contentBytes,
      int contentChecksum,
      Decoder decoder) {}

  interface Decoder {
    StoredBlock decode(byte[] content) throws InvalidProtocolBufferException;
  }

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
    bytes = new byte[0];
    length = 0;
  }

  /**
   * @param firstSegment of the log that any block of the file may point into
   */
  void add(KeptBlock block, StoredBlock content, long file, long firstSegment) throws IOException {
    int size = content.getSerializedSize();
    int offset = length + FRAME_BYTES + block.getSerializedSize();
    if (offset + size > bytes.length) {
      bytes = Arrays.copyOf(bytes, (offset + size) * 3 / 2);
    }
    content.writeTo(CodedOutputStream.newInstance(bytes, offset, size));
    ByteBuffer.wrap(bytes)
        .position(length + Integer.BYTES)
        .putLong(firstSegment)
        .putInt(size)
        .putInt(checksumOf(bytes, offset, size))
        .put((byte) block.getSerializedSize())
        .put(block.toByteArray())
        .putInt(length, checksumOfHead(bytes, length, offset - length, block.getDatabase(), file));
    length = offset + size;
  }

  /** Up to the first that is torn, or whose head is damaged. */
  static List<BlockCopy> in(byte[] content, int database, long file) {
    List<BlockCopy> copies = new ArrayList<>();
    Head head;
    for (int at = 0; (head = headAt(content, at, database, file)) != null; ) {
      if (head.contentBytes > content.length - at - head.bytes) {
        break;
      }
      copies.add(BlockCopy.newBuilder().setBlock(head.block).setFile(file).setOffset(at).build());
      at += head.bytes + head.contentBytes;
    }
    return copies;
  }

  /** Empty if the file has no block. */
  static Optional<Long> firstSegmentOf(Path path, int database, long number) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      return Optional.ofNullable(readHead(file, 0, database, number)).map(Head::firstSegment);
    }
  }

  /**
   * @throws IOException also if that block is not there, or is damaged
   */
  static StoredBlock read(Path path, BlockCopy copy) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      Head head = readHead(file, copy.getOffset(), copy.getBlock().getDatabase(), copy.getFile());
      if (head != null && head.block.equals(copy.getBlock())) {
        byte[] content = new byte[head.contentBytes];
        file.seek(copy.getOffset() + head.bytes);
        file.readFully(content);
        if (checksumOf(content, 0, content.length) == head.contentChecksum) {
          return head.decoder.decode(content);
        }
      }
      throw new IOException(path + " is damaged at byte " + copy.getOffset());
    }
  }

  private static @Nullable Head readHead(
      RandomAccessFile file, long offset, int database, long number) throws IOException {
    file.seek(offset);
    byte[] head = new byte[(int) Math.max(0, Math.min(MOST_HEAD_BYTES, file.length() - offset))];
    file.readFully(head);
    return headAt(head, 0, database, number);
  }

  private static @Nullable Head headAt(byte[] content, int at, int database, long file) {
    Head head = presentHeadAt(content, at, database, file);
    return head != null ? head : EarlierBlocks.headAt(content, at, database, file);
  }

  private static @Nullable Head presentHeadAt(byte[] content, int at, int database, long file) {
    if (content.length - at <= FRAME_BYTES) {
      return null;
    }
    ByteBuffer frame = ByteBuffer.wrap(content).position(at);
    int checksum = frame.getInt();
    long firstSegment = frame.getLong();
    int contentBytes = frame.getInt();
    int contentChecksum = frame.getInt();
    int blockBytes = frame.get();
    int headBytes = FRAME_BYTES + blockBytes;
    if (blockBytes <= 0
        || contentBytes < 0
        || blockBytes > frame.remaining()
        || checksum != checksumOfHead(content, at, headBytes, database, file)) {
      return null;
    }
    try {
      KeptBlock block = KeptBlock.parser().parseFrom(content, frame.position(), blockBytes);
      return new Head(
          block, headBytes, firstSegment, contentBytes, contentChecksum, StoredBlock::parseFrom);
    } catch (InvalidProtocolBufferException damaged) {
      return null;
    }
  }

  private static int checksumOf(byte[] content, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, length);
    return (int) checksum.getValue();
  }

  static int checksumOfHead(byte[] content, int at, int length, int database, long file) {
    return checksumOf(content, at + Integer.BYTES, length - Integer.BYTES)
        ^ Long.hashCode(31 * file + database);
  }
}
