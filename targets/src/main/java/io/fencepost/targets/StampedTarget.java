package io.fencepost.targets;

import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One fence. Reads and writes fail with {@link NotStamped} unless it bears the target's stamp. So
 * do {@link #hasUpdates updates} if it was emptied, or bears a pause that the target has not
 * passed.
 */
public interface StampedTarget extends Target {
  /** Restores are an operator's word, and are how a paused or emptied database is mended. */
  static boolean hasUpdates(List<Write> writes) {
    return writes.stream()
        .anyMatch(write -> write.getKind() != Write.Kind.RESTORE && !write.getRepair());
  }

  /** It makes no table. A fence that is missing has no tokens. */
  CompletableFuture<FenceState> fenceState();

  /**
   * Waits for the writes that are under way. Then gives the fence this target's stamp, unless it
   * has changed since it was seen. It no longer counts as emptied.
   */
  CompletableFuture<?> stamp(FenceState seen);

  /** The same for a cluster that goes on with the owner's queues. An emptied fence stays so. */
  default CompletableFuture<?> inherit(FenceState seen) {
    return stamp(seen);
  }

  /** Every cluster's marks, whoever's the fence is. It makes no table. */
  CompletableFuture<List<ShardMark>> readMarks();

  /**
   * Follows {@link MarkRule} in one durable transaction, and fails for the stamp or a pause as
   * updates do. Returns the marks after it. If every change has a {@code seen}, other shards' may
   * be left out.
   */
  CompletableFuture<List<ShardMark>> changeMarks(List<MarkChange> changes);

  /** The pause with that mark is over. */
  void passPause(long pause);

  /** Whether the fence is a table, which can be lost apart from the data. */
  boolean isTable();

  /** An {@link #onlooker} that needs no stamp, if the fence {@link #isTable}. */
  default RowSource onlookerOfAnyFence() {
    return onlooker();
  }

  /** Whether this user may stamp it. */
  default CompletableFuture<List<Finding>> checkStamping() {
    return CompletableFuture.completedFuture(List.of());
  }
}
