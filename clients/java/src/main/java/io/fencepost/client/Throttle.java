package io.fencepost.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds back one route's new work while its shard is overloaded, or its waits for some databases
 * while there is no room for those. Otherwise it does nothing.
 *
 * <p>Each call that the shard serves earns the right to send a little more than one, and each that
 * it refuses earns nothing. So the route sends what the shard takes, and an eighth more to find out
 * whether it would take more. A call that waits for a lock may earn nothing for seconds, so time
 * earns too, and ever faster until the shard objects.
 */
final class Throttle {
  private static final double EARNED_BY_SUCCESS = 1.125;
  private static final long MEAN_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Some two seconds without a refusal. */
  private static final int QUIET_TICKS_TO_LIFT = 8;

  private static final int MAX_DOUBLINGS = 16;

  private final Set<RetryingRequest> held = new LinkedHashSet<>();
  private final Timers.Timer nextTick;
  private final Predicate<RetryingRequest> drop;
  private final Consumer<RetryingRequest> send;
  private double allowance;
  private int quietTicks;

  /**
   * @param drop may end a call whose turn has come, and says whether it did
   */
  Throttle(Timers timers, Predicate<RetryingRequest> drop, Consumer<RetryingRequest> send) {
    this.drop = drop;
    this.send = send;
    nextTick = timers.create(this::tick);
  }

  /** Sends the call when its turn has come. */
  void pass(RetryingRequest call) {
    if (nextTick.isSet()) {
      call.heldBack();
      held.add(call);
      sendAllowed();
    } else {
      send.accept(call);
    }
  }

  void remove(RetryingRequest call) {
    held.remove(call);
  }

  List<RetryingRequest> held() {
    return List.copyOf(held);
  }

  void served() {
    if (nextTick.isSet()) {
      allowance += EARNED_BY_SUCCESS;
      sendAllowed();
    }
  }

  void refused() {
    quietTicks = 0;
    // What was earned while nothing was held must not leave in one burst.
    allowance %= 1;
    if (!nextTick.isSet()) {
      awaitTick();
    }
  }

  /** Lets all calls go. */
  void lift() {
    nextTick.cancel();
    allowance = held.size();
    sendAllowed();
  }

  private void tick() {
    if (quietTicks >= QUIET_TICKS_TO_LIFT && held.isEmpty()) {
      return;
    }
    awaitTick();
    allowance += 1 << Math.min(quietTicks++, MAX_DOUBLINGS);
    sendAllowed();
  }

  private void awaitTick() {
    nextTick.setAfter(MEAN_TICK_NANOS / 2 + ThreadLocalRandom.current().nextLong(MEAN_TICK_NANOS));
  }

  private void sendAllowed() {
    while (allowance >= 1 && !held.isEmpty()) {
      RetryingRequest first = held.iterator().next();
      held.remove(first);
      if (!drop.test(first)) {
        allowance--;
        send.accept(first);
      }
    }
  }
}
