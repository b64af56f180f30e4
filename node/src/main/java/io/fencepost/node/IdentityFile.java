package io.fencepost.node;

import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.state.Formats;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.wire.Messages;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Says whose a data folder is: a CRC-32C of the rest, a format number, then an Identity. The number
 * is the format that the cluster has reached, so a version that is too old for it does not start.
 */
final class IdentityFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private IdentityFile() {}

  static byte[] encode(Identity identity) {
    ByteBuffer stamp = ByteBuffer.allocate(HEADER_BYTES + identity.getSerializedSize());
    int format =
        Ints.constrainToRange(identity.getCharter().getFormat(), Formats.USUAL, Formats.NEWEST);
    stamp.putInt(0).putInt(format).put(identity.toByteArray());
    return stamp.putInt(0, checksum(stamp.array())).array();
  }

  /** Empty if the stamp is damaged. */
  static Optional<Identity> decode(byte[] bytes) {
    ByteBuffer stamp = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || stamp.getInt() != checksum(bytes)) {
      return Optional.empty();
    }
    int format = stamp.getInt();
    if (format < Formats.USUAL || format > Formats.NEWEST) {
      throw new StartException(
          "The data folder has format %d, and this version reads only %d to %d. Run the version that wrote it."
              .formatted(format, Formats.USUAL, Formats.NEWEST));
    }
    try {
      return Optional.of(
          Messages.parseStored(Identity.parser(), CodedInputStream.newInstance(stamp)));
    } catch (InvalidProtocolBufferException damaged) {
      return Optional.empty();
    }
  }

  private static int checksum(byte[] stamp) {
    CRC32C crc = new CRC32C();
    crc.update(stamp, Integer.BYTES, stamp.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
