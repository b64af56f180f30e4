package io.fencepost.peers;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Keeps a flood off the servers, as a connection pool does. The rest wait their turn, in a queue
 * that the traffic bounds. Any thread may use it.
 */
final class Gate {
  private final Queue<BooleanSupplier> waiting = new ArrayDeque<>();
  private int free;

  Gate(int width) {
    this.free = width;
  }

  /** An entrant returns false if it gives up its turn, and otherwise must {@link #leave} later. */
  void enter(BooleanSupplier entrant) {
    synchronized (this) {
      if (free == 0) {
        waiting.add(entrant);
        return;
      }
      free--;
    }
    if (!entrant.getAsBoolean()) {
      leave();
    }
  }

  void leave() {
    BooleanSupplier next;
    do {
      synchronized (this) {
        next = waiting.poll();
        if (next == null) {
          free++;
          return;
        }
      }
    } while (!next.getAsBoolean());
  }
}
