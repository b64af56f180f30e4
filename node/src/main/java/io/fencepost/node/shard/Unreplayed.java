package io.fencepost.node.shard;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the committed entries that wait for a shard's lane, for the replica and for the node. Any
 * thread may call it.
 */
final class Unreplayed {
  /** The log takes an entry that it has passed on for replayed, so that must be nearly true. */
  static final int MOST_OF_A_REPLICA = 2 << 20;

  /** Beyond this, each replica takes one entry at a time. */
  static final int MOST_OF_A_NODE = 32 << 20;

  private final AtomicLong bytesOfNode;
  private CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
  private long bytes;
  private boolean abandoned;

  Unreplayed(AtomicLong bytesOfNode) {
    this.bytesOfNode = bytesOfNode;
  }

  /** Completes once another entry may be added. */
  synchronized CompletableFuture<Void> room() {
    return room;
  }

  /** Whether they take a good part of the room, or there is none. */
  synchronized boolean isFilling() {
    return bytes >= MOST_OF_A_REPLICA / 4 || !room.isDone();
  }

  synchronized void add(int entryBytes) {
    if (!abandoned && !hasRoomAfter(entryBytes) && room.isDone()) {
      room = new CompletableFuture<>();
    }
  }

  synchronized void remove(int entryBytes) {
    if (!abandoned && hasRoomAfter(-entryBytes)) {
      room.complete(null);
    }
  }

  /** The lane is gone, and the log must not wait for it. */
  synchronized void abandon() {
    abandoned = true;
    hasRoomAfter(-bytes);
    room.complete(null);
  }

  private boolean hasRoomAfter(long change) {
    bytes += change;
    long ofNode = bytesOfNode.addAndGet(change);
    return bytes == 0 || (bytes < MOST_OF_A_REPLICA && ofNode < MOST_OF_A_NODE);
  }
}
