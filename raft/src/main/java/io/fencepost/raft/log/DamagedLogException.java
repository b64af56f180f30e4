package io.fencepost.raft.log;

import java.io.IOException;

/** The disk works, but the log's files are not what was written. */
public final class DamagedLogException extends IOException {
  private static final long serialVersionUID = 1L;

  public DamagedLogException(String message) {
    super(message);
  }
}
