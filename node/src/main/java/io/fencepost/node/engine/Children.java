package io.fencepost.node.engine;

import io.fencepost.node.charter.Histories;
import io.fencepost.node.log.Splits;
import io.fencepost.protocol.Split;
import io.fencepost.raft.Founding;
import io.fencepost.raft.RaftReplica;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.nio.file.Path;

/** Founds this node's replica of a split's child. Any thread but a loop may call it. */
record Children(Services node, Hosts hosts) {

  /**
   * Returns once the child is durable. It exists from the moment that its state is in the log, so a
   * crash before that leaves only a snapshot, which the next founding would make just so.
   */
  ReplicaHost found(ReplicaHost parent, long recordIndex, Split split, LogListener child)
      throws IOException {
    int group = split.getChild();
    ReplicaHost ofAnOverride = hosts.get(group);
    if (ofAnOverride != null) {
      ofAnOverride.attach(child);
      return ofAnOverride;
    }
    Snapshot first = Snapshot.founding(Starts.ORIGIN, Splits.membersOf(split));
    ReplicaState founder = ReplicaState.founder(parent.history(), first, true);
    Founding founding = parent.inspect(raft -> raft.foundChild(founder, recordIndex));

    if (node.disk().hasNoted(group)) {
      // Another disk has had the child, and may have made promises for it.
      founding = new Founding(founding.stored(), Start.GUARDED);
    }
    Path draft = node.snapshots().draft(group);
    Services.outcomeOf(child.saveSnapshot(draft));
    node.snapshots().keep(group, parent.history(), first.index(), draft);
    Start start = node.startOf(group, founding.stored(), founding.start());
    ReplicaHost host = hosts.open(group, founding.stored(), start, child);
    if (parent.feed.ledTerm() != 0) {
      host.run(RaftReplica::stand);
    }
    host.awaitSync();
    return host;
  }

  /** For a voter that has skipped the split. It has no data, but has lost none. */
  ReplicaHost beginEmpty(int group) {
    ReplicaHost host = hosts.get(group);
    if (host == null) {
      ReplicaState empty = ReplicaState.empty(Histories.of(node.charter().get(), group));
      StoredReplica stored = StoredReplica.of(empty.withLoss(null));
      host = hosts.open(group, stored, node.startOf(group, stored, Start.GUARDED), null);
    }
    host.awaitSync();
    return host;
  }
}
