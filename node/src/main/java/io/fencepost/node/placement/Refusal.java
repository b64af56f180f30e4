package io.fencepost.node.placement;

import com.google.errorprone.annotations.FormatMethod;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** An unsafe or senseless wish. The message gives the reason, and says what to do. */
final class Refusal extends StatusRuntimeException {
  private static final long serialVersionUID = 1L;

  @FormatMethod
  Refusal(String format, Object... arguments) {
    super(Status.FAILED_PRECONDITION.withDescription(format.formatted(arguments)));
  }
}
