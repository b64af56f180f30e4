package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Bounds and times. No promise depends on any of them.
 *
 * @param electionNanos the least time after which an election is given up. It doubles with each
 *     failure.
 * @param stallNanos how long a leader may have work and finish none, before it steps down. It
 *     doubles likewise.
 * @param retryNanos after which a message that needs an answer is sent again
 * @param reviewNanos how often a replica that has no leader, or is below its floor, asks its peers
 * @param appendBytes of entries in one message or one read, unless it has only one
 * @param windowBytes of entries that a follower has been sent and has not acknowledged
 * @param cacheBytes of synced entries that stay in memory for replay and for followers
 */
public record RaftSettings(
    long electionNanos,
    long stallNanos,
    long retryNanos,
    long reviewNanos,
    int appendBytes,
    long windowBytes,
    long cacheBytes,
    Tolerance tolerance) {
  private static final long MILLISECOND = 1_000_000;

  public static final RaftSettings DEFAULTS =
      new RaftSettings(
          150 * MILLISECOND,
          2_000 * MILLISECOND,
          50 * MILLISECOND,
          1_000 * MILLISECOND,
          512 << 10,
          4 << 20,
          16 << 20);

  public RaftSettings {
    checkArgument(
        electionNanos > 0 && stallNanos > 0 && retryNanos > 0 && reviewNanos > 0,
        "every time must be positive");
    checkArgument(appendBytes > 0 && windowBytes > 0 && cacheBytes >= 0, "a bound is too low");
  }

  /** For replicas that never give up on a silent peer. */
  public RaftSettings(
      long electionNanos,
      long stallNanos,
      long retryNanos,
      long reviewNanos,
      int appendBytes,
      long windowBytes,
      long cacheBytes) {
    this(
        electionNanos,
        stallNanos,
        retryNanos,
        reviewNanos,
        appendBytes,
        windowBytes,
        cacheBytes,
        Tolerance.ENDLESS);
  }

  public RaftSettings with(Tolerance other) {
    return new RaftSettings(
        electionNanos,
        stallNanos,
        retryNanos,
        reviewNanos,
        appendBytes,
        windowBytes,
        cacheBytes,
        other);
  }
}
