package io.fencepost.node.kept;

import java.util.concurrent.CompletableFuture;

/**
 * Bounds the blocks that wait for the writer, without ever turning one away. Catch-ups rest first,
 * and replay only when that has not been enough. Any thread may call it.
 */
final class Inflow {
  private static final long CATCH_UP_BYTES = 32 << 20;

  /** Well beyond what the couriers have in hand when they are told to rest. */
  private static final long MOST_BYTES = 256 << 20;

  private final long mostHeapBytes;
  private volatile CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
  private volatile boolean isBehind;
  private long heapBytes;
  private long bytes;
  private boolean isClosed;

  Inflow(long mostHeapBytes) {
    this.mostHeapBytes = mostHeapBytes;
  }

  /** Completes once replay may go on. */
  CompletableFuture<Void> room() {
    return room;
  }

  boolean isBehind() {
    return isBehind;
  }

  /** Both are below 0 for a block that the writer has taken. */
  void add(long blockBytes, long blockHeapBytes) {
    CompletableFuture<Void> awaited;
    synchronized (this) {
      bytes += blockBytes;
      heapBytes += blockHeapBytes;
      isBehind = bytes >= CATCH_UP_BYTES || heapBytes >= mostHeapBytes / 2;
      if (!isClosed && (bytes >= MOST_BYTES || heapBytes >= mostHeapBytes)) {
        room = room.isDone() ? new CompletableFuture<>() : room;
        return;
      }
      awaited = room;
    }
    awaited.complete(null);
  }

  /** The writer is gone, and nobody may wait for it. */
  void close() {
    synchronized (this) {
      isClosed = true;
    }
    add(0, 0);
  }
}
