package io.fencepost.raft;

/**
 * Names one entry of a history. Logs are ranked by their last positions: by term, then by index.
 */
public record Position(long term, long index) implements Comparable<Position> {
  /** The end of an empty log. */
  public static final Position NONE = new Position(0, 0);

  public boolean isBehind(Position other) {
    return compareTo(other) < 0;
  }

  public Position max(Position other) {
    return isBehind(other) ? other : this;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return index + "@" + term;
  }
}
