package io.fencepost.node;

/** The node has given up its stamp. Close it and start another, which rebuilds from its peers. */
public final class MustStartAnew extends RuntimeException {
  private static final long serialVersionUID = 1L;

  MustStartAnew() {}
}
