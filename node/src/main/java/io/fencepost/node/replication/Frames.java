package io.fencepost.node.replication;

import static com.google.common.base.Preconditions.checkArgument;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.wire.Messages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A message between replicas, as bytes.
 *
 * <pre>
 *  0  length of the whole frame (4 bytes)
 *  4  CRC-32C of all that follows (4)
 *  8  version (1); no version may change it, or what comes before it
 *  9  the number of the call, which its answer repeats (8)
 * 17  type (1)
 * 18  the message, in protobuf
 * </pre>
 */
final class Frames {
  static final int HEADER_BYTES = 18;
  static final int VERSION_AT = 8;
  private static final byte VERSION = 1;
  private static final int MOST_BYTES = 64 << 20;

  /** JRaft parses such a request in time that can grow with the square of its length. */
  private static final int MOST_INSTALL_BYTES = 16 << 10;

  private static final int CHECKSUM_AT = 4;
  private static final int CALL_AT = 9;
  private static final int TYPE_AT = 17;
  private static final Logger LOG = LoggerFactory.getLogger(Frames.class);

  /** The peer connects again ten times a second. */
  private static final RateLimiter COMPLAINTS = RateLimiter.create(0.1);

  /** A type is sent as its place in this list, so new ones go last. Nothing else is ever parsed. */
  private static final List<Message> TYPES =
      List.of(
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          ReplicaCall.getDefaultInstance(),
          ReplicaMark.getDefaultInstance(),
          RpcRequests.ErrorResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          RpcRequests.GetFileRequest.getDefaultInstance(),
          RpcRequests.GetFileResponse.getDefaultInstance());

  private static final List<? extends Class<?>> CLASSES =
      TYPES.stream().map(Message::getClass).toList();

  private Frames() {}

  /** The frame lies at the start of the scratch array if it fits, and otherwise in a new one. */
  static ByteBuffer encode(long call, Message message, byte[] scratch) throws IOException {
    int type = CLASSES.indexOf(message.getClass());
    int length = HEADER_BYTES + message.getSerializedSize();
    checkArgument(type >= 0, "Replicas do not exchange %s", message.getClass());
    checkArgument(length <= MOST_BYTES, "A message of %s bytes is too large", length);
    byte[] bytes = length <= scratch.length ? scratch : new byte[length];
    message.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, length - HEADER_BYTES));
    ByteBuffer frame = ByteBuffer.wrap(bytes, 0, length);
    frame
        .putInt(0, length)
        .put(VERSION_AT, VERSION)
        .putLong(CALL_AT, call)
        .put(TYPE_AT, (byte) type);
    return frame.putInt(CHECKSUM_AT, checksum(frame));
  }

  /** The length of the frame whose header is at the position. */
  static int length(ByteBuffer bytes) throws IOException {
    int length = bytes.getInt(bytes.position());
    if (length < HEADER_BYTES || length > MOST_BYTES) {
      throw new IOException("What arrived is no message of a replica");
    }
    return length;
  }

  static long call(ByteBuffer frame) {
    return frame.getLong(CALL_AT);
  }

  /** The message shares no bytes with the frame. */
  static Message decode(ByteBuffer frame) throws IOException {
    int type = Byte.toUnsignedInt(frame.get(TYPE_AT));
    if (frame.getInt(CHECKSUM_AT) != checksum(frame)) {
      throw new IOException("A message fails its checksum");
    }
    refuseIfNewer(Byte.toUnsignedInt(frame.get(VERSION_AT)));
    if (type >= TYPES.size()) {
      throw new IOException("A message is of an unknown type");
    }
    if (TYPES.get(type) instanceof RpcRequests.InstallSnapshotRequest
        && frame.limit() > MOST_INSTALL_BYTES) {
      throw new IOException("A request to install a snapshot is too long");
    }
    return Messages.parseReceived(
        TYPES.get(type),
        frame.array(),
        frame.arrayOffset() + HEADER_BYTES,
        frame.limit() - HEADER_BYTES);
  }

  private static void refuseIfNewer(int version) throws IOException {
    if (version > VERSION) {
      String why =
          "A peer speaks version %d of replication, and this node only version %d. Upgrade this node."
              .formatted(version, VERSION);
      if (COMPLAINTS.tryAcquire()) {
        LOG.error(why);
      }
      throw new IOException(why);
    }
  }

  static int checksum(ByteBuffer frame) {
    CRC32C crc = new CRC32C();
    crc.update(frame.slice(VERSION_AT, frame.limit() - VERSION_AT));
    return (int) crc.getValue();
  }
}
