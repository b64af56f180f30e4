package io.fencepost.node.engine;

import com.google.common.base.Throwables;
import io.fencepost.node.transport.CopyException;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a leader's snapshot, and checks it before the replica acknowledges anything of it. */
final class SnapshotFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);

  /** So that the placement group, and a shard that holds next to nothing, can always catch up. */
  private static final int HARMLESS_BYTES = 4 << 20;

  /** Long enough for a lender's process to start again. */
  private static final Duration WAIT_FOR_LENDER = Duration.ofSeconds(10);

  /** The leader's snapshot may shrink, and a replica that stands aside would not hear of it. */
  private static final Duration REFUSAL_LASTS = Duration.ofMinutes(1);

  private record Source(NodeId lender, Snapshot snapshot) {}

  /** How many copies it has begun. */
  final AtomicLong fetches = new AtomicLong();

  private final ReplicaHost host;

  /** It outlasts a copy that fails, so that the next one need not begin anew. */
  private @Nullable Path draft;

  private @Nullable CompletableFuture<Void> copy;
  private @Nullable Source source;
  private boolean fetching;
  private volatile long progressNanos;
  private volatile long copiedBytes;
  private volatile long refusedBytes;

  SnapshotFetcher(ReplicaHost host) {
    this.host = host;
  }

  /** Any thread may ask. */
  long copiedBytes() {
    return copiedBytes;
  }

  /** Whether the last copy ran out of room, and the next would too. Any thread may ask. */
  boolean lacksRoom() {
    boolean isOld = System.nanoTime() - progressNanos > REFUSAL_LASTS.toNanos();
    if (refusedBytes > 0 && (isOld || fits(refusedBytes))) {
      refusedBytes = 0;
    }
    return refusedBytes > 0;
  }

  /** For the thread that copies, before each part. */
  boolean hasRoomFor(long lackingBytes, long copiedSoFarBytes) {
    copiedBytes = copiedSoFarBytes;
    progressNanos = System.nanoTime();
    host.leadership.noteCatchingUp(progressNanos);
    // A copy that is refused is deleted, so the next one needs room for all of it.
    refusedBytes = fits(lackingBytes) ? 0 : lackingBytes + copiedBytes;
    return refusedBytes == 0 && !host.isStopped();
  }

  void fetch(NodeId from, Snapshot snapshot) {
    fetches.incrementAndGet();
    fetching = true;
    Path kept = draft;
    Source next = sourceFor(new Source(from, snapshot));
    source = next;
    if (host.feed.listener() == null) {
      host.run(raft -> end(null));
      return;
    }
    host.files.inTurn(
        "Could not begin to copy a snapshot",
        () -> {
          Path folder = kept != null ? kept : host.node.snapshots().draft(host.group);
          host.run(raft -> copy(next.lender, next.snapshot, folder));
        });
  }

  void callOff() {
    if (copy != null) {
      copy.cancel(false);
    }
  }

  void dropUnfinishedCopy() {
    Path unfinished = draft;
    if (unfinished != null && !fetching) {
      draft = null;
      host.files.inTurn(
          "Could not delete a draft", () -> host.node.snapshots().abandon(unfinished));
    }
  }

  /**
   * A snapshot is committed whoever leads, and no other node has the same files. So a copy that has
   * come some way stays with its lender, unless that one has lent nothing for long.
   */
  private Source sourceFor(Source offered) {
    Source begun = source;
    return begun != null
            && draft != null
            && !begun.lender.equals(offered.lender)
            && copiedBytes > HARMLESS_BYTES
            && System.nanoTime() - progressNanos < WAIT_FOR_LENDER.toNanos()
        ? begun
        : offered;
  }

  private boolean fits(long bytes) {
    return bytes <= HARMLESS_BYTES
        || bytes <= host.participation.bytesForCopy(host.node.health().room());
  }

  private void copy(NodeId from, Snapshot snapshot, Path folder) {
    draft = folder;
    LogListener listener = host.feed.listener();
    if (listener == null) {
      end(null);
      return;
    }
    long ownIndex = host.snapshotIndex();
    List<Path> earlier = ownIndex == 0 ? List.of() : List.of(host.files.folderOf(ownIndex));
    copy = host.node.transport().fetch(from, host.group, host.history(), snapshot, folder, earlier);
    copy.thenRunAsync(() -> check(folder, listener), host.node.chores())
        .whenComplete(
            (checked, failure) ->
                host.run(
                    raft -> {
                      if (failure != null) {
                        failed(from, failure);
                      } else {
                        keep(folder, snapshot, listener);
                      }
                    }));
  }

  /**
   * Damage that came with the copy would later make both this replica and the leader give up their
   * logs, and the third may not have all that they had.
   */
  private void check(Path folder, LogListener listener) {
    try {
      host.node.snapshots().verify(folder);
      if (!host.node.snapshots().isBlank(folder)) {
        listener.checkSnapshot(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void keep(Path folder, Snapshot snapshot, LogListener listener) {
    BooleanSupplier wasRemoved = () -> !listener.equals(host.feed.listener());
    if (wasRemoved.getAsBoolean()) {
      end(null);
      return;
    }
    draft = null;
    LOG.info("Shard {} has copied the snapshot at entry {}", host.group, snapshot.index());
    host.files
        .keep(folder, snapshot)
        .thenRun(() -> host.run(raft -> end(wasRemoved.getAsBoolean() ? null : snapshot)));
  }

  private void failed(NodeId from, Throwable failure) {
    end(null);
    if (Damage.in(failure).isPresent()) {
      LOG.warn(
          "Shard {} got a damaged snapshot from {}, and asks again: {}",
          host.group,
          from,
          failure.getMessage());
      dropUnfinishedCopy();
    } else if (Throwables.getCausalChain(failure).stream()
        .anyMatch(it -> it instanceof CopyException || it instanceof CancellationException)) {
      LOG.debug("Shard {} could not copy a snapshot from {}", host.group, from, failure);
    } else {
      host.fail("Could not copy a snapshot", failure);
    }
  }

  private void end(@Nullable Snapshot kept) {
    fetching = false;
    copy = null;
    host.replica.fetchEnded(kept);
    if (host.feed.listener() == null) {
      dropUnfinishedCopy();
    }
  }
}
