package io.fencepost.targets;

/**
 * A server may block an account after a few refusals, whichever nodes they went to. Here a target
 * tells its node of a refusal, and hears whether a peer tries again for all. Any thread may call.
 */
public final class LoginTurn {
  private volatile boolean refused;
  private volatile boolean leftToPeer;

  public boolean isRefused() {
    return refused;
  }

  public void noteRefused(boolean isRefused) {
    refused = isRefused;
  }

  public boolean isLeftToPeer() {
    return leftToPeer;
  }

  public void leaveToPeer(boolean peerRetries) {
    leftToPeer = peerRetries;
  }
}
