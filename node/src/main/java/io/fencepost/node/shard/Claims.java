package io.fencepost.node.shard;

import io.fencepost.core.Shard;

/** Begins a replica's reigns with what an override has left to do. Its shard's thread calls it. */
final class Claims {
  private final Shard shard;
  private final TokenSkip tokenSkip;
  private final Borders borders;

  /** 0 unless the log says that this replica leads. */
  private long term;

  Claims(Shard shard, TokenSkip tokenSkip, Borders borders) {
    this.shard = shard;
    this.tokenSkip = tokenSkip;
    this.borders = borders;
  }

  void beganLeading(long newTerm) {
    term = newTerm;
    borders
        .missedBy(shard.range())
        .ifPresentOrElse(
            missed -> shard.beganLeading(term, tokenSkip.tokens(), missed),
            () -> shard.beganLeading(term, tokenSkip.tokens()));
  }

  void stoppedLeading() {
    term = 0;
    shard.stoppedLeading();
  }

  /** Ends a reign that serves keys beyond a border, and begins another. */
  void heedBorders() {
    if (term > 0 && borders.missedBy(shard.range()).isPresent()) {
      beganLeading(term);
    }
  }
}
