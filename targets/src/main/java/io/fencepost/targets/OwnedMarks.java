package io.fencepost.targets;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * One cluster's marks in one database. Those of a cluster that had the fence before a take-over are
 * never shown, and are replaced unseen.
 */
final class OwnedMarks {
  /** Runs a call as a delivery is run, which stamps the fence if that is safe. */
  interface AsOwner {
    CompletableFuture<List<ShardMark>> run(Supplier<CompletableFuture<List<ShardMark>>> call);
  }

  private final StampedTarget fence;
  private final long founding;
  private final AsOwner asOwner;
  private final Supplier<CompletableFuture<Boolean>> passPauseIfOwn;
  private final MarkGatherer gatherer;
  private volatile boolean metAnothersStamp;

  OwnedMarks(
      StampedTarget fence,
      FenceStamp own,
      AsOwner asOwner,
      Supplier<CompletableFuture<Boolean>> passPauseIfOwn,
      Executor gathering) {
    gatherer = new MarkGatherer(this::commit, gathering);
    this.fence = fence;
    this.asOwner = asOwner;
    this.passPauseIfOwn = passPauseIfOwn;
    founding = own.getFounding();
  }

  CompletableFuture<List<ShardMark>> read() {
    return fence.readMarks().thenApply(this::ownAmong);
  }

  CompletableFuture<List<ShardMark>> change(MarkChange change, boolean beforeDelivery) {
    MarkChange.Builder signed = change.toBuilder();
    signed.getNextBuilder().setFounding(founding);
    if (change.hasSeen()) {
      signed.getSeenBuilder().setFounding(founding);
    }
    return gatherer.add(signed.build(), beforeDelivery);
  }

  boolean metAnothersStamp() {
    return metAnothersStamp;
  }

  private CompletableFuture<List<ShardMark>> commit(
      List<MarkChange> changes, boolean beforeDelivery) {
    Supplier<CompletableFuture<List<ShardMark>>> call = () -> changeAndNoteStamp(changes);
    return (beforeDelivery ? asOwner.run(call) : withoutStamping(call)).thenApply(this::ownAmong);
  }

  /** A refusal may also be for a pause, or a missing stamp. Only a look at the stamp tells. */
  private CompletableFuture<List<ShardMark>> changeAndNoteStamp(List<MarkChange> changes) {
    CompletableFuture<List<ShardMark>> call = fence.changeMarks(changes);
    return ifRefused(
            call.thenApply(held -> false),
            () ->
                fence
                    .fenceState()
                    .thenApply(it -> it.hasStamp() && it.getStamp().getFounding() != founding))
        .exceptionally(silence -> false)
        .thenCompose(
            isAnothers -> {
              metAnothersStamp = isAnothers;
              return call;
            });
  }

  private CompletableFuture<List<ShardMark>> withoutStamping(
      Supplier<CompletableFuture<List<ShardMark>>> call) {
    Supplier<CompletableFuture<List<ShardMark>>> again =
        () -> passPauseIfOwn.get().thenCompose(isOwn -> isOwn ? call.get() : fence.readMarks());
    return ifRefused(call.get(), () -> ifRefused(again.get(), fence::readMarks));
  }

  private static <T> CompletableFuture<T> ifRefused(
      CompletableFuture<T> call, Supplier<CompletableFuture<T>> instead) {
    return call.exceptionallyCompose(
        failure ->
            Throwables.getRootCause(failure) instanceof NotStamped
                ? instead.get()
                : failedFuture(failure));
  }

  private List<ShardMark> ownAmong(List<ShardMark> marks) {
    return marks.stream()
        .filter(mark -> mark.getFounding() == founding)
        .map(mark -> mark.toBuilder().clearFounding().build())
        .toList();
  }
}
