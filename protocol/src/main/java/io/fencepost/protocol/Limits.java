package io.fencepost.protocol;

import com.google.common.base.CharMatcher;

/** The bounds of a request, which clients and nodes must agree on. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 512;
  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 256;
  public static final int MAX_PART_BYTES = 1 << 20;

  /** Bounds the sum of a record's parts, and also of the parts and events in one commit. */
  public static final int MAX_RECORD_BYTES = 8 << 20;

  /** Of one update. */
  public static final int MAX_EVENTS = 256;

  /** Bounds the sum of one update's events. */
  public static final int MAX_EVENT_BYTES = 1 << 20;

  public static final String EVENT_TYPE_RULE = "1 to 64 letters, digits, '-', '_' or '.'";

  private static final int MAX_EVENT_TYPE_CHARS = 64;

  private static final CharMatcher EVENT_TYPE_CHAR =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.inRange('0', '9'))
          .or(CharMatcher.anyOf("-_."));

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

  /** As many databases as a cluster may have. */
  public static final int MAX_WAITED_FOR = 128;

  public static final int MAX_ACTOR_BYTES = 256;

  /** The entities of one erasure. */
  public static final int MAX_ERASED = 1_000;

  private Limits() {}

  public static boolean isEventType(String type) {
    return !type.isEmpty()
        && type.length() <= MAX_EVENT_TYPE_CHARS
        && EVENT_TYPE_CHAR.matchesAllOf(type);
  }

  /** How long a lock or a patch is willing to wait for its turn, or an await for its databases. */
  public static int waitMillisOf(Request request) {
    if (request.getAwait().hasWaitMs()) {
      return request.getAwait().getWaitMs();
    }
    if (request.getPatch().hasWaitMs()) {
      return request.getPatch().getWaitMs();
    }
    return request.getLock().hasWaitMs() ? request.getLock().getWaitMs() : DEFAULT_WAIT_MILLIS;
  }
}
