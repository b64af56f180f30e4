package io.fencepost.core.courier;

/**
 * Knows which updates cannot have reached the database yet. If it holds the token of one of those,
 * it has that token from someone else, as after both sides' tokens began again.
 *
 * <p>A later reign may have offered any update. But then nothing that this one concludes is logged.
 */
final class SentTokens {
  /** Up to this token, any entity's update may have been sent. */
  private long possibleThrough;

  SentTokens(long firstTokenOfReign) {
    possibleThrough = firstTokenOfReign - 1;
  }

  boolean mayHaveSent(Chain chain, long token) {
    return token <= possibleThrough || token <= chain.offered;
  }

  /** For what is sent past the chains, or by a chain that is about to be forgotten. */
  void allowThrough(long token) {
    possibleThrough = Math.max(possibleThrough, token);
  }
}
