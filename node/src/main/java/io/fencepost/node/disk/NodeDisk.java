package io.fencepost.node.disk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.health.Activity;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Watchdog;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Start;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.SegmentedLog;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's one log, with the thread that writes it. Any thread may call it, and only opening and
 * closing block. A write or sync that fails trips the node's latch.
 */
public final class NodeDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDisk.class);
  private static final String FOLDER = "log";

  /** Beyond it, the groups that hold the oldest file are asked for snapshots. */
  private static final long BUDGET_BYTES = 2L << 30;

  private static final long UPKEEP_MILLIS = 250;

  private final Path data;
  private final SegmentedLog log;
  private final FailureLatch latch;
  private final Snapshots snapshots = new Snapshots(this::folderOf);
  private final Map<Integer, Found> found = new TreeMap<>();
  private final Activity writing = new Activity();
  private final Watchdog.Watch watch;
  private final Thread writer = new Thread(this::write, "log-writer");
  private final ExecutorService readers = Executors.newFixedThreadPool(2, daemons("log-read-%d"));
  private final ScheduledExecutorService upkeep =
      Executors.newSingleThreadScheduledExecutor(daemons("log-upkeep"));
  private volatile LongConsumer onSynced = ticket -> {};
  private volatile IntConsumer onSnapshotWanted = group -> {};
  private volatile long syncedTicket;
  private volatile boolean closed;

  private NodeDisk(Path data, SegmentedLog log, Health health) {
    this.data = data;
    this.log = log;
    latch = health.latch();
    syncedTicket = log.recovered().end().ticket();
    watch = health.watchdog().watch("a write to the log", writing);
    log.recovered()
        .replicas()
        .forEach((group, stored) -> found.put(group, new Found(stored, Start.GUARDED, null)));
  }

  /** Whether that folder of shards has such a log. */
  public static boolean isIn(Path data) {
    return Files.exists(data.resolve(FOLDER));
  }

  /**
   * @param data the folder of the node's shards
   * @throws UncheckedIOException if the disk fails
   */
  public static NodeDisk open(Path data, Health health) {
    try {
      try (Stream<Path> files = Files.walk(data, 3)) {
        checkState(
            isIn(data) || files.noneMatch(file -> file.endsWith("vote")),
            "%s holds replicas of the other engine. Start the node without FENCEPOST_ENGINE.",
            data);
      }
      DurableFolders.create(data.resolve(FOLDER));
      FileDisk files = new FileDisk(data.resolve(FOLDER));
      SegmentedLog log =
          SegmentedLog.open(files, LogSettings.DEFAULTS, new SecureRandom()::nextLong);
      return new NodeDisk(data, log, health).start();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open the log in " + data + ": " + e.getMessage(), e);
    }
  }

  public Map<Integer, Found> found() {
    return Collections.unmodifiableMap(found);
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  /** For that group's files, apart from its records in the log. */
  public Path folderOf(int group) {
    return data.resolve(
        group == Charters.PLACEMENT_GROUP ? "placement" : "shard-" + group + "/replica");
  }

  /** Returns the record's ticket. It is written after the next {@link #wake}. */
  public long append(int group, LogRecord record) {
    return log.append(group, record);
  }

  public void wake() {
    LockSupport.unpark(writer);
  }

  public long syncedTicket() {
    return syncedTicket;
  }

  /** The listener runs on the writer's thread. */
  public void whenSynced(LongConsumer listener) {
    onSynced = listener;
  }

  public void whenSnapshotWanted(IntConsumer listener) {
    onSnapshotWanted = listener;
  }

  public CompletableFuture<List<Entry>> read(int group, long fromIndex, int maxBytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return log.read(group, fromIndex, maxBytes);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        readers);
  }

  /** Drops what is not synced. */
  @Override
  public void close() {
    closed = true;
    wake();
    Uninterruptibles.joinUninterruptibly(writer);
    for (ExecutorService threads : List.of(readers, upkeep)) {
      threads.shutdown();
      Uninterruptibles.awaitTerminationUninterruptibly(threads);
    }
    watch.close();
    try {
      log.close();
    } catch (IOException e) {
      LOG.warn("Could not close the log in {}", data, e);
    }
  }

  private NodeDisk start() {
    try {
      for (int group : found.keySet()) {
        snapshots.deleteDrafts(group);
      }
    } catch (IOException e) {
      fail(e);
    }
    writer.setDaemon(true);
    writer.start();
    upkeep.scheduleWithFixedDelay(this::keepUp, 0, UPKEEP_MILLIS, TimeUnit.MILLISECONDS);
    return this;
  }

  private void write() {
    try {
      while (!closed && !latch.isTripped()) {
        writing.begin();
        long ticket = log.flush();
        writing.end();
        if (ticket > syncedTicket) {
          syncedTicket = ticket;
          onSynced.accept(ticket);
        } else {
          LockSupport.park(this);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      writing.end();
      fail(e);
    }
  }

  private void keepUp() {
    try {
      if (!latch.isTripped()) {
        log.prepareSpare();
      }
      if (log.bytes() > BUDGET_BYTES) {
        log.shardsHoldingOldestSegment().forEach(onSnapshotWanted::accept);
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void fail(Throwable cause) {
    if (!latch.absorbs("Could not write the log in " + data, cause)) {
      throw Fatal.stop("Could not write the log in " + data, cause);
    }
  }

  private static ThreadFactory daemons(String name) {
    return new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build();
  }
}
