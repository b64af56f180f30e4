package io.fencepost.node.engine;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.base.FailedReadException;
import io.fencepost.raft.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what only a start would read: the small files of each replica's snapshot, and its log from
 * there on. In a quiet shard they could otherwise rot on one node after another, unseen. The large
 * files are checked with the shard's state.
 */
final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long EVERY_HOURS = 6;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("log-scrubber").setDaemon(true).build());

  Scrubber(Hosts hosts) {
    thread.scheduleWithFixedDelay(
        () -> hosts.all().forEach(Scrubber::scrub), EVERY_HOURS, EVERY_HOURS, TimeUnit.HOURS);
  }

  /** No loop may call it. */
  static void scrub(ReplicaHost host) {
    long index = host.snapshotIndex();
    try {
      if (index > 0 && !host.isStopped() && !host.isTombstone()) {
        host.node.snapshots().verify(host.files.folderOf(index));
      }
      readLogAfter(index, host);
    } catch (IOException | UncheckedIOException unreadable) {
      found(new FailedReadException(unreadable), index, host);
    } catch (RuntimeException damage) {
      found(damage, index, host);
    }
  }

  /** The hosts must have stopped. */
  @Override
  public void close() {
    thread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(thread);
  }

  private static void readLogAfter(long snapshotIndex, ReplicaHost host) {
    long last = host.status().last().index();
    for (long index = snapshotIndex; index < last && !host.isStopped(); ) {
      List<Entry> entries =
          Services.outcomeOf(host.node.disk().read(host.group, index + 1, Remains.BYTES_AT_ONCE));
      index = entries.isEmpty() ? last : index + entries.size();
    }
  }

  /** A replica without peers is left running, since its state is then the only sound copy. */
  private static void found(Exception flaw, long index, ReplicaHost host) {
    if (index != host.snapshotIndex() || host.isStopped()) {
      return; // What was read has been replaced meanwhile.
    }
    if (host.status().latest().members().seats().equals(Set.of(host.node.self()))) {
      LOG.error(
          "Shard {} has no other replica, and could not start again from its files. Take a backup now.",
          host.group,
          flaw);
      host.saver.request();
    } else {
      host.fail("Could not read a snapshot or the log", flaw);
    }
  }
}
