package io.fencepost.protocol.wire;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;

/** The other end sent something after which its stream cannot go on. */
public final class FrameException extends Exception {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  public FrameException(Code code, String detail) {
    super(detail);
    failure = Failure.newBuilder().setCode(code).setDetail(detail).build();
  }

  public Failure failure() {
    return failure;
  }
}
