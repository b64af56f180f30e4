package io.fencepost.node.engine;

import io.fencepost.node.charter.Histories;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.disk.Snapshots;
import io.fencepost.node.health.Health;
import io.fencepost.node.loop.Loop;
import io.fencepost.node.loop.Loops;
import io.fencepost.node.salvage.Seals;
import io.fencepost.node.transport.Transport;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.RaftSettings;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What all of a node's replicas share.
 *
 * @param chores a few threads for whatever waits for the disk
 * @param charter the latest that the node has
 * @param reviewSoon has {@link Successions#review} see to the replicas that have stopped
 */
record Services(
    NodeId self,
    Loops loops,
    Transport transport,
    NodeDisk disk,
    Health health,
    Executor chores,
    Transfers transfers,
    LeadersFirst leadersFirst,
    RaftSettings settings,
    Supplier<Charter> charter,
    Seals seals,
    Runnable reviewSoon) {

  Snapshots snapshots() {
    return disk.snapshots();
  }

  /** False while an override has sealed the group, and once it has ended that history. */
  boolean admits(int group, long history) {
    Charter latest = charter.get();
    return !seals.hold(latest, group) && Histories.admits(latest, group, history);
  }

  /** Rule never_held_needs_no_guard. It excuses no replica that has a loss. */
  Start startOf(int group, StoredReplica stored, Start otherwise) {
    return stored.state().loss() == null && disk.held().hasNeverHeld(group)
        ? Start.TRUSTED
        : otherwise;
  }

  /** Where the charter wants that group. It has only the id if the charter does not know it. */
  ShardLayout layoutOf(int group) {
    Charter latest = charter.get();
    return Stream.concat(latest.getShardsList().stream(), Stream.of(latest.getPlacement()))
        .filter(layout -> layout.getId() == group)
        .findFirst()
        .orElseGet(() -> ShardLayout.newBuilder().setId(group).build());
  }

  static List<NodeId> ids(Collection<String> names) {
    return names.stream().map(NodeId::new).toList();
  }

  static List<String> names(Collection<NodeId> ids) {
    return ids.stream().map(NodeId::name).sorted().toList();
  }

  /** Waits, and throws what the future failed with. No loop may call it. */
  static <T> T outcomeOf(CompletableFuture<T> future) {
    Loop.checkMayBlock();
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
