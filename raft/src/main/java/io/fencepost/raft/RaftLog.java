package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;

/** The shape of a replica's log: its ends, its terms and its configurations, but no commands. */
final class RaftLog {
  private final List<Position> termEnds;
  private final List<Configuration> configurations;
  private Position base;

  RaftLog(StoredReplica stored) {
    base = stored.state().base();
    termEnds = new ArrayList<>(stored.termEnds());
    configurations = new ArrayList<>(stored.configurations());
  }

  StoredReplica with(ReplicaState state) {
    return new StoredReplica(state.withLastIndex(last().index()), termEnds, configurations);
  }

  Position base() {
    return base;
  }

  Position last() {
    return termEnds.isEmpty() ? base : termEnds.get(termEnds.size() - 1);
  }

  Position at(long index) {
    checkState(
        index >= base.index() && index <= last().index(), "entry %s is not in the log", index);
    if (index == base.index()) {
      return base;
    }
    int run = termEnds.size() - 1;
    while (run > 0 && termEnds.get(run - 1).index() >= index) {
      run--;
    }
    return new Position(termEnds.get(run).term(), index);
  }

  /** The base counts as held. */
  boolean holds(Position position) {
    return position.index() >= base.index()
        && position.index() <= last().index()
        && at(position.index()).equals(position);
  }

  /**
   * The last entry that can also be in a log which holds that one, at or before it. It is {@link
   * Position#NONE} if that is before the base.
   */
  Position lastThatMayMatch(Position other) {
    long index = base.term() <= other.term() ? base.index() : -1;
    for (Position end : termEnds) {
      if (end.term() <= other.term()) {
        index = end.index();
      }
    }
    index = Math.min(index, other.index());
    return index < base.index() ? Position.NONE : at(index);
  }

  /** Those after the base, in order. */
  List<Configuration> configurations() {
    return configurations;
  }

  /** Replaces the entries from its index on. */
  void append(Entry entry) {
    Position previous = at(entry.index() - 1);
    checkState(previous.term() <= entry.term(), "%s cannot follow %s", entry, previous);
    if (previous.index() < last().index()) {
      termEnds.removeIf(end -> end.index() >= previous.index());
      configurations.removeIf(configuration -> configuration.index() > previous.index());
      if (previous.index() > base.index()) {
        termEnds.add(previous);
      }
    }
    if (!termEnds.isEmpty() && previous.term() == entry.term()) {
      termEnds.remove(termEnds.size() - 1);
    }
    termEnds.add(entry.position());
    if (entry.members() != null) {
      configurations.add(new Configuration(entry.position(), entry.members()));
    }
  }

  void dropThrough(long index) {
    base = at(index);
    termEnds.removeIf(end -> end.index() <= index);
    configurations.removeIf(configuration -> configuration.index() <= index);
  }

  void beginAnewAt(Position position) {
    base = position;
    termEnds.clear();
    configurations.clear();
  }
}
