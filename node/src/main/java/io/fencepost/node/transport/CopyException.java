package io.fencepost.node.transport;

/** A copy has failed because of the peer, the network or a want of room. Another may be tried. */
public final class CopyException extends Exception {
  private static final long serialVersionUID = 1;

  CopyException(String why) {
    super(why);
  }
}
