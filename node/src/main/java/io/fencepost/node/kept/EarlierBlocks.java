package io.fencepost.node.kept;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.StoredBlock;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How blocks lie in a file of format 9. Such files are read in place, since they may fill a third
 * of the disk, and expire within minutes of the upgrade.
 *
 * <pre>
 * head     length of the last 1 | its checksum 4 | a KeptBlock, with the content's checksum
 * content  KeptEntries
 * </pre>
 */
final class EarlierBlocks {
  private static final int FRAME_BYTES = 1 + Integer.BYTES;
  private static final int CHECKSUM_FIELD = 7;

  /** They point into no file of the log. */
  private static final long NO_SEGMENT = Integer.MIN_VALUE;

  private EarlierBlocks() {}

  static Blocks.@Nullable Head headAt(byte[] content, int at, int database, long file) {
    if (content.length - at <= FRAME_BYTES) {
      return null;
    }
    ByteBuffer frame = ByteBuffer.wrap(content).position(at);
    int blockBytes = frame.get();
    int checksum = frame.getInt();
    if (blockBytes <= 0
        || blockBytes > frame.remaining()
        || checksum
            != Blocks.checksumOfHead(content, at + 1, Integer.BYTES + blockBytes, database, file)) {
      return null;
    }
    try {
      KeptBlock block = KeptBlock.parser().parseFrom(content, frame.position(), blockBytes);
      return new Blocks.Head(
          block.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build(),
          FRAME_BYTES + blockBytes,
          NO_SEGMENT,
          block.getBytes(),
          block.getUnknownFields().getField(CHECKSUM_FIELD).getFixed32List().stream()
              .findAny()
              .orElse(0),
          entries -> StoredBlock.newBuilder().setEntries(KeptEntries.parseFrom(entries)).build());
    } catch (InvalidProtocolBufferException damaged) {
      return null;
    }
  }
}
