package io.fencepost.node.storage.records;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.node.storage.memory.RecordMemory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/**
 * What the {@link RecordFiles} of one node share, so that no thread or buffer belongs to a store
 * (journal/shared-stores.md). Close it after them.
 */
public final class RecordCommons implements AutoCloseable {
  private static final int THREADS =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

  final ExecutorService writers = Executors.newFixedThreadPool(THREADS, daemons("record-writer"));
  final ExecutorService cleaners = Executors.newFixedThreadPool(THREADS, daemons("record-cleaner"));
  private final ExecutorService syncers =
      Executors.newFixedThreadPool(THREADS, daemons("record-sync"));
  final WriteBack writeBack;
  final SegmentFiles files = new SegmentFiles(System::nanoTime, this::after);
  final RecordMemory memory;
  final MemtableBudget memtables;

  /** How many stores are loading a snapshot. */
  final AtomicInteger loads = new AtomicInteger();

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, daemons("record-timer"), new ThreadPoolExecutor.DiscardPolicy());

  public RecordCommons(long memtableBytes, RecordMemory memory) {
    this(memtableBytes, memory, UnaryOperator.identity());
  }

  /**
   * @param syncing lets a test hold back the threads that wait for the disk
   */
  RecordCommons(long memtableBytes, RecordMemory memory, UnaryOperator<Executor> syncing) {
    writeBack = new WriteBack(syncing.apply(syncers));
    this.memory = memory;
    memtables = new MemtableBudget(memtableBytes);
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** How many are open, and at least one. */
  int stores() {
    return Math.max(1, memtables.stores());
  }

  Appender appender(Segment segment, long expectedBytes) {
    return new Appender(segment, files, writeBack, expectedBytes);
  }

  void after(Runnable task, long millis) {
    timer.schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdown();
    cleaners.shutdown();
    writers.shutdown();
    syncers.shutdown();
    memory.close();
  }

  private static ThreadFactory daemons(String name) {
    return new ThreadFactoryBuilder().setNameFormat(name + "-%d").setDaemon(true).build();
  }
}
