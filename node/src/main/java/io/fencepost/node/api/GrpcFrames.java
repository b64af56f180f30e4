package io.fencepost.node.api;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.wire.Frame;
import io.fencepost.protocol.wire.FrameException;
import io.fencepost.protocol.wire.FrameReader;
import io.fencepost.protocol.wire.RequestForms;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.function.Consumer;

/** Reads the requests of one gRPC stream, where a frame's first byte says "compressed" or not. */
final class GrpcFrames {
  private final FrameReader reader = new FrameReader();
  private boolean compressed;

  /** Passes on every request that these bytes complete. */
  void read(byte[] bytes, Consumer<Request> requests) throws StatusException {
    try {
      reader.read(
          bytes,
          (kind, body) -> {
            compressed = kind != Frame.MESSAGE;
            if (compressed) {
              throw new FrameException(
                  Code.INVALID, "Compressed messages are not accepted. Turn compression off.");
            }
            requests.accept(RequestForms.received(body.as(Request.getDefaultInstance())));
          });
    } catch (FrameException refused) {
      throw statusOf(refused).withDescription(refused.getMessage()).asException();
    }
  }

  int heldBytes() {
    return reader.heldBytes();
  }

  private Status statusOf(FrameException refused) {
    if (refused.failure().getCode() == Code.TOO_LARGE) {
      return Status.RESOURCE_EXHAUSTED;
    }
    return compressed ? Status.UNIMPLEMENTED : Status.INVALID_ARGUMENT;
  }
}
