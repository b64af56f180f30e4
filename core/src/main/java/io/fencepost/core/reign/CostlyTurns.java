package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.protocol.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Where turns wait whose first patch proved costly. They wait here and not with the threads, so
 * that they can be dropped, and they do not count as begun, so that they keep nobody out.
 */
final class CostlyTurns {
  private static final int MAX_RUNNING = 2;
  private static final long MAX_WAITING_BYTES = 64 << 20;

  /** Meanwhile a turn keeps its entity's lock. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  private static final Failure TOO_MANY =
      Failures.busy("Too many costly patches wait for this node. A lock and commit need not wait.");

  private record Turn(
      List<Waiter> waiters, long sinceNanos, Runnable start, Consumer<Failure> turnAway) {}

  private final ArrayDeque<Turn> queue = new ArrayDeque<>();
  private final LongSupplier nanoClock;
  private int running;
  private int waiting;
  private long waitingBytes;

  CostlyTurns(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * @param start is followed by {@link #ended}
   * @param turnAway refuses the first waiter instead
   */
  void add(List<Waiter> waiters, Runnable start, Consumer<Failure> turnAway) {
    if (waitingBytes >= MAX_WAITING_BYTES) {
      turnAway.accept(TOO_MANY);
      return;
    }
    waiting += waiters.size();
    waiters.forEach(waiter -> waitingBytes += waiter.bytes());
    queue.add(new Turn(waiters, nanoClock.getAsLong(), start, turnAway));
  }

  void ended() {
    running--;
  }

  int waitingPatches() {
    return waiting;
  }

  void advance() {
    while (!queue.isEmpty()) {
      Turn first = queue.getFirst();
      if (first.waiters().get(0).call.caller().isGone()) {
        takeFirst().turnAway().accept(LockTable.GONE);
      } else if (running < MAX_RUNNING) {
        running++;
        takeFirst().start().run();
      } else if (nanoClock.getAsLong() - first.sinceNanos() > PATIENCE_NANOS) {
        takeFirst().turnAway().accept(TOO_MANY);
      } else {
        return;
      }
    }
  }

  private Turn takeFirst() {
    List<Waiter> waiters = queue.getFirst().waiters();
    waiting -= waiters.size();
    waiters.forEach(waiter -> waitingBytes -= waiter.bytes());
    return queue.removeFirst();
  }
}
