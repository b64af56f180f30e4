package io.fencepost.harness.cluster;

/** A local cluster could not do what was asked. The message says why, and what to do. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ClusterException(String message) {
    super(message);
  }

  ClusterException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
