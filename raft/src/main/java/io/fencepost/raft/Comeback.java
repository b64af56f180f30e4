package io.fencepost.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds a replica that was stopped, frozen or long without a leader against the databases' marks.
 *
 * <p>It may have missed updates, so its vote relies on the other voter's memory. That one may have
 * been reverted with its memory, and only a database is then left to tell. A leader that stood
 * still may itself be such a machine, so it begins nothing until it has looked.
 */
final class Comeback {
  /** Longer than a usual change of leader, which so waits for no database. */
  private static final long LONG_NANOS = Duration.ofSeconds(2).toNanos();

  private final Store store;
  private final Timer leaderless = new Timer();
  private final Timer nextLook = new Timer();
  private final List<Runnable> held = new ArrayList<>();
  private final Map<NodeId, Position> peersLogs = new HashMap<>();
  private long interruptions;
  private boolean hasQuorum;
  private boolean lasts;

  /** Of its own log, as of the last tick. */
  private Glance own = Glance.PASSES;

  Comeback(Store store) {
    this.store = store;
    interruptions = store.host.interruptions();
  }

  void begin() {
    lasts = true;
    own = Glance.UNFINISHED;
    peersLogs.clear();
    store.host.glanceAtMarks();
  }

  boolean letsStand() {
    return own == Glance.PASSES;
  }

  boolean letsVoteFor(Position last) {
    return !lasts() || store.host.glanceAt(last, /* isBest= */ false) == Glance.PASSES;
  }

  /** Whether a leader must {@link #hold} what it is asked to do. */
  boolean lasts() {
    long now = store.host.interruptions();
    if (now != interruptions) {
      interruptions = now;
      begin();
    }
    return lasts;
  }

  void hold(Runnable work) {
    held.add(work);
  }

  void dropHeld() {
    held.clear();
  }

  void hear(NodeId peer, Position last) {
    if (lasts) {
      peersLogs.put(peer, last);
    }
  }

  /** Whatever has cut it off from its peers may have cut it off from the databases too. */
  void peerChanged() {
    boolean had = hasQuorum;
    hasQuorum = store.members().isQuorum(it -> it.equals(store.self) || store.host.isAlive(it));
    if (lasts && hasQuorum && !had) {
      begin();
    }
  }

  /** Returns false if its log is behind a mark. */
  boolean tick(long nowNanos, boolean hasLeader) {
    if (leaderless.fires(!lasts() && !hasLeader, LONG_NANOS, nowNanos)) {
      begin();
    }
    if (lasts) {
      own = store.host.glanceAt(store.last(), /* isBest= */ false);
      if (hasLeader && own == Glance.PASSES) {
        end();
      } else if (!hasLeader && own == Glance.FAILS) {
        showBestLog();
      }
    }
    nextLook.fires(lasts, store.settings.retryNanos(), nowNanos);
    return own != Glance.FAILS;
  }

  /** The guard has the replica now, or it was removed. */
  void rest() {
    leaderless.stop();
    nextLook.stop();
  }

  long nanosLeft(long nowNanos) {
    return Math.min(leaderless.nanosLeft(nowNanos), nextLook.nanosLeft(nowNanos));
  }

  private void end() {
    lasts = false;
    held.forEach(Runnable::run);
    held.clear();
  }

  /** If all logs are behind a mark, nobody stands, and only this lets the node say why. */
  private void showBestLog() {
    peersLogs.put(store.self, store.last());
    if (store.members().isQuorum(peersLogs::containsKey)) {
      Position best = peersLogs.values().stream().reduce(Position.NONE, Position::max);
      store.host.glanceAt(best, /* isBest= */ true);
    }
  }
}
