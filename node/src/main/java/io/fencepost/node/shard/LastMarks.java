package io.fencepost.node.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencepost.core.marks.LastMark;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.ShardMark;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Takes each {@link LastMark} of a node that stops to the databases that answer in time. */
final class LastMarks {
  private static final long PATIENCE_SECONDS = 2;

  private LastMarks() {}

  static void leave(List<LastMark> marks, Surroundings node) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (LastMark mark : marks) {
      for (Database database : mark.databases()) {
        calls.add(node.call(database, target -> leave(mark, database, target)));
      }
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .exceptionally(down -> null)
        .completeOnTimeout(null, PATIENCE_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private static CompletableFuture<List<ShardMark>> leave(
      LastMark mark, Database database, Target target) {
    CompletableFuture<List<ShardMark>> held = target.marks();
    // The reign's own last change may still be under way, and then foils the first try.
    for (int tries = 0; tries < 2; tries++) {
      held =
          held.thenCompose(
              seen ->
                  mark.changeOf(database, seen)
                      .map(change -> target.mark(change, /* beforeDelivery= */ false))
                      .orElse(completedFuture(seen)));
    }
    return held;
  }
}
