package io.fencepost.raft;

/** Members, and the entry that brought them in. */
public record Configuration(Position position, Members members) {
  public static final Configuration NONE = new Configuration(Position.NONE, Members.NOBODY);

  public long index() {
    return position.index();
  }

  @Override
  public String toString() {
    return members + " at " + position;
  }
}
