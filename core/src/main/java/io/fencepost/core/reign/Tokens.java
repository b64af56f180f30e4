package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;

/**
 * Gives out a reign's tokens from blocks that the log has reserved. The next reign starts above the
 * ceiling, so tokens rise across leaders without a log write for each grant.
 */
final class Tokens {
  private static final Failure RESERVING = Failures.busy("The leader is reserving more tokens.");
  private static final Failure USED_UP =
      Failures.ofThisCopy(
          Code.BUSY,
          "The shard has used up its tokens, so it takes no more writes. It still reads and delivers.");

  private final ShardState state;
  private final Proposals proposals;
  private final long block;
  private long next;
  private boolean reserving;
  private boolean awaitsDigests;

  /**
   * The state has just replayed the reign's first block. If the disks went back in time, a lost
   * reign has had that very block, and a database would take new updates for its old ones. So every
   * reign but the first begins at a random place.
   */
  Tokens(ShardState state, Proposals proposals, long block, long noise) {
    this.state = state;
    this.proposals = proposals;
    this.block = block;
    long first = state.firstTokenOfReign();
    next = first == 1 ? first : first + Math.floorMod(noise, block / 4);
    awaitsDigests = state.replacedParts().awaitsBeginning();
  }

  /** The first of that many tokens in a row, or 0 if the next block is not yet in the log. */
  long take(int count) {
    if (awaitsDigests) {
      awaitsDigests = false;
      long last = next - 1;
      proposals.addOther(entry -> entry.setDigestsAfter(last), () -> {}, () -> {});
    }
    long left = state.tokenCeiling() - next + 1;
    if (left - count < block / 2) {
      reserve(block);
    }
    if (left < count) {
      return 0;
    }
    next += count;
    return next - count;
  }

  Failure whyNone() {
    return state.hasReservedAllTokens() ? USED_UP : RESERVING;
  }

  boolean isBeyondAllGiven(long token) {
    return token >= next;
  }

  /** A token above that one, as all later ones will be; or 0 until the log has reserved as far. */
  long takeAbove(long token) {
    if (token >= state.tokenCeiling()) {
      reserve(token - state.tokenCeiling() + block);
      return 0;
    }
    next = Math.max(next, token + 1);
    return take(1);
  }

  private void reserve(long tokens) {
    if (!reserving && !state.hasReservedAllTokens()) {
      reserving = true;
      proposals.addOther(
          entry -> entry.setReserveTokens(tokens), () -> reserving = false, () -> {});
    }
  }
}
