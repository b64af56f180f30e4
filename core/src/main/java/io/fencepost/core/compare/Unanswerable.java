package io.fencepost.core.compare;

/** This replica cannot say. The shard's leader, or this one a little later, may. */
public final class Unanswerable extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Unanswerable(String why) {
    super(why, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  public static Unanswerable notLeader() {
    return new Unanswerable("This node no longer leads those keys.");
  }
}
