package io.fencepost.node.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fencepost.node.loop.Duty;
import io.fencepost.node.loop.Stage;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Role;
import io.fencepost.raft.Snapshot;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes a replica's snapshots and committed entries to its listener, as fast as that takes them.
 */
final class Feed {
  /**
   * So that a replica which catches up leaves its loop time for the others. It must be well above
   * what a shard commits in the longest turns, or a busy loop would keep it from catching up.
   */
  private static final int MOST_BYTES_A_TURN = 1 << 20;

  private static final long PAUSE_NANOS = 10_000_000;

  private final ReplicaHost host;
  private final CatchUp catchUp;
  private final Duty asLeader;
  private final Duty asFollower;

  /** Of the snapshot whose state the listener had when it came. */
  private long heldIndex;

  private int bytesThisTurn;
  private boolean awaitsRoom;
  private volatile @Nullable LogListener listener;
  private volatile boolean loading;
  private volatile long ledTerm;

  Feed(ReplicaHost host) {
    this.host = host;
    catchUp = host.newCatchUp();
    asLeader = host.duty(Stage.LEADERS_COMMITS, this::replay);
    asFollower = host.duty(Stage.FOLLOWERS_COMMITS, this::replay);
  }

  /** Any thread may ask. */
  @Nullable LogListener listener() {
    return listener;
  }

  /** The term in which the listener may propose, or 0. Any thread may ask. */
  long ledTerm() {
    return ledTerm;
  }

  /** Any thread may ask. */
  boolean isLoading() {
    return loading;
  }

  void attach(LogListener attached, long heldSnapshotIndex) {
    checkState(listener == null, "Shard %s is open already.", host.group);
    listener = attached;
    heldIndex = heldSnapshotIndex;
    host.node.health().add(host.participation, new Vitals(host));
    attached.leaderChanged();
  }

  @Nullable LogListener detach() {
    LogListener detached = listener;
    stop();
    listener = null;
    return detached;
  }

  void stop() {
    host.node.health().remove(host.participation);
    if (ledTerm != 0) {
      stoppedLeading();
    }
  }

  void wake() {
    (host.replica.role() == Role.LEADER ? asLeader : asFollower).wake();
  }

  void load(Snapshot snapshot) {
    if (snapshot.index() != heldIndex) {
      loading = true;
      host.files
          .load(snapshot, requireNonNull(listener))
          .thenRun(() -> host.run(raft -> loading = false));
    }
  }

  void committed(Entry entry) {
    bytesThisTurn += entry.bytes();
    if (!entry.command().isEmpty()) {
      requireNonNull(listener).committed(entry.index(), ArrayView.of(entry.command()));
    }
  }

  void beganLeading(long term) {
    ledTerm = term;
    requireNonNull(listener).beganLeading(term);
  }

  void stoppedLeading() {
    ledTerm = 0;
    Optional.ofNullable(listener).ifPresent(LogListener::stoppedLeading);
  }

  void leaderChanged() {
    Optional.ofNullable(listener).ifPresent(LogListener::leaderChanged);
  }

  private void replay() {
    LogListener taker = listener;
    if (taker == null) {
      return;
    }
    bytesThisTurn = 0;
    boolean isBehind =
        host.replica.role() != Role.LEADER
            && host.status().leader() != null
            && !host.lag.isKeepingUp();
    boolean more = true;
    while (more && !loading && hasRoom(taker)) {
      if (bytesThisTurn >= MOST_BYTES_A_TURN) {
        wake();
        break;
      }
      more = isBehind ? replayOldEntry() : host.replica.replay(1);
    }
    if (host.replica.role() == Role.LEADER) {
      if (ledTerm == 0 && bytesThisTurn > 0) {
        host.node.leadersFirst().leaderReplayed(System.nanoTime());
      }
      host.wakeToTick();
    } else {
      host.publish();
      // Its tick of this turn is over. If no more entries are on their way, none would follow.
      if (bytesThisTurn > 0 && host.status().replayedIndex() == host.status().last().index()) {
        host.wakeToTick();
      }
    }
  }

  /** Each entry is written again to the records' files, which is most of what catching up costs. */
  private boolean replayOldEntry() {
    long nowNanos = System.nanoTime();
    if (!catchUp.mayGoOn(host.lag.leaderIndex(), nowNanos)
        || !host.node.leadersFirst().letsFollowersCatchUp(nowNanos)) {
      asFollower.wakeIn(PAUSE_NANOS);
      return false;
    }
    int bytesBefore = bytesThisTurn;
    boolean more = host.replica.replay(1);
    if (bytesThisTurn > bytesBefore) {
      catchUp.took(bytesThisTurn - bytesBefore);
      host.leadership.noteCatchingUp(nowNanos);
    }
    return more;
  }

  private boolean hasRoom(LogListener taker) {
    CompletableFuture<Void> room = taker.roomForEntry();
    if (room.isDone()) {
      return true;
    }
    if (!awaitsRoom) {
      awaitsRoom = true;
      room.thenRun(() -> host.run(raft -> awaitsRoom = false));
    }
    return false;
  }
}
