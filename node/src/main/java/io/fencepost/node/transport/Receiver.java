package io.fencepost.node.transport;

import io.fencepost.raft.Envelope;
import io.fencepost.raft.Lead;
import io.fencepost.raft.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** What the {@link Transport} asks of the engine. A loop is named by its index. */
public interface Receiver {
  /** One group's line of a digest. */
  record Led(long history, Lead lead) {}

  /** What a peer says of the groups of one of its own loops. */
  interface Digest {
    /** Empty for a group of which this digest says nothing. */
    Optional<Lead> of(int group, long history);
  }

  /** Called on the group's loop. */
  void received(int group, Envelope envelope);

  /** Called on each loop, when what the transport says of that peer may have changed. */
  void peerChanged(int loop, NodeId peer);

  /** Called on that loop: those of its groups in which this node leads that peer. */
  Map<Integer, Led> leads(int loop, NodeId peer);

  /** Called on that loop, to be passed to each of its replicas. */
  void peerLeads(int loop, NodeId peer, Digest digest);

  /**
   * The folder of that snapshot, if this node has it. It is asked for each part of a copy, on a
   * thread that may block. The folder should stay for as long as that goes on, and 15 s more.
   */
  Optional<Path> lend(NodeId to, int group, long history, long index);

  /** A file of that snapshot could not be read. */
  void couldNotLend(int group, long index, IOException failure);

  /**
   * Whether a copy may take the bytes that it lacks. It is asked before each part, off the loops.
   */
  boolean hasRoomForCopy(int group, long lackingBytes, long copiedBytes);
}
