package io.fencepost.node.replication;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fencepost.node.convert.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Has the next segment ready before the log needs it, with its name durable and all its blocks
 * written once. A sync of the log then has nothing to tell the file system's journal.
 *
 * <p>The log's writer calls it. The files are made, renamed and deleted in the background.
 */
final class SegmentSupply {
  private static final int LARGEST_BYTES = 16 << 20;

  /** Zeros go out in small synced steps, so that the log's own syncs never queue behind many. */
  private static final int STEP_BYTES = 256 << 10;

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(STEP_BYTES).asReadOnlyBuffer();

  private final Path folder;
  private final Executor background;
  private final Deque<Segment> retired;
  private CompletableFuture<Segment> next;
  private volatile boolean awaited;

  /**
   * @param background runs one task at a time, in order
   */
  SegmentSupply(Path folder, long nextSequence, Collection<Segment> retired, Executor background) {
    this.folder = folder;
    this.background = background;
    this.retired = new ArrayDeque<>(retired);
    this.next = prepare(nextSequence, 0);
  }

  /**
   * Takes the next segment as it is, even if that is shorter than planned. The one after it will be
   * as large as the log, within limits, so that a small log stays small.
   */
  Segment take(long logBytes) throws IOException {
    Segment segment = awaitNext();
    next = prepare(segment.sequence + 1, Math.min(logBytes, LARGEST_BYTES));
    return segment;
  }

  /**
   * Takes back segments that the log has durably given up. By the next cut the log will have about
   * doubled, and often by a segment or two more. Deleting a file stalls the disk, so twice that is
   * kept.
   */
  void retire(Collection<Segment> segments, long logBytes) {
    next =
        next.thenApplyAsync(
            ready -> {
              retired.addAll(segments);
              deleteBeyond(2 * (logBytes + LARGEST_BYTES));
              return ready;
            },
            background);
  }

  /** Returns once the background touches no more files. */
  void close() throws IOException {
    awaitNext();
  }

  private Segment awaitNext() throws IOException {
    awaited = true;
    try {
      return next.join();
    } catch (CompletionException e) {
      throw new IOException("Could not prepare a file for the log", e.getCause());
    } finally {
      awaited = false;
    }
  }

  private CompletableFuture<Segment> prepare(long sequence, long bytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return recycleOrCreate(sequence, bytes);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        background);
  }

  private Segment recycleOrCreate(long sequence, long bytes) throws IOException {
    for (Segment old = retired.pollLast(); old != null; old = retired.pollLast()) {
      if (Files.size(old.file) >= Math.max(bytes / 8, STEP_BYTES)) {
        return old.renew(folder, sequence);
      }
      Files.delete(old.file);
    }
    Segment segment = Segment.newName(folder, sequence);
    try (FileChannel file = FileChannel.open(segment.file, CREATE_NEW, WRITE)) {
      do {
        file.write(ZEROS.duplicate());
        file.force(false);
        LockSupport.parkNanos(PAUSE_NANOS);
      } while (file.position() < bytes && !awaited);
    }
    ReplicaFolder.sync(folder);
    return segment;
  }

  private void deleteBeyond(long keptBytes) {
    try {
      long bytes = 0;
      for (Segment each : retired) {
        bytes += Files.size(each.file);
      }
      while (bytes > keptBytes && !awaited) {
        Path oldest = retired.removeFirst().file;
        bytes -= Files.size(oldest);
        Files.delete(oldest);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
