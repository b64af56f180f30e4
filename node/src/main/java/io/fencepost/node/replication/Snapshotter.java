package io.fencepost.node.replication;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Takes the snapshots that the shard asks for, but not while one would cut log that a follower
 * needs. Otherwise a follower that copies gigabytes would find, each time, that the log has moved
 * on. A snapshot cuts the log up to the snapshot before it.
 */
final class Snapshotter {
  /** The log must not fill the disk for the sake of a follower that never catches up. */
  private static final Duration LONGEST_DELAY = Duration.ofMinutes(10);

  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration RESTART = Duration.ofSeconds(30);
  private static final long SMALL_SNAPSHOT_BYTES = 256L << 20;

  private final GuardedNode node;
  private final Followers followers;
  private final ReplicaStorage storage;
  private final ListenerMachine machine;
  private final AtomicBoolean wanted = new AtomicBoolean();
  private volatile boolean underWay;
  private long lastUndelayedNanos = System.nanoTime();

  Snapshotter(
      GuardedNode node, Followers followers, ReplicaStorage storage, ListenerMachine machine) {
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
    if (wanted.get()
        && previousIndex > 0
        && followers.anyNeeds(previousIndex, toleratedSilence())
        && nowNanos - lastUndelayedNanos < LONGEST_DELAY.toNanos()) {
      return;
    }
    lastUndelayedNanos = nowNanos;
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

  /** A small snapshot is sent in seconds, so no log is kept to spare a follower that is away. */
  private Duration toleratedSilence() {
    return storage.snapshotBytes() < SMALL_SNAPSHOT_BYTES ? PAUSE : RESTART;
  }
}
