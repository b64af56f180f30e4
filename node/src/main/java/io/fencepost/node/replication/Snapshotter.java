package io.fencepost.node.replication;

import io.fencepost.protocol.ReshapeResponse;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the snapshots that the shard asks for, but not while one would cut log that a follower
 * needs. Otherwise a follower that copies gigabytes would find, each time, that the log has moved
 * on. A snapshot cuts the log up to the snapshot before it.
 *
 * <p>A copy may take any time, so long as it gets on and the disk has room for the log.
 */
final class Snapshotter {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshotter.class);

  /** For a follower that answers, but takes nothing. It may be loading what it has copied. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private static final String NO_ROOM =
      "The leader's disk has no room to keep the log for a replica that is catching up, which may"
          + " therefore never finish. Free or add space there";

  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration RESTART = Duration.ofSeconds(30);
  private static final long SMALL_SNAPSHOT_BYTES = 256L << 20;

  private final Duration patience =
      Duration.ofMillis(Long.getLong("fencepost.log.patience.ms", PATIENCE.toMillis()));
  private final int shard;
  private final GuardedNode node;
  private final Followers followers;
  private final ReplicaStorage storage;
  private final ListenerMachine machine;
  private final CopyPace copies;
  private final AtomicBoolean wanted = new AtomicBoolean();
  private volatile boolean underWay;
  private volatile boolean cutForRoom;
  private long sent;
  private long copiedBytes;

  /** Of the last snapshot from which a part was sent. */
  private long copiedIndex;

  private long lastUnstalledNanos = System.nanoTime();

  Snapshotter(
      int shard,
      GuardedNode node,
      Followers followers,
      ReplicaStorage storage,
      ListenerMachine machine,
      CopyPace copies) {
    this.shard = shard;
    this.copies = copies;
    this.node = node;
    this.followers = followers;
    this.storage = storage;
    this.machine = machine;
  }

  void request() {
    if (!underWay) {
      wanted.set(true);
    }
  }

  /** Called by one thread. */
  void tick(long nowNanos) {
    if (storage.configurations().changeUpTo(node.getLastAppliedLogIndex())) {
      request(); // Only a snapshot releases restarts from asking those who have left.
    }
    long previousIndex = storage.snapshotIndex();
    if (copies.bytes() != copiedBytes) {
      copiedBytes = copies.bytes();
      copiedIndex = previousIndex;
    }
    if (wanted.get() && previousIndex > 0 && keepsLogAfter(previousIndex, nowNanos)) {
      return;
    }
    lastUnstalledNanos = nowNanos;
    // With nothing new to save, JRaft would cut the whole log.
    if (wanted.getAndSet(false) && !underWay && node.getLastAppliedLogIndex() > previousIndex) {
      underWay = true;
      node.snapshot(
          status -> {
            if (status.isOk()) {
              storage.snapshotStored(machine.lastSaved());
            }
            underWay = false;
          });
    }
  }

  /** Adds to what a move waits for, if its copy has to begin again and again. */
  ReshapeResponse explain(ReshapeResponse move) {
    return move.getDone() || !cutForRoom
        ? move
        : move.toBuilder().setWaiting(move.getWaiting() + ". " + NO_ROOM).build();
  }

  private boolean keepsLogAfter(long index, long nowNanos) {
    LongSummaryStatistics behind = followers.needing(index, toleratedSilence(index));
    boolean lacksRoom = behind.getCount() > 0 && !machine.hasRoomForLog();
    if (lacksRoom && !cutForRoom) {
      LOG.warn("Shard {}: {}", shard, NO_ROOM);
    }
    cutForRoom = lacksRoom;
    long sentNow = copies.bytes() + behind.getSum();
    if (sentNow != sent) {
      sent = sentNow;
      lastUnstalledNanos = nowNanos;
    }
    return behind.getCount() > 0
        && !lacksRoom
        && nowNanos - lastUnstalledNanos < patience.toNanos();
  }

  /**
   * A small snapshot is sent in seconds, so no log is kept to spare a follower that is away, unless
   * it may be in the middle of that copy.
   */
  private Duration toleratedSilence(long index) {
    return storage.snapshotBytes() < SMALL_SNAPSHOT_BYTES && index != copiedIndex ? PAUSE : RESTART;
  }
}
