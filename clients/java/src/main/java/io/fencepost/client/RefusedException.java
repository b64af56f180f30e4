package io.fencepost.client;

import io.fencepost.protocol.Code;

/** The call wrote nothing, and never will. */
public final class RefusedException extends FencepostException {
  private static final long serialVersionUID = 1;

  private final Code code;

  RefusedException(Code code, String detail) {
    super(code + ": " + detail);
    this.code = code;
  }

  /**
   * Why. After a timeout it is what last stood in the way: {@code LOCK_TIMEOUT}, {@code BUSY},
   * {@code FORBIDDEN}, or {@code NO_QUORUM} if no leader answered.
   */
  public Code code() {
    return code;
  }
}
