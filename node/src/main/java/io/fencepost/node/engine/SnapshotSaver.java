package io.fencepost.node.engine;

import com.google.common.base.Throwables;
import io.fencepost.node.loop.Duty;
import io.fencepost.node.loop.Stage;
import io.fencepost.raft.RaftReplica;
import io.fencepost.raft.Role;
import io.fencepost.raft.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the snapshots that the shard and the disk ask for, and cuts the log, but leaves a follower
 * what it needs. Otherwise one that copies gigabytes would find, each time, that the log has moved
 * on. A copy may take any time, so long as it gets on and there is room for the log.
 */
final class SnapshotSaver {
  static final String NO_ROOM =
      "The leader's disk or heap has no room to keep the log for a replica that is catching up,"
          + " which may therefore never finish. Free or add space there";

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSaver.class);

  /** For a follower that answers, but takes nothing. It may be checking what it has copied. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration RESTART = Duration.ofSeconds(30);
  private static final long SMALL_SNAPSHOT_BYTES = 256L << 20;

  /** A shard that is copied in a moment is not worth a long log. */
  private static final long TINY_SNAPSHOT_BYTES = 32L << 20;

  private static final long NOTHING_NEEDED = Long.MAX_VALUE;

  private final Duration patience =
      Duration.ofMillis(Long.getLong("fencepost.log.patience.ms", PATIENCE.toMillis()));

  private final ReplicaHost host;
  private final Duty looking;
  private final LongAdder lentParts = new LongAdder();
  private volatile boolean wanted;
  private volatile boolean stateWantsOne;
  private volatile long cutIndex;
  private volatile boolean underWay;
  private volatile boolean cutForRoom;
  private volatile long lentIndex;
  private volatile long lentNanos;
  private boolean holdsBack;
  private long progress;
  private long progressNanos;

  SnapshotSaver(ReplicaHost host) {
    this.host = host;
    looking = host.duty(Stage.FOLLOWERS_COMMITS, this::look);
  }

  /**
   * It cuts only the log of a tiny shard, and leaves that all since the snapshot before. Any thread
   * may call it.
   */
  void request() {
    stateWantsOne = !underWay;
    want();
  }

  private void want() {
    if (!underWay && !wanted) {
      wanted = true;
      looking.wake();
    }
  }

  /** Lets go of the entries up to that, with a new snapshot if need be. Any thread may call it. */
  void freeLog(long index) {
    cutIndex = index;
    want();
  }

  /** For each part of a snapshot that is sent. Any thread may call it. */
  void lent(long index) {
    lentNanos = System.nanoTime();
    lentIndex = index;
    lentParts.increment();
  }

  /** Whether a follower has had to begin its copy anew for want of room. Any thread may ask. */
  boolean hasCutForRoom() {
    return cutForRoom;
  }

  private void look() {
    LogListener listener = host.feed.listener();
    if (listener == null || underWay || host.feed.isLoading()) {
      wanted = false;
    }
    if (listener == null || !wanted) {
      return;
    }
    long neededIndex = neededIndex(listener);
    holdsBack = neededIndex != NOTHING_NEEDED;
    Snapshot latest = host.state().snapshot();
    long allowedIndex = Math.min(neededIndex, Math.min(cutIndex, host.snapshotIndex()));
    if (latest != null && host.state().base().index() < allowedIndex) {
      host.now(raft -> raft.snapshotSaved(latest, allowedIndex));
    }
    if (holdsBack && isBeingCopied()) {
      looking.wakeIn(LOOK_AGAIN.toNanos());
      return;
    }
    boolean isWanted = stateWantsOne || cutIndex > host.snapshotIndex();
    if ((isWanted && host.replica.status().replayedIndex() > host.snapshotIndex())
        || isRenewalDue()) {
      stateWantsOne = false;
      underWay = true;
      boolean isTiny = host.files.snapshotBytes() < TINY_SNAPSHOT_BYTES;
      long cutThenIndex =
          Math.min(neededIndex, Math.max(cutIndex, isTiny ? host.snapshotIndex() : 0));
      host.files.inTurn(
          "Could not begin a snapshot",
          () -> {
            Path draft = host.node.snapshots().draft(host.group);
            host.run(raft -> save(listener, draft, cutThenIndex));
          });
    }
    wanted = false;
  }

  /**
   * The snapshot may hold files that the state has let go of. No entry comes to a replica that
   * stands aside or has no leader, so only another snapshot of the same state can free them.
   */
  private boolean isRenewalDue() {
    return stateWantsOne && host.snapshotIndex() > 0;
  }

  private void save(LogListener listener, Path draft, long cutThenIndex) {
    if (!isCurrent(listener)
        || host.feed.isLoading()
        || host.replica.status().replayedIndex() < host.snapshotIndex()) {
      giveUp(draft);
      return;
    }
    Snapshot snapshot = host.replica.replayed();
    listener
        .saveSnapshot(draft)
        .whenComplete(
            (saved, failure) -> {
              if (failure == null) {
                host.run(raft -> keep(listener, draft, snapshot, cutThenIndex));
              } else if (Throwables.getRootCause(failure) instanceof CancellationException) {
                giveUp(draft);
              } else {
                host.fail("Could not save a snapshot", failure);
              }
            });
  }

  private void keep(LogListener listener, Path draft, Snapshot snapshot, long cutThenIndex) {
    if (!isCurrent(listener)) {
      giveUp(draft);
      return;
    } else if (snapshot.index() == host.snapshotIndex()) {
      host.files.renew(draft, snapshot.index()).thenRun(() -> underWay = false);
      return;
    }
    Consumer<RaftReplica> cut =
        raft -> {
          if (isCurrent(listener)) {
            raft.snapshotSaved(snapshot, cutThenIndex);
          }
          underWay = false;
        };
    host.files.keep(draft, snapshot).thenRun(() -> host.run(cut));
  }

  private void giveUp(Path draft) {
    host.files.inTurn("Could not delete a draft", () -> host.node.snapshots().abandon(draft));
    underWay = false;
  }

  /** If not, the replica has been removed meanwhile. */
  private boolean isCurrent(LogListener listener) {
    return listener.equals(host.feed.listener());
  }

  /** Whether a follower that holds the log back needs the present snapshot too. */
  private boolean isBeingCopied() {
    long baseIndex = host.state().base().index();
    boolean isLent = lentIndex == host.snapshotIndex();
    return host.replica.role() != Role.LEADER
        || host.replica.followers().entrySet().stream()
            .anyMatch(
                it -> it.getValue().index() < baseIndex && (isLent || host.isAlive(it.getKey())));
  }

  /** After which entry the log must stay, for a follower that has yet to reach the snapshot. */
  private long neededIndex(LogListener listener) {
    long index = host.snapshotIndex();
    if (host.replica.role() != Role.LEADER) {
      // A copy that began while it led goes on.
      boolean lends =
          index != 0 && index == lentIndex && System.nanoTime() - lentNanos < RESTART.toNanos();
      return lends && hasRoomForLog(listener) ? index : NOTHING_NEEDED;
    }
    long silenceNanos = toleratedSilence(index).toNanos();
    LongSummaryStatistics behind =
        host.replica.followers().entrySet().stream()
            .filter(follower -> host.silences.nanosOf(follower.getKey()) < silenceNanos)
            .mapToLong(follower -> follower.getValue().index())
            .filter(acknowledged -> acknowledged < index)
            .summaryStatistics();
    boolean lacksRoom = behind.getCount() > 0 && !hasRoomForLog(listener);
    if (lacksRoom && !cutForRoom) {
      LOG.warn("Shard {}: {}", host.group, NO_ROOM);
    }
    cutForRoom = lacksRoom;
    long nowNanos = System.nanoTime();
    long progressNow = lentParts.sum() + behind.getSum();
    if (!holdsBack || progressNow != progress) {
      progress = progressNow;
      progressNanos = nowNanos;
    }
    boolean waits =
        behind.getCount() > 0 && !lacksRoom && nowNanos - progressNanos < patience.toNanos();
    return waits ? behind.getMin() : NOTHING_NEEDED;
  }

  private boolean hasRoomForLog(LogListener listener) {
    return listener.hasRoomForLog() && host.node.disk().hasRoomInIndex();
  }

  /**
   * A small snapshot is sent in seconds, so no log is kept to spare a follower that is away, unless
   * it may be in the middle of that copy.
   */
  private Duration toleratedSilence(long index) {
    return host.files.snapshotBytes() < SMALL_SNAPSHOT_BYTES && index != lentIndex
        ? PAUSE
        : RESTART;
  }
}
