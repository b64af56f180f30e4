package io.fencepost.node.convert;

import com.google.protobuf.ByteString;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.protocol.NamedNode;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.ReplicaState.Loss;
import io.fencepost.raft.Restarts;
import io.fencepost.raft.Snapshot;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Says in the records of the node's log what one replica's old files say. */
record OldReplica(OldFolder folder, long history, NodeId self, Names names) {
  interface Records {
    void add(LogRecord record) throws IOException;
  }

  /** A tombstone is a settled configuration that does not list the node, with no log. */
  ReplicaState tombstone(ReplicaMark proof) {
    Position settled = new Position(proof.getSettledTerm(), proof.getSettledIndex());
    Members members =
        names.of(
            present(proof, NamedNode::getVoterAt),
            List.of(),
            present(proof, NamedNode::getNamedAt));
    return new ReplicaState(
        history,
        settled.term(),
        null,
        new Configuration(settled, members),
        Restarts.NONE,
        Loss.UNBOUNDED,
        0,
        null,
        Position.NONE,
        0);
  }

  /**
   * Gives the state, and then the entries. Returns the snapshot that the state names.
   *
   * @throws DamagedDataException if the files are not what was written, or do not fit together
   */
  Optional<OldSnapshot> copyTo(Records records) throws IOException {
    Optional<OldSnapshot> found = OldSnapshot.latestIn(folder.snapshots(), names);
    Snapshot snapshot = found.map(OldSnapshot::snapshot).orElse(null);
    Position covered = snapshot == null ? Position.NONE : snapshot.last();
    Optional<ReplicaMark> founders = folder.founders();
    try (OldLog log = new OldLog(folder.root(), names)) {
      Position last = log.last().max(covered);
      boolean newChild = log.last().index() == 0 && isOriginOfChild(covered);
      if (log.firstIndex() > covered.index() + 1
          || (last.term() > OldVote.read(folder.vote()).term() && !newChild)) {
        throw new DamagedDataException("its vote, its log and its snapshot do not fit together");
      }
      boolean continues = continues(log, covered);
      Position base =
          continues && log.contains(covered.index())
              ? log.read(log.firstIndex()).position()
              : covered;
      boolean lost = folder.isRebuilding() || (last.index() == 0 && founders.isEmpty());
      records.add(state(last, lost, snapshot, base));
      for (long index = base.index() + 1; continues && log.contains(index); index++) {
        records.add(log.read(index));
      }
      if (last.index() == 0 && founders.filter(it -> it.getMembersCount() > 0).isPresent()) {
        records.add(firstMembers(founders.get()));
      }
    }
    return found;
  }

  /** A lost disk, which recalls how far it had come if its vote and its log can tell. */
  ReplicaState damaged() throws IOException {
    try (OldLog log = new OldLog(folder.root(), names)) {
      Position last = log.last();
      return last.index() == 0 || last.term() > OldVote.read(folder.vote()).term()
          ? ReplicaState.empty(history)
          : state(last, folder.isRebuilding(), null, Position.NONE).damaged(last);
    } catch (DamagedDataException unreadable) {
      return ReplicaState.empty(history);
    }
  }

  private ReplicaState state(
      Position last, boolean lost, @Nullable Snapshot snapshot, Position base) throws IOException {
    OldVote vote = OldVote.read(folder.vote());
    Optional<ReplicaMark> floor = folder.floorOfRebuild();
    ReplicaMark least = floor.orElse(ReplicaMark.getDefaultInstance());
    Position recalled = last.max(new Position(least.getLogTerm(), least.getLogIndex()));
    NodeId votedFor = vote.address().isEmpty() ? null : names.of(vote.address());
    return new ReplicaState(
        history,
        Math.max(Math.max(vote.term(), least.getTerm()), last.term()),
        floor.isPresent() && least.getTerm() >= vote.term() ? self : votedFor,
        snapshot == null ? Configuration.NONE : snapshot.configuration(),
        Restarts.NONE,
        lost ? new Loss(floor.isPresent() ? recalled : null) : null,
        // Nothing tells whether the snapshot came from a peer, after a loss.
        Math.max(least.getLogIndex(), snapshot == null ? 0 : snapshot.index()),
        snapshot,
        base,
        base.index());
  }

  /**
   * A founder that has heard no leader yet. Its peers may have, so this is an entry of term 0,
   * which any leader's first entry replaces.
   */
  private Entry firstMembers(ReplicaMark founders) {
    List<String> voters = founders.getMembersList().stream().map(NamedNode::getAddress).toList();
    return new Entry(new Position(0, 1), ByteString.EMPTY, names.of(voters, List.of(), List.of()));
  }

  private List<String> present(ReplicaMark proof, ToLongFunction<NamedNode> until) {
    return proof.getMembersList().stream()
        .filter(node -> until.applyAsLong(node) >= proof.getSettledIndex())
        .map(NamedNode::getAddress)
        .filter(address -> !names.of(address).equals(self))
        .toList();
  }

  /** A crash may have come between the arrival of a leader's snapshot and the cut of the log. */
  private static boolean continues(OldLog log, Position snapshot) throws IOException {
    return log.contains(snapshot.index())
        ? log.read(snapshot.index()).position().equals(snapshot)
        : log.firstIndex() == snapshot.index() + 1;
  }

  /** A split's child had its first snapshot before it had a vote. After an override, that leapt. */
  private static boolean isOriginOfChild(Position snapshot) {
    return snapshot.equals(new Position(1, 1)) || snapshot.index() == (1L << 40) + snapshot.term();
  }
}
