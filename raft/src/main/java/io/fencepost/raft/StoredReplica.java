package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * What a start finds of one replica. The entries' commands stay on disk.
 *
 * @param termEnds the last entry of each term, among the entries after the state's base
 * @param configurations those among the same entries
 */
public record StoredReplica(
    ReplicaState state, List<Position> termEnds, List<Configuration> configurations) {

  public StoredReplica {
    termEnds = List.copyOf(termEnds);
    configurations = List.copyOf(configurations);
    long end = (termEnds.isEmpty() ? state.base() : termEnds.get(termEnds.size() - 1)).index();
    checkArgument(end == state.lastIndex(), "the entries end at %s, but not so %s", end, state);
  }

  /** A replica with no entries. */
  public static StoredReplica of(ReplicaState state) {
    return new StoredReplica(state, List.of(), List.of());
  }

  public Position last() {
    return termEnds.isEmpty() ? state.base() : termEnds.get(termEnds.size() - 1);
  }

  public boolean isTombstoneOf(NodeId self) {
    Configuration settled = state.settled();
    return last().index() == 0 && settled.index() > 0 && !settled.members().lists(self);
  }

  /** The same replica, if its disk is an old copy. */
  public StoredReplica behind(Note note) {
    return new StoredReplica(state.behind(note), termEnds, configurations);
  }

  /**
   * What is left if its snapshot or an entry turns out to be damaged: no data, but how far it had
   * come.
   */
  public StoredReplica damaged() {
    return of(state.damaged(last()));
  }
}
