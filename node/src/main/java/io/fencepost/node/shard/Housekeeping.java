package io.fencepost.node.shard;

import io.fencepost.core.Shard;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.state.Backlog;
import io.fencepost.node.engine.ReplicatedLog;
import io.fencepost.node.loop.Lane;
import io.fencepost.node.storage.StateStore;
import io.fencepost.protocol.ShardImage;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Looks after one replica's files: snapshots, compaction and scrubbing. The shard's thread calls
 * it, and the node's other threads do the work.
 */
final class Housekeeping {
  private static final long SCRUB_EVERY_HOURS = 6;

  private final StateStore store;
  private final Surroundings node;
  private final CompletableFuture<ReplicatedLog> log;
  private final Consumer<Throwable> crash;
  private final ScheduledFuture<?> scrubs;
  private final Reclaimer reclaimer;
  private final AtomicBoolean isReclaiming = new AtomicBoolean();
  private final SnapshotBeat beat;
  private volatile long backlogBytes;
  private CompletableFuture<Void> childrenFounded = CompletableFuture.completedFuture(null);
  private volatile CompletableFuture<Void> unbegun = new CompletableFuture<>();

  Housekeeping(
      StateStore store,
      Surroundings node,
      CompletableFuture<ReplicatedLog> log,
      Consumer<Throwable> crash) {
    this.store = store;
    this.node = node;
    this.log = log;
    this.crash = crash;
    reclaimer = new Reclaimer(store);
    beat = new SnapshotBeat(node.settings.snapshotBytes());
    scrubs =
        node.scrubber.scheduleWithFixedDelay(
            this::scrub, SCRUB_EVERY_HOURS, SCRUB_EVERY_HOURS, TimeUnit.HOURS);
  }

  /** No later snapshot counts until that child of a split has been founded. */
  void holdSnapshotsFor(CompletableFuture<Void> founded) {
    childrenFounded = CompletableFuture.allOf(childrenFounded, founded);
  }

  void snapshotIfDueAfter(int replayedBytes) {
    boolean isDue = beat.isDueAfter(replayedBytes, System.nanoTime());
    if ((isDue || store.wantsSnapshot()) && log.isDone()) {
      beat.taken();
      log.join().snapshot();
    }
  }

  /** Any thread may call it. The snapshot is called off if the shard's thread never gets to it. */
  CompletableFuture<Void> saveSnapshot(Lane lane, Shard shard, Path folder) {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    unbegun = saved;
    if (node.latch.isTripped()) {
      abandon();
    } else {
      lane.execute(() -> saveSnapshot(shard.image(), folder, saved));
    }
    return saved;
  }

  /** The shard's thread is gone. Any other may call it. */
  void abandon() {
    unbegun.cancel(false);
  }

  private void saveSnapshot(
      Supplier<ShardImage> image, Path folder, CompletableFuture<Void> saved) {
    beat.taken();
    Runnable rest = store.beginSnapshot(image, folder);
    CompletableFuture<Void> founded =
        CompletableFuture.allOf(childrenFounded, node.kept.whenWritten());
    unbegun = new CompletableFuture<>();
    node.disk.execute(() -> finishSnapshot(founded, rest, saved));
  }

  void freeDiskOfDroppedRows() {
    store.takeCompaction().ifPresent(work -> node.compactors.execute(() -> freeDisk(work)));
  }

  /**
   * Another thread calls it every second or so. So it needs no write to set it going, and a
   * snapshot that was refused or overtaken is asked for again.
   */
  void reviewRoom(Lane lane, Shard shard) {
    if (isReclaiming.compareAndSet(false, true)) {
      lane.execute(
          () -> {
            Map<Integer, Long> queued = shard.queuedBytes();
            if (log.isDone()) {
              log.thenAccept(open -> open.participation().noteQueued(queued));
            }
            node.reclaimer.execute(() -> reclaim(queued));
          });
    }
  }

  /** What the backlogs took on disk when they were last measured. Any thread may ask. */
  long backlogBytes() {
    return backlogBytes;
  }

  /** Any thread that may wait for the disk may call it. */
  void measureBacklogs() {
    backlogBytes =
        store.fileBytes(Table.BACKLOG, Backlog.prefix(0), Backlog.prefix(Integer.MAX_VALUE));
  }

  /** Any thread may call it. */
  void close() {
    scrubs.cancel(false);
  }

  private void finishSnapshot(
      CompletableFuture<Void> founded, Runnable rest, CompletableFuture<Void> saved) {
    try {
      rest.run();
      // The child's first snapshot needs a thread of this pool, so none may wait for it.
      founded.whenComplete(
          (done, failure) -> {
            if (failure == null) {
              saved.complete(null);
            } else {
              saved.cancel(false);
            }
          });
    } catch (CancellationException overtaken) {
      saved.completeExceptionally(overtaken);
    } catch (RuntimeException | Error thrown) {
      crash.accept(thrown);
      saved.cancel(false);
    }
  }

  private void freeDisk(Runnable compaction) {
    try {
      compaction.run();
      log.thenAccept(ReplicatedLog::snapshot);
    } catch (RuntimeException thrown) {
      crash.accept(thrown);
    }
  }

  private void reclaim(Map<Integer, Long> queued) {
    try {
      reclaimer.compactIfDue(queued, node.health.room());
      if (reclaimer.wantsSnapshot(node.health.room())) {
        log.thenAccept(ReplicatedLog::snapshot);
      }
      measureBacklogs();
      isReclaiming.set(false);
    } catch (RuntimeException thrown) {
      crash.accept(thrown);
    }
  }

  private void scrub() {
    try {
      store.scrub();
    } catch (RuntimeException thrown) {
      crash.accept(thrown);
    }
  }
}
