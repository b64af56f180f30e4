package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.protocol.Failure;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Lets new work in only as fast as begun work ends. What a shard cannot keep up with thus waits
 * here, where it holds no lock, runs down no lease and is cheap to refuse.
 *
 * <p>Only work that waits for the shard itself counts as begun: for a majority, a worker or the
 * log. Those who wait for a lock, or think while they hold one, keep nobody out.
 *
 * <p>The shard's thread may also be what is short. It then allows only a few new requests for each
 * tick, so that commits and replays do not queue behind them. A busy entity gets one update for
 * each commit's wait, and would otherwise fall behind by many seconds.
 */
final class Intake {
  /** Enough for 100,000 updates a second that each spend 20 ms with the shard. */
  private static final int MAX_BEGUN = 2_048;

  /** Their callers may have gone, and the node then no longer counts them. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  /** A queue that runs dry within this time was a burst or a hiccup, and nobody is refused. */
  private static final long BURST_NANOS = 1_000_000_000;

  private static final long LONGEST_WAIT_NANOS = 100_000_000;

  private static final Failure OVERLOADED =
      Failures.busy("The shard gets more requests than it can serve.").toBuilder()
          .setOverloaded(true)
          .build();

  private record Arrival(Call call, long nanos) {}

  private final ArrayDeque<Arrival> queue = new ArrayDeque<>();
  private final LongSupplier nanoClock;
  private final int maxWaiting;
  private final IntSupplier begun;
  private final Consumer<Call> begin;
  private long waitingBytes;
  private long queueSinceNanos;
  private int allowed = Integer.MAX_VALUE;

  Intake(LongSupplier nanoClock, int maxWaiting, IntSupplier begun, Consumer<Call> begin) {
    this.nanoClock = nanoClock;
    this.maxWaiting = maxWaiting;
    this.begun = begun;
    this.begin = begin;
  }

  /** Takes a lock, a patch or a read, or a cancel, which must not overtake its lock. */
  void offer(Call call) {
    offer(call, 0);
  }

  /** The same, for one that has already waited so long on its way here. */
  void offer(Call call, long waitedNanos) {
    if (queue.isEmpty() && mayBegin(call)) {
      allowed--;
      begin.accept(call);
    } else if (queue.size() >= maxWaiting
        || (call.request().hasPatch() && waitingBytes >= MAX_WAITING_BYTES)) {
      turnAway(call);
    } else {
      long nowNanos = nanoClock.getAsLong();
      if (queue.isEmpty()) {
        queueSinceNanos = nowNanos;
      }
      queue.add(new Arrival(call, nowNanos - waitedNanos));
      waitingBytes += call.bytes();
    }
  }

  /**
   * Refuses what has waited too long, and begins what there is room for.
   *
   * @param most how many may begin from now until the next call
   */
  void advance(long nowNanos, int most) {
    allowed = most;
    boolean overloaded = nowNanos - queueSinceNanos > BURST_NANOS;
    while (!queue.isEmpty()) {
      Arrival first = queue.getFirst();
      if (overloaded && nowNanos - first.nanos() > LONGEST_WAIT_NANOS) {
        turnAway(takeFirst());
      } else if (mayBegin(first.call())) {
        allowed--;
        begin.accept(takeFirst());
      } else {
        return;
      }
    }
  }

  /** Whether something waits for nothing but the next tick. */
  boolean wantsTick() {
    return !queue.isEmpty() && begun.getAsInt() < MAX_BEGUN;
  }

  void end() {
    for (Arrival arrival : queue) {
      if (!arrival.call().request().hasCancel()) {
        arrival.call().fail(Failures.NOT_LEADER);
      }
    }
  }

  private Call takeFirst() {
    waitingBytes -= queue.getFirst().call().bytes();
    return queue.removeFirst().call();
  }

  private boolean mayBegin(Call call) {
    return (allowed > 0 && begun.getAsInt() < MAX_BEGUN) || call.request().hasCancel();
  }

  private void turnAway(Call call) {
    if (call.request().hasCancel()) {
      begin.accept(call);
    } else {
      call.fail(OVERLOADED);
    }
  }
}
