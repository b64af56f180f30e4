package io.fencepost.raft.log;

/**
 * How far a log has been synced. A ticket alone would not do: after one old copy has been put back,
 * another may have a higher ticket and still lack what came since.
 */
public record LogEnd(long run, long ticket) {
  /** Whether a log that ends here holds all that one with the earlier end held. */
  public boolean reaches(LogEnd earlier) {
    return run == earlier.run && ticket >= earlier.ticket;
  }
}
