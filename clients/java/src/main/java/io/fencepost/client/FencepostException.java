package io.fencepost.client;

import io.fencepost.protocol.Code;

/** A call that did not succeed. Its subclass says whether anything may have been written. */
public abstract sealed class FencepostException extends RuntimeException
    permits RefusedException, UnknownOutcomeException {
  private static final long serialVersionUID = 1;

  FencepostException(String message) {
    super(message);
  }

  final boolean isRefusal(Code code) {
    return this instanceof RefusedException refused && refused.code() == code;
  }
}
