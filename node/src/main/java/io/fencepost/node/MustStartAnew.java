package io.fencepost.node;

/** The node holds what an override gave up. Close it and start another, which sets that aside. */
public final class MustStartAnew extends RuntimeException {
  private static final long serialVersionUID = 1L;

  MustStartAnew() {}
}
