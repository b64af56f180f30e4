package io.fencepost.node.engine;

import io.fencepost.node.loop.Lane;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.SealRequest;
import io.fencepost.protocol.SealResponse;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.IntConsumer;

/** The replicated logs of all groups that have a replica on this node. */
public interface Logs extends AutoCloseable {
  /** A new lane, on which the state that is built from that group's log is to run. */
  Lane laneFor(int group);

  /** Prepares an empty replica that is known to have lost nothing, for {@link #open}. */
  void markNeverHeld(int group, Path folder) throws IOException;

  /**
   * Starts this node's replica of a group: the one in the folder, or else an empty one, which waits
   * to be added or filled. The listener's state must be empty, and must be empty again if its
   * {@code loadSnapshot} fails. It may hear from the replica before this returns.
   *
   * @param folder the replica's alone; if damaged, it is renamed to end in {@code .damaged}
   * @param founding true only on the start that founds the cluster
   * @throws UncheckedIOException if the disk fails, or a shard's only replica is lost or damaged
   */
  ReplicatedLog open(ShardLayout layout, Path folder, boolean founding, LogListener listener);

  /** Takes addresses, whom to ask and who should lead from the charter, unless it is older. */
  void adopt(Charter newer);

  /** Whether it has a use for {@link #charterConfirmed}. */
  boolean wantsConfirmedCharter();

  /** At some time since this start, the cluster had no later charter than that one. */
  void charterConfirmed(Charter charter);

  /**
   * Adds a listener that hears, again and again, of each group whose members count on a replica
   * here that is not open. The group's owner must {@link #open} it, with a layout that may hold
   * only the id: until then, they wait. Every listener hears of every group, on a thread that may
   * wait. It hears of none in the first two seconds, in which a split may still found it.
   */
  void whenWanted(IntConsumer listener);

  /**
   * Call it at a start for each group that has a folder. Says whether it holds a replica, to be
   * opened. If not, any tombstone in it answers from now on, and the owner's state is void.
   */
  boolean recover(int group, Path folder);

  /** Whether this node has a replica or a tombstone of the group. */
  boolean knows(int group, Path folder);

  /**
   * Founds this node's replica of a split's child, and returns once that is durable. Call it while
   * replaying the record, if that lists this node and it {@link #knows} nothing of the child.
   *
   * @param child has its state already. It is asked for one snapshot, which this call waits for,
   *     and is not made to load that.
   */
  ReplicatedLog foundChild(
      ReplicatedLog parent, long recordIndex, Split split, Path folder, LogListener child);

  /**
   * Begins to stop and copy those replicas, and says how far it is.
   *
   * @throws IllegalStateException if it cannot, with the reason in words for an operator
   */
  SealResponse seal(SealRequest request);

  /** It rises before old entries are copied to the newest file of the node's log. */
  long carries();

  /** Takes a step towards a log without its files up to that one, and perhaps without spares. */
  void turnOver(long throughSequence, boolean dropsSpares);

  /** Before a planned stop: hands all leadership to other nodes, and waits briefly for them. */
  void handOver();

  /** Listeners must keep taking entries until this returns. It does not hand over. */
  @Override
  void close();
}
