package io.fencepost.core.courier;

import io.fencepost.protocol.MergeReply.State;

/** A shard as a {@link Merger} sees it, and whether its updates are still worth waiting for. */
final class MergePeer {
  /** It outlasts an election, and the lapse of what a dead merger had borrowed. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  /** For a shard that answers, but is reading a long backlog through. */
  private static final long PATIENCE_WHILE_PREPARING_NANOS = 60_000_000_000L;

  /** One that was given up may be back, and gets this long to say so. */
  private static final long GRACE_NANOS = 200_000_000;

  private static final long ASK_AGAIN_NANOS = 50_000_000;

  final long firstHash;

  /** It is asked only once it has had its last answers. */
  int openCalls;

  private State state = State.LENT;
  private boolean awaited;
  private boolean givenUp;
  private long awaitedSinceNanos;
  private long askedNanos;

  MergePeer(long firstHash) {
    this.firstHash = firstHash;
  }

  /** For a round that lacks its loan. Returns whether to ask for it now. */
  boolean await(long roundBeganNanos, long nowNanos) {
    if (!awaited) {
      awaited = true;
      awaitedSinceNanos = nowNanos;
    }
    boolean hasJustRefused =
        state != State.LENT
            && askedNanos >= roundBeganNanos
            && nowNanos - askedNanos < ASK_AGAIN_NANOS;
    if (openCalls > 0 || hasJustRefused) {
      return false;
    }
    askedNanos = nowNanos;
    return true;
  }

  void replied(State now) {
    if (now == State.LENT || givenUp && state == State.UNAVAILABLE && now != State.UNAVAILABLE) {
      forgive();
    }
    state = now;
  }

  boolean holdsUp(long roundBeganNanos, long nowNanos) {
    return !givenUp
        || openCalls > 0
            && askedNanos >= roundBeganNanos
            && nowNanos - roundBeganNanos < GRACE_NANOS;
  }

  boolean isOverdue(long nowNanos) {
    long patienceNanos = state == State.PREPARING ? PATIENCE_WHILE_PREPARING_NANOS : PATIENCE_NANOS;
    return givenUp || awaited && nowNanos - awaitedSinceNanos >= patienceNanos;
  }

  /** The database has just answered, so it is not what keeps the shard from lending. */
  void giveUpIfOverdue(long nowNanos) {
    givenUp = isOverdue(nowNanos);
  }

  /** Time in which nobody asked it is no silence. */
  void stopWaiting() {
    awaited = false;
  }

  void forgive() {
    awaited = false;
    givenUp = false;
  }
}
