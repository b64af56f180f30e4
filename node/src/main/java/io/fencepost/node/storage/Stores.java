package io.fencepost.node.storage;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.node.storage.memory.Machine;
import io.fencepost.node.storage.memory.RecordMemory;
import io.fencepost.node.storage.records.RecordCommons;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The threads and the memory that all of a node's {@link StateStore}s share. They last until this
 * and every store have been closed, in whatever order. Any thread may use it.
 */
public final class Stores implements AutoCloseable {
  private static final long POLL_MILLIS = 2;

  final RecordCommons records;
  final RocksOptions rocksOptions;

  final ExecutorService flusher = Executors.newSingleThreadExecutor(daemons("table-flusher"));

  final WriteBuffers writeBuffers;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(daemons("store-timer"));
  private int users;
  private boolean closed;

  /**
   * @param memoryBytes what they may take outside the heap, or 0 for the default
   */
  public Stores(long memoryBytes) {
    Machine machine = Machine.here();
    StoreMemory memory = StoreMemory.of(memoryBytes, machine);
    Supplier<Boolean> mayGrow =
        Suppliers.memoizeWithExpiration(machine::hasMemoryToSpare, Duration.ofMillis(100));
    records =
        new RecordCommons(
            memory.memtableBytes(), new RecordMemory(memory.recordBytes(), mayGrow::get));
    rocksOptions = new RocksOptions(memory.blockCacheBytes());
    writeBuffers = new WriteBuffers(memory.writeBufferBytes(), flusher);
  }

  /** Nothing is freed before the matching {@link #release}. */
  synchronized void retain() {
    if (closed && users == 0) {
      throw new CancellationException("The node's stores have been closed");
    }
    users++;
  }

  synchronized void release() {
    users--;
    freeIfUnused();
  }

  /** It polls, since it runs only while the disk is behind, and so no wake-up can be lost. */
  CompletableFuture<Void> when(BooleanSupplier condition) {
    CompletableFuture<Void> met = new CompletableFuture<>();
    pollSoon(condition, met);
    return met;
  }

  @Override
  public synchronized void close() {
    closed = true;
    freeIfUnused();
  }

  private synchronized void pollSoon(BooleanSupplier condition, CompletableFuture<Void> met) {
    if (timer.isShutdown()) {
      met.complete(null);
    } else {
      timer.schedule(() -> poll(condition, met), POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void poll(BooleanSupplier condition, CompletableFuture<Void> met) {
    try {
      if (condition.getAsBoolean()) {
        met.complete(null);
      } else {
        pollSoon(condition, met);
      }
    } catch (RuntimeException e) {
      met.completeExceptionally(e);
    }
  }

  private void freeIfUnused() {
    if (closed && users == 0) {
      timer.shutdown();
      flusher.shutdown();
      records.close();
      rocksOptions.close();
    }
  }

  private static ThreadFactory daemons(String format) {
    return new ThreadFactoryBuilder().setNameFormat(format).setDaemon(true).build();
  }
}
