package io.fencepost.core.courier;

import io.fencepost.protocol.Answer;
import java.util.List;

/**
 * Lets live updates go out of turn while the {@link CommitOrder} is behind, in one batch at a time.
 * Only the database can tell which of them are tied to nothing. It applies those, and the others
 * are left to the order. See journal/no-overtaking.md.
 */
final class FastLane {
  /** A database that cannot tell is asked again when its keys may have changed. */
  private static final long CLOSED_NANOS = 10_000_000_000L;

  private static final long REST_NANOS = 100_000_000;

  /** After a shorter batch it rests, since mere transactions would keep the database busy. */
  private static final int WRITES_WORTH_HASTE = 300;

  private final Chains chains;
  private final CommitOrder order;
  private long closedUntilNanos = Long.MIN_VALUE;
  private long restsUntilNanos = Long.MIN_VALUE;
  private boolean open;

  FastLane(Chains chains, CommitOrder order) {
    this.chains = chains;
    this.order = order;
  }

  /** Returns whether it is open. */
  boolean advance(long nowNanos, boolean isDelivering) {
    open = isDelivering && order.isBehind() && nowNanos >= closedUntilNanos;
    chains.listLive(open);
    if (open) {
      chains.takeUpMissed();
      chains.takeUpLine();
    }
    return open;
  }

  boolean maySend(long nowNanos) {
    return open && !order.isGathering() && nowNanos >= Math.max(restsUntilNanos, closedUntilNanos);
  }

  /** One that merely waits for its turn is not offered again, and so is no reason to rest. */
  private static boolean isFinal(Answer answer) {
    return Merger.hasVerdict(answer) || answer.getWaits() && answer.getMessage().isEmpty();
  }

  /**
   * Its batch is back, and any verdicts have been heeded.
   *
   * @param answers none, if it has failed
   */
  void ended(Batch batch, List<Answer> answers, long nowNanos) {
    order.strikeConfirmed(batch);
    if (answers.size() < WRITES_WORTH_HASTE || !answers.stream().allMatch(FastLane::isFinal)) {
      restsUntilNanos = nowNanos + REST_NANOS;
    }
    Chain stopped = null;
    for (int i = 0; i < answers.size(); i++) {
      Answer answer = answers.get(i);
      Chain chain = batch.items.get(i).chain();
      if (answer.getNeedsOrder()) {
        closedUntilNanos = nowNanos + CLOSED_NANOS;
      } else if (answer.getWaits() && !chain.equals(stopped)) {
        stopped = chain;
        if (answer.getMessage().isEmpty()) {
          chains.leaveToOrder(chain, batch.items.get(i).entry().token());
        }
      }
    }
  }
}
