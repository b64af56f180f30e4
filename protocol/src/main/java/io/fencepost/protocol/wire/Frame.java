package io.fencepost.protocol.wire;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Hello;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A byte for the kind, four for the body's length, and the body. See docs/wire.md. A gRPC stream
 * frames its messages in the same way, and has only the first kind.
 */
public record Frame(int kind, MessageLite body) {
  public static final int VERSION = 1;
  public static final int HEADER_BYTES = 5;

  /** A Request from a client, a Response from a node. */
  public static final int MESSAGE = 0;

  /** Empty from a client, a ClusterMap from a node. */
  public static final int MAP = 1;

  public static final int PING = 2;
  public static final int PONG = 3;

  /** A Failure, after which the node closes the connection. */
  public static final int GOODBYE = 4;

  /** A client's first frame. No HTTP request and no TLS handshake begins with this byte. */
  public static final int HELLO = 0xFE;

  /** A member's name, before the hello. All later bytes pass to and from that member. */
  public static final int DETOUR = 0xFD;

  /** A Sender, before the hello: whose connection a node carries on a detour. */
  public static final int ON_BEHALF = 0xFC;

  public static Frame detour(String node) {
    return new Frame(DETOUR, StringValue.of(node));
  }

  public static Frame hello() {
    return new Frame(HELLO, Hello.newBuilder().setVersion(VERSION).build());
  }

  public static Frame message(MessageLite message) {
    return new Frame(MESSAGE, message);
  }

  public static Frame empty(int kind) {
    return new Frame(kind, Empty.getDefaultInstance());
  }

  public static Frame goodbye(Failure reason) {
    return new Frame(GOODBYE, reason);
  }

  public static byte[] encode(List<Frame> frames) {
    int size = 0;
    for (Frame frame : frames) {
      size += frame.sizeBytes();
    }
    byte[] bytes = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      for (Frame frame : frames) {
        out.writeRawByte(frame.kind);
        out.writeFixed32NoTag(Integer.reverseBytes(frame.body.getSerializedSize()));
        frame.body.writeTo(out);
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes;
  }

  public int sizeBytes() {
    return HEADER_BYTES + body.getSerializedSize();
  }
}
