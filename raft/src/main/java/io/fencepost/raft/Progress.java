package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Offer;
import io.fencepost.raft.Message.Rejected;
import java.util.ArrayDeque;
import java.util.List;

/** What a leader knows of one follower's log, and the sending that brings it up to date. */
final class Progress {
  private enum State {
    /** Looking for the last entry that both hold, with one empty message at a time. */
    PROBING,

    /** Sending entries without waiting, as far as the window allows. */
    STREAMING,

    /** Waiting for the follower to fetch a snapshot. */
    OFFERING
  }

  private record Sent(long lastIndex, long bytes) {}

  private final Store store;
  private final NodeId peer;
  private final Timer retry = new Timer();
  private final ArrayDeque<Sent> window = new ArrayDeque<>();
  private State state = State.STREAMING;
  private long attempt;
  private long windowBytes;
  private long nextIndex;
  private long matchIndex;
  private long commitIndex;
  private boolean sound;
  private boolean nudged = true;
  private boolean hasSentAll;

  /**
   * Begins with the guess that the follower is up to date, which saves a new leader a round trip.
   *
   * @param attempt above that of any message which this peer was sent in this term
   */
  Progress(Store store, NodeId peer, long nextIndex, long attempt) {
    this.store = store;
    this.peer = peer;
    this.nextIndex = nextIndex;
    this.attempt = attempt;
  }

  long attempt() {
    return attempt;
  }

  long matchIndex() {
    return matchIndex;
  }

  Acknowledged acknowledged() {
    return new Acknowledged(matchIndex, commitIndex);
  }

  long nextIndex() {
    return nextIndex;
  }

  /** Whether it could vote or lead now, and hold nothing up. */
  boolean isReady() {
    return state == State.STREAMING
        && hasSentAll
        && sound
        && matchIndex >= store.latest().index()
        && store.host.isAlive(peer);
  }

  boolean isCopying() {
    return state == State.OFFERING && store.host.isAlive(peer);
  }

  /** The follower may have lost its leader, or its log. A message will show it. */
  void nudge() {
    nudged = true;
  }

  void take(Accepted reply) {
    if (reply.attempt() != attempt) {
      return;
    }
    checkState(reply.index() <= store.last().index(), "%s has an entry that was never sent", peer);
    if (reply.index() > matchIndex) {
      matchIndex = reply.index();
      retry.stop();
    }
    commitIndex = Math.max(commitIndex, reply.commitIndex());
    sound = reply.sound();
    nextIndex = state == State.STREAMING ? Math.max(nextIndex, matchIndex + 1) : matchIndex + 1;
    state = State.STREAMING;
    while (!window.isEmpty() && window.element().lastIndex <= matchIndex) {
      windowBytes -= window.remove().bytes;
    }
  }

  void take(Rejected reply) {
    if (reply.attempt() == attempt) {
      probeAfter(store.log.lastThatMayMatch(reply.hint()).index());
    }
  }

  /** Its acknowledgements no longer count. */
  void restarted() {
    probeAfter(nextIndex - 1);
  }

  void tick(long nowNanos) {
    if (!store.host.isAlive(peer)) {
      retry.stop();
      return;
    }
    if (state == State.STREAMING && stream()) {
      nudged = false;
    }
    if (state != State.OFFERING && nextIndex <= store.log.base().index()) {
      probeAfter(0);
      state = State.OFFERING;
    }
    if (retry.fires(isBehind(), store.settings.retryNanos(), nowNanos) || nudged) {
      nudged = false;
      if (state == State.OFFERING) {
        store.send(
            peer, new Offer(store.term(), attempt, requireNonNull(store.state().snapshot())));
      } else {
        send(List.of());
      }
    }
  }

  long nanosLeft(long nowNanos) {
    return retry.nanosLeft(nowNanos);
  }

  /** The commit index rides on the next entries, and is sent alone only if none come. */
  private boolean isBehind() {
    return state != State.STREAMING
        || matchIndex < store.last().index()
        || commitIndex < store.commitIndex()
        || !sound;
  }

  private boolean stream() {
    boolean sent = false;
    while (nextIndex > store.log.base().index()
        && nextIndex <= store.last().index()
        && windowBytes < store.settings.windowBytes()
        && (nextIndex > store.commitIndex() || store.host.hasRoomToCatchUp(peer))) {
      List<Entry> entries = store.entries.from(nextIndex);
      if (entries.isEmpty()) {
        break;
      }
      send(entries);
      sent = true;
      long bytes = 0;
      for (Entry entry : entries) {
        bytes += entry.bytes();
      }
      nextIndex += entries.size();
      window.add(new Sent(nextIndex - 1, bytes));
      windowBytes += bytes;
    }
    hasSentAll = nextIndex > store.last().index();
    return sent;
  }

  private void send(List<Entry> entries) {
    Position previous = store.log.at(nextIndex - 1);
    store.send(peer, new Append(store.term(), attempt, previous, entries, store.commitIndex()));
  }

  /** A follower may lose what it has acknowledged, so nothing that was known of it stays. */
  private void probeAfter(long index) {
    state = State.PROBING;
    attempt++;
    nextIndex = index + 1;
    matchIndex = 0;
    commitIndex = 0;
    sound = false;
    hasSentAll = false;
    window.clear();
    windowBytes = 0;
    nudged = true;
  }
}
