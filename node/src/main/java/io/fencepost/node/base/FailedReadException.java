package io.fencepost.node.base;

import com.google.common.base.Throwables;
import java.io.IOException;

/**
 * A read of one replica's files has failed. Unlike a failed write, that puts nothing else in doubt.
 */
public final class FailedReadException extends IOException {
  private static final long serialVersionUID = 1L;

  public FailedReadException(Throwable cause) {
    super(cause.getMessage(), cause);
  }

  public static boolean isIn(Throwable thrown) {
    return Throwables.getCausalChain(thrown).stream()
        .anyMatch(FailedReadException.class::isInstance);
  }
}
