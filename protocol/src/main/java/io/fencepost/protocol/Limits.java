package io.fencepost.protocol;

/** The bounds of a request, which clients and nodes must agree on. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 512;
  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 256;
  public static final int MAX_PART_BYTES = 1 << 20;

  /** Bounds the sum of a record's parts, and also the sum of the parts in one commit. */
  public static final int MAX_RECORD_BYTES = 8 << 20;

  /** Room for a whole record and what goes around it, on every link. */
  public static final int MAX_MESSAGE_BYTES = 10 << 20;

  /** Tokens stay below this, so that JSON readers keep them exact. */
  public static final long TOKEN_LIMIT = 1L << 53;

  /** A shard's tokens go on above an adopted row's, so one row must not be able to use them up. */
  public static final long ROW_TOKEN_LIMIT = TOKEN_LIMIT / 2;

  /** The most updates that one shared grant may commit. */
  public static final int MAX_TURN_UPDATES = 64;

  public static final int MIN_LEASE_MILLIS = 10;
  public static final int DEFAULT_LEASE_MILLIS = 2_000;
  public static final int MAX_LEASE_MILLIS = 60_000;

  /** However many wait behind a preview, it lasts this long, or as long as its lease. */
  public static final int LEAST_PREVIEW_MILLIS = 40;

  public static final int DEFAULT_WAIT_MILLIS = 30_000;
  public static final int MAX_WAIT_MILLIS = 600_000;

  private Limits() {}

  /** How long a lock or a patch is willing to wait for its turn. */
  public static int waitMillisOf(Request request) {
    if (request.getPatch().hasWaitMs()) {
      return request.getPatch().getWaitMs();
    }
    return request.getLock().hasWaitMs() ? request.getLock().getWaitMs() : DEFAULT_WAIT_MILLIS;
  }
}
