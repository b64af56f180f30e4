package io.fencepost.node.shard;

import com.google.common.base.Stopwatch;
import io.fencepost.core.Shard;
import io.fencepost.core.base.Failures;
import io.fencepost.node.kept.Carrier;
import io.fencepost.node.loop.Lane;
import io.fencepost.node.loop.Loop;
import io.fencepost.node.storage.StateStore;
import io.fencepost.protocol.Failure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Makes one snapshot of a shard for a backup, once a majority has confirmed that it is current. */
final class BackupCopy {
  /** A reign that ends never answers. */
  private static final long PATIENCE_SECONDS = 3;

  /** Its caller waits for 15 s, and a backup with less than the last minute is better than none. */
  private static final Duration MOST_TIME = Duration.ofSeconds(10);

  private final Shard shard;
  private final StateStore store;
  private final Path folder;
  private final CompletableFuture<Optional<Failure>> refusal = new CompletableFuture<>();
  private final CompletableFuture<Runnable> rest = new CompletableFuture<>();

  BackupCopy(Shard shard, StateStore store, Path folder) {
    this.shard = shard;
    this.store = store;
    this.folder = folder;
  }

  /**
   * Nothing touches the folder after this has ended.
   *
   * @throws IllegalStateException if a later try, or another node, may do better
   */
  void make(Lane lane, Carrier kept) {
    Loop.checkMayBlock();
    Stopwatch age = Stopwatch.createStarted();
    lane.execute(
        () -> shard.confirm(this::begin).ifPresent(why -> refusal.complete(Optional.of(why))));
    Optional<Failure> refused =
        refusal
            .completeOnTimeout(Optional.of(Failures.NOT_LEADER), PATIENCE_SECONDS, TimeUnit.SECONDS)
            .join();
    if (refused.isPresent()) {
      throw new IllegalStateException(refused.get().getDetail());
    }
    rest.join().run();
    kept.saveInto(folder, MOST_TIME.minus(age.elapsed()));
  }

  private void begin() {
    if (refusal.complete(Optional.empty())) {
      try {
        rest.complete(store.beginCopy(shard.image(), folder));
      } finally {
        rest.cancel(false);
      }
    }
  }
}
