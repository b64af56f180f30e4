package io.fencepost.node.engine;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.node.base.FailedReadException;
import io.fencepost.node.disk.Snapshots;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.raft.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps, loads, lends and deletes one replica's snapshots, off the loop. Each piece of work waits
 * for the one before, so no snapshot is deleted while it loads, or by an order that is older than
 * it. Any thread may call it.
 */
final class ReplicaFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

  /** A follower that gets a rotten snapshot asks for it again at once. */
  private static final long REST_AFTER_SCRUB_NANOS = TimeUnit.SECONDS.toNanos(10);

  interface Work {
    void run() throws IOException;
  }

  private final ReplicaHost host;
  private final Snapshots snapshots;
  private final AtomicBoolean scrubbing = new AtomicBoolean();
  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
  private volatile long restUntilNanos = System.nanoTime();
  private volatile long snapshotBytes;

  ReplicaFiles(ReplicaHost host) {
    this.host = host;
    snapshots = host.node.snapshots();
  }

  /** Of the latest snapshot. */
  long snapshotBytes() {
    return snapshotBytes;
  }

  Path folderOf(long index) {
    return snapshots.folderOf(host.group, host.history(), index);
  }

  CompletableFuture<Void> keep(Path draft, Snapshot snapshot) {
    return inTurn(
        "Could not keep a snapshot",
        () -> snapshots.keep(host.group, host.history(), snapshot.index(), draft));
  }

  /** Not under a scrub, which would take the change of files for damage. */
  CompletableFuture<Void> renew(Path draft, long index) {
    return inTurn(
        "Could not renew a snapshot",
        () -> {
          if (scrubbing.compareAndSet(false, true)) {
            snapshots.renew(host.group, host.history(), index, draft);
            scrubbing.set(false);
            snapshotBytes = Snapshots.bytesIn(folderOf(index));
          } else {
            snapshots.abandon(draft);
          }
        });
  }

  CompletableFuture<Void> load(Snapshot snapshot, LogListener listener) {
    return compose(
        "Could not load a snapshot",
        () -> load(snapshots, host.group, host.history(), snapshot, listener));
  }

  /** It reads the list of files before it returns. A cluster's founding snapshot has none. */
  static CompletableFuture<Void> load(
      Snapshots snapshots, int group, long history, Snapshot snapshot, LogListener listener) {
    Path folder = snapshots.folderOf(group, history, snapshot.index());
    try {
      snapshots.verify(folder);
      return snapshots.isBlank(folder)
          ? CompletableFuture.completedFuture(null)
          : listener.loadSnapshot(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void discardBefore(long index) {
    inTurn(
        "Could not delete a snapshot",
        () -> snapshots.discardBefore(host.group, host.history(), index));
  }

  void measure(long index) {
    inTurn(
        "Could not measure a snapshot", () -> snapshotBytes = Snapshots.bytesIn(folderOf(index)));
  }

  /**
   * It may block. What is lent is also checked, or a leader whose copy has rotted would send it
   * again and again, and only the follower would ever find out.
   */
  Optional<Path> lend(long index) {
    if (System.nanoTime() - restUntilNanos >= 0 && scrubbing.compareAndSet(false, true)) {
      host.node.chores().execute(() -> scrub(index));
    }
    return Optional.of(folderOf(index)).filter(Files::isDirectory);
  }

  /** For a host that has stopped. Returns once another may have the files. No loop may call it. */
  void awaitEnd() {
    CompletableFuture<Void> begun;
    synchronized (this) {
      begun = last;
    }
    Services.outcomeOf(begun.exceptionally(failure -> null));
    try {
      snapshots.deleteDrafts(host.group);
    } catch (IOException stillInUse) {
      LOG.debug("Shard {} leaves a draft for the next start to delete", host.group, stillInUse);
    }
  }

  /** A snapshot that has been replaced meanwhile may be half deleted. */
  void couldNotRead(long index, Exception failure) {
    if (index == host.snapshotIndex()) {
      host.fail(
          "Could not read a snapshot",
          FailureLatch.isDiskFailure(failure) ? new FailedReadException(failure) : failure);
    }
  }

  /** If the work fails, so do the host, the result and all later work. */
  CompletableFuture<Void> inTurn(String what, Work work) {
    return compose(
        what,
        () -> {
          try {
            work.run();
            return CompletableFuture.completedFuture(null);
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  private synchronized CompletableFuture<Void> compose(
      String what, Supplier<CompletableFuture<Void>> work) {
    last =
        last.thenComposeAsync(
                done -> {
                  checkState(!host.isStopped(), "The replica has stopped.");
                  return work.get();
                },
                host.node.chores())
            .whenComplete(
                (done, failure) -> {
                  if (failure != null) {
                    host.fail(what, failure);
                  }
                });
    return last;
  }

  private void scrub(long index) {
    try {
      snapshots.verify(folderOf(index));
      Optional.ofNullable(host.feed.listener()).ifPresent(it -> it.checkSnapshot(folderOf(index)));
    } catch (IOException | RuntimeException failure) {
      couldNotRead(index, failure);
    }
    restUntilNanos = System.nanoTime() + REST_AFTER_SCRUB_NANOS;
    scrubbing.set(false);
  }
}
