package io.fencepost.node.storage.records;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.fencepost.node.base.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes all of a node's finished files of records from the page cache to the disk. Only a snapshot
 * needs them there, so a slow disk holds up no writer. It goes in small steps and leaves the disk
 * alone for half the time, so that a sync of the log never finds much ahead of it. Only a file that
 * has waited long gets larger steps (journal/write-back.md). Any thread may use it.
 */
final class WriteBack {
  static final int STEP_BYTES = 256 << 10;

  /** That allows twice what a node writes at the peak. */
  private static final long STEP_NANOS = 1_500_000;

  private static final long LONGEST_STEP_NANOS = MILLISECONDS.toNanos(100);

  /** Well before the kernel would write it, all at once. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

  /** RocksDB flushes nothing while a snapshot waits. */
  private static final long AWAITED_PATIENCE_NANOS = SECONDS.toNanos(2);

  /** So often a step doubles, until a file is due. Then there are no more pauses either. */
  private static final int DOUBLINGS = 4;

  /** One file on its way. */
  private final class Job {
    private final long addedNanos = System.nanoTime();
    private volatile long dueNanos;

    Job(boolean urgent) {
      dueNanos = addedNanos + (urgent ? 0 : PATIENCE_NANOS);
    }

    void run(Path path, FileChannel file) throws IOException {
      try (file) {
        for (long sent = 0, size = file.size(); sent < size; ) {
          long leftNanos = Math.max(0, dueNanos - System.nanoTime());
          long bytes = stepBytes(leftNanos, dueNanos - addedNanos);
          if (leftNanos > 0) {
            LockSupport.parkNanos(nanosUntilTurn());
          }
          long beganNanos = System.nanoTime();
          if (sent + bytes < size) {
            PageCache.send(path, sent, bytes);
          } else {
            file.force(false);
          }
          lastStepNanos = System.nanoTime() - beganNanos;
          sent += bytes;
        }
      }
    }
  }

  private final Executor threads;
  private final Set<Job> waiting = ConcurrentHashMap.newKeySet();
  private volatile long lastStepNanos;
  private long nextNanos = System.nanoTime();

  WriteBack(Executor threads) {
    this.threads = threads;
  }

  /** Completes once the file is durable and closed. */
  CompletableFuture<Void> later(Path path, FileChannel file) {
    Job job = new Job(/* urgent= */ false);
    waiting.add(job);
    return CompletableFuture.runAsync(
        () -> {
          try {
            job.run(path, file);
          } catch (IOException e) {
            throw new UncheckedIOException("Cannot write records: " + e, e);
          } finally {
            waiting.remove(job);
          }
        },
        threads);
  }

  /** The same on this thread. */
  void now(Path path, FileChannel file, boolean urgent) throws IOException {
    new Job(urgent).run(path, file);
  }

  /** A snapshot waits for some of the files, and so for all that came before them. */
  synchronized void hurry() {
    long dueNanos = System.nanoTime() + AWAITED_PATIENCE_NANOS;
    waiting.stream().filter(it -> it.dueNanos - dueNanos > 0).forEach(it -> it.dueNanos = dueNanos);
  }

  private static long stepBytes(long leftNanos, long patienceNanos) {
    long usedNanos = patienceNanos - leftNanos;
    return (long) STEP_BYTES
        << (leftNanos == 0 ? DOUBLINGS : Math.max(0, DOUBLINGS * usedNanos / patienceNanos));
  }

  private synchronized long nanosUntilTurn() {
    long nowNanos = System.nanoTime();
    long waitNanos = Math.max(0, nextNanos - nowNanos);
    nextNanos =
        nowNanos
            + waitNanos
            + Longs.constrainToRange(2 * lastStepNanos, STEP_NANOS, LONGEST_STEP_NANOS);
    return waitNanos;
  }
}
