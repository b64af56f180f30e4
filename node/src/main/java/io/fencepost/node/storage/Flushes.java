package io.fencepost.node.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Takes what one RocksDB holds in memory to its files, and counts it against the node's {@link
 * WriteBuffers} until then. Any thread may use it, even once the database is closed.
 */
final class Flushes {
  private static final long POLL_NANOS = 1_000_000;
  private static final int MEMORY_BYTES_PER_ROW = 32;

  /** RocksDB's own default for stopping writes: each such file makes every read slower. */
  private static final int MOST_UNSORTED_FILES = 36;

  /** While they are in memory, the first read after each costs the square of their number. */
  private static final int MOST_DELETED_RANGES = 512;

  private final RocksDB db;
  private final List<ColumnFamilyHandle> families;
  private final WriteBuffers buffers;
  private final AtomicLong fillingBytes = new AtomicLong();
  private final AtomicInteger deletedRanges = new AtomicInteger();
  private volatile long flushingBytes;
  private volatile int suspensions;
  private volatile boolean isCompactionBehind;
  private boolean closed;

  Flushes(RocksDB db, List<ColumnFamilyHandle> families, WriteBuffers buffers) {
    this.db = db;
    this.families = families;
    this.buffers = buffers;
    buffers.join(this);
  }

  void written(int rowBytes) {
    fillingBytes.addAndGet(rowBytes + MEMORY_BYTES_PER_ROW);
    buffers.add(rowBytes + MEMORY_BYTES_PER_ROW);
  }

  void rangeDeleted() {
    deletedRanges.incrementAndGet();
    flushIfManyRanges();
  }

  boolean hasRoom() {
    return !isCompactionBehind && deletedRanges.get() < MOST_DELETED_RANGES && buffers.hasRoom();
  }

  /** Until {@link #resume}, the budget begins no flush here. */
  synchronized void suspend() {
    suspensions++;
  }

  synchronized void resume() {
    suspensions--;
    buffers.flushIfDue();
  }

  /** What {@link #flushForBudget} would set free. */
  long freeableBytes() {
    return suspensions > 0 ? 0 : fillingBytes.get() + flushingBytes;
  }

  void flushForBudget() {
    try {
      synchronized (this) {
        if (closed || suspensions > 0) {
          return;
        }
        begin();
      }
      await();
    } catch (RuntimeException toldByTheNextWrite) {
      forgetAll(); // Or this failure would hold up every other store.
    }
  }

  /** Sets aside all that has been written so far, to be flushed in the background. */
  synchronized void begin() {
    int ranges = deletedRanges.get();
    flushingBytes += fillingBytes.getAndSet(0);
    try (FlushOptions options =
        new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      db.flush(options, families);
      // Only now, since until then the writer adds to the same memtable.
      deletedRanges.addAndGet(-ranges);
    } catch (RocksDBException e) {
      throw Rocks.failure(e);
    }
  }

  void await() {
    while (isFlushing()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    review();
  }

  /** Finds out whether compaction has fallen behind, or has caught up. */
  synchronized void review() {
    isCompactionBehind =
        !closed && !hasFailed() && highest("rocksdb.num-files-at-level0") >= MOST_UNSORTED_FILES;
    flushIfManyRanges();
  }

  synchronized void close() {
    closed = true;
    buffers.leave(this);
    forgetAll();
  }

  private void flushIfManyRanges() {
    if (deletedRanges.get() > MOST_DELETED_RANGES / 2) {
      buffers.flushSoon(this);
    }
  }

  private synchronized boolean isFlushing() {
    if (closed) {
      return false;
    }
    if (hasFailed()) {
      throw new UncheckedIOException(new IOException("RocksDB could not write a file"));
    }
    if (highest("rocksdb.num-immutable-mem-table") > 0) {
      return true;
    }
    forgetFlushing();
    return false;
  }

  private synchronized void forgetAll() {
    deletedRanges.set(0);
    flushingBytes += fillingBytes.getAndSet(0);
    forgetFlushing();
  }

  private void forgetFlushing() {
    long flushed = flushingBytes;
    flushingBytes = 0;
    buffers.add(-flushed);
  }

  private boolean hasFailed() {
    return highest("rocksdb.background-errors") > 0;
  }

  private long highest(String property) {
    long highest = 0;
    try {
      for (ColumnFamilyHandle family : families) {
        highest = Math.max(highest, Long.parseLong(db.getProperty(family, property)));
      }
    } catch (RocksDBException e) {
      throw Rocks.failure(e);
    }
    return highest;
  }
}
