package io.fencepost.raft;

/** A leader has sent an entry in place of one that this replica holds as committed. */
public final class Contradiction extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  private final long termsAhead;

  public Contradiction(Position leaders, Position ownLast) {
    super("the leader's entry " + leaders + " contradicts a committed one");
    termsAhead = leaders.term() - ownLast.term();
  }

  /** How far that entry's term is above those of all this replica's entries. */
  public long termsAhead() {
    return termsAhead;
  }
}
