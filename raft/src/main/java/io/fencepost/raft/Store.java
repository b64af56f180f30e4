package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.List;

/**
 * A replica's durable state, as it will be once all is synced, and its way to its peers.
 *
 * <p>One rule makes syncs asynchronous: whatever vouches for the disk, even to the replica itself,
 * waits until all that was stored before it is synced.
 */
final class Store {
  private record Waiting(long ticket, Runnable action) {}

  final NodeId self;
  final RaftHost host;
  final RaftSettings settings;
  final RaftLog log;
  final Entries entries;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private ReplicaState state;
  private long storedTicket;
  private long syncedTicket;
  private long commitIndex;

  Store(NodeId self, StoredReplica stored, RaftSettings settings, RaftHost host) {
    this.self = self;
    this.host = host;
    this.settings = settings;
    state = stored.state();
    log = new RaftLog(stored);
    entries = new Entries(host, settings, log);
    commitIndex =
        Math.max(snapshotIndex(), log.holds(settled().position()) ? settled().index() : 0);
    checkState(log.base().index() <= snapshotIndex(), "no snapshot covers %s", log.base());
    checkState(last().term() <= term(), "entry %s is from after term %s", last(), term());
  }

  ReplicaState state() {
    return state;
  }

  long term() {
    return state.term();
  }

  Position last() {
    return log.last();
  }

  long commitIndex() {
    return commitIndex;
  }

  long snapshotIndex() {
    return state.snapshot() == null ? 0 : state.snapshot().index();
  }

  Configuration settled() {
    return state.settled();
  }

  /** A configuration is in force as soon as it is in the log, committed or not. */
  Configuration latest() {
    return configurationAt(Long.MAX_VALUE);
  }

  Members members() {
    return latest().members();
  }

  /** For an index that is not before the snapshot's. */
  Configuration configurationAt(long index) {
    List<Configuration> all = log.configurations();
    for (int i = all.size() - 1; i >= 0; i--) {
      if (all.get(i).index() <= index) {
        return all.get(i);
      }
    }
    return state.snapshot() == null ? Configuration.NONE : state.snapshot().configuration();
  }

  void save(ReplicaState next) {
    checkState(next.term() >= term(), "term %s would fall to %s", term(), next.term());
    state = next.withLastIndex(last().index());
    storedTicket = host.store(state);
  }

  void append(Entry entry) {
    checkState(entry.index() > commitIndex, "%s would replace a committed entry", entry);
    checkState(entry.term() <= term(), "%s is from after term %s", entry, term());
    log.append(entry);
    storedTicket = host.store(entry);
    entries.add(entry, storedTicket);
  }

  void commitTo(long index) {
    if (index > commitIndex) {
      checkState(index <= last().index(), "entry %s is committed, but not in the log", index);
      commitIndex = index;
      Configuration committed = configurationAt(index);
      if (committed.index() > settled().index()) {
        save(state.withSettled(committed));
      }
    }
  }

  /** Takes a snapshot of its own, and keeps the entries after {@code baseIndex}. */
  void compact(Snapshot snapshot, long baseIndex) {
    checkState(
        snapshot.index() <= commitIndex && log.holds(snapshot.last()),
        "snapshot %s is not of this log",
        snapshot);
    log.dropThrough(baseIndex);
    saveSnapshot(snapshot);
  }

  /** Takes a peer's snapshot in place of the whole log. */
  void install(Snapshot snapshot) {
    checkState(snapshot.index() > commitIndex, "snapshot %s would go back", snapshot);
    log.beginAnewAt(snapshot.last());
    entries.clear();
    commitIndex = snapshot.index();
    if (snapshot.configuration().index() > settled().index()) {
      state = state.withSettled(snapshot.configuration());
    }
    saveSnapshot(snapshot);
  }

  /** Leaves a tombstone. What it has acknowledged is gone, so it counts as a lost disk. */
  void bury(Configuration proof) {
    log.beginAnewAt(Position.NONE);
    entries.clear();
    commitIndex = 0;
    save(
        state
            .withSnapshot(null, Position.NONE)
            .withSettled(proof)
            .withLoss(ReplicaState.Loss.UNBOUNDED));
  }

  /** For a message that says nothing of the disk. */
  void send(NodeId to, Message message) {
    host.send(new Envelope(self, to, state.history(), state.restarts(), message));
  }

  void sendOnceSynced(NodeId to, Message message) {
    onceSynced(() -> send(to, message));
  }

  void onceSynced(Runnable action) {
    if (storedTicket <= syncedTicket && waiting.isEmpty()) {
      action.run();
    } else {
      waiting.add(new Waiting(storedTicket, action));
    }
  }

  boolean awaitsSync() {
    return storedTicket > syncedTicket;
  }

  long storedTicket() {
    return storedTicket;
  }

  long syncedTicket() {
    return syncedTicket;
  }

  void synced(long ticket) {
    syncedTicket = Math.max(syncedTicket, ticket);
    while (!waiting.isEmpty() && waiting.element().ticket <= syncedTicket) {
      waiting.remove().action.run();
    }
  }

  private void saveSnapshot(Snapshot snapshot) {
    save(state.withSnapshot(snapshot, log.base()));
    onceSynced(() -> host.discardSnapshotsBefore(snapshot.index()));
  }
}
