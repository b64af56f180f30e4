package io.fencepost.node.transport;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Fitness;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Snapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How a node's replicas reach their peers. Only {@link #close} blocks. */
public interface Transport extends AutoCloseable {
  /**
   * Call it on the group's loop. The message leaves by the end of the turn.
   *
   * @return false if it was dropped, for want of a connection or of room
   */
  boolean send(int group, Envelope envelope);

  /**
   * Whether that node {@link #isHeard}, and neither it nor this one stands aside in that group.
   * While one does, nothing of the group passes but the guard's questions and answers.
   */
  boolean isAlive(NodeId peer, int group);

  /**
   * Whether beats have lately passed both ways, and that node's loop for the group turns. Any
   * thread may ask. Asking about a member of the cluster begins to connect to it.
   */
  boolean isHeard(NodeId peer, int group);

  /** What that node, which may be this one, last said of itself. Any thread may ask. */
  Fitness fitnessOf(NodeId node);

  /** Whether more entries that are long committed should be read for that node now. */
  boolean hasRoomToCatchUp(NodeId peer);

  /** Call it when a reign ends, so that the followers need not wait a second for the digest. */
  void leadsChanged();

  /** Takes the members, their addresses, and who shares a group, unless the charter is older. */
  void adopt(Charter charter);

  /**
   * Makes the draft a synced copy of that node's folder of the snapshot. Cancel the future to call
   * the copy off. It fails with a {@link CopyException} unless this node's disk is to blame.
   *
   * @param draft is made if need be. Leave it in place after a failure, and pass it again for
   *     whichever snapshot of the group comes next: what it holds is checked, and not sent again.
   * @param earlier folders of this node's own snapshots of the group. Their files are linked where
   *     they are equal, and never changed.
   */
  CompletableFuture<Void> fetch(
      NodeId from, int group, long history, Snapshot snapshot, Path draft, List<Path> earlier);

  /** Frees the port. Call it before the loops close, and not on one of them. */
  @Override
  void close();
}
