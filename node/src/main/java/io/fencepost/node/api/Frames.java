package io.fencepost.node.api;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * gRPC's framing of a stream: a byte that says "not compressed", a 4-byte length, and the message.
 * An instance reads one stream, and holds only the bytes that have really arrived.
 */
final class Frames {
  private static final int HEADER_BYTES = 5;

  /** The start of a frame whose end has not arrived, ready to be appended to. */
  private ByteBuffer partial = ByteBuffer.allocate(0);

  static int sizeOf(Response response) {
    return HEADER_BYTES + response.getSerializedSize();
  }

  static byte[] write(List<Response> responses) {
    int size = 0;
    for (Response response : responses) {
      size += sizeOf(response);
    }
    byte[] frames = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(frames);
    try {
      for (Response response : responses) {
        out.writeRawByte(0);
        out.writeFixed32NoTag(Integer.reverseBytes(response.getSerializedSize()));
        response.writeTo(out);
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return frames;
  }

  /** Passes on every request that these bytes complete. */
  void read(byte[] bytes, Consumer<Request> requests) throws StatusException {
    if (partial.position() == 0) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      readWholeFrames(in, requests);
      append(in);
      return;
    }
    append(ByteBuffer.wrap(bytes));
    ByteBuffer in = partial.duplicate().flip();
    readWholeFrames(in, requests);
    if (in.position() > 0) {
      partial = ByteBuffer.allocate(in.remaining()).put(in);
    }
  }

  int heldBytes() {
    return partial.capacity();
  }

  private void append(ByteBuffer bytes) {
    if (partial.remaining() < bytes.remaining()) {
      int capacity = partial.position() * 3 / 2 + bytes.remaining();
      partial = ByteBuffer.allocate(capacity).put(partial.flip());
    }
    partial.put(bytes);
  }

  private static void readWholeFrames(ByteBuffer in, Consumer<Request> requests)
      throws StatusException {
    while (in.remaining() >= HEADER_BYTES) {
      int length = checkedLength(in);
      if (in.remaining() < HEADER_BYTES + length) {
        return;
      }
      int start = in.position() + HEADER_BYTES;
      in.position(start + length);
      requests.accept(parse(in.array(), start, length));
    }
  }

  private static int checkedLength(ByteBuffer in) throws StatusException {
    if (in.get(in.position()) != 0) {
      throw Status.UNIMPLEMENTED
          .withDescription("Compressed messages are not accepted. Turn compression off.")
          .asException();
    }
    int length = in.getInt(in.position() + 1);
    if (length < 0 || length > Limits.MAX_MESSAGE_BYTES) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(
              "A request may have at most %d bytes. Send less.".formatted(Limits.MAX_MESSAGE_BYTES))
          .asException();
    }
    return length;
  }

  private static Request parse(byte[] bytes, int start, int length) throws StatusException {
    try {
      return Request.parser().parseFrom(bytes, start, length);
    } catch (InvalidProtocolBufferException malformed) {
      throw Status.INVALID_ARGUMENT
          .withDescription("A message is not a fencepost.v1.Request. Compare it with api.proto.")
          .asException();
    }
  }
}
