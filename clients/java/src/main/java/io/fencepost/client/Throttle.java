package io.fencepost.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds calls back from a refusal until the refusals have stopped. Otherwise it does nothing.
 *
 * <p>Each call that is served earns the right to send a little more than one, and each that is
 * refused earns nothing. So the client sends what the node takes, and an eighth more to find out
 * whether it would take more. A call that waits for a lock may earn nothing for seconds, so time
 * earns too: ever faster until the node objects, and ever more slowly while it goes on objecting.
 *
 * <p>Calls leave in the order in which they came. Once one has had to be dropped, not all can be
 * served, and the newest go first. Otherwise every call would wait as long as it can, and that
 * queue would outlast the overload by a minute.
 */
final class Throttle {
  private static final double EARNED_BY_SUCCESS = 1.125;
  private static final long QUICKEST_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Some two seconds without a refusal. */
  private static final int QUIET_TICKS_TO_LIFT = 8;

  private static final int MAX_DOUBLINGS = 16;

  private final TreeMap<Long, RetryingRequest> line = new TreeMap<>();
  private final Map<RetryingRequest, Long> places = new HashMap<>();
  private final Timers.Timer nextTick;
  private final long slowestTickNanos;
  private final Predicate<RetryingRequest> drop;
  private final Consumer<RetryingRequest> send;
  private long lastPlace;
  private double allowance;
  private long tickNanos = QUICKEST_TICK_NANOS;
  private int quietTicks;
  private boolean hasTicked;
  private boolean refusedSinceTick;
  private boolean newestFirst;

  /**
   * @param slowestTickNanos how often one call leaves, on average, while all are refused
   * @param drop may end a call that is held, and says whether it did
   */
  Throttle(
      Timers timers,
      long slowestTickNanos,
      Predicate<RetryingRequest> drop,
      Consumer<RetryingRequest> send) {
    this.slowestTickNanos = slowestTickNanos;
    this.drop = drop;
    this.send = send;
    nextTick = timers.create(this::tick);
  }

  boolean isOn() {
    return nextTick.isSet();
  }

  /** Sends the call when its turn has come. Only while it {@link #isOn is on}. */
  void hold(RetryingRequest call) {
    call.waitIn(this);
    places.put(call, ++lastPlace);
    line.put(lastPlace, call);
    sendAllowed();
  }

  void remove(RetryingRequest call) {
    Long place = places.remove(call);
    if (place != null) {
      line.remove(place);
      newestFirst &= !line.isEmpty();
    }
  }

  List<RetryingRequest> held() {
    return List.copyOf(line.values());
  }

  void served() {
    if (isOn()) {
      allowance += EARNED_BY_SUCCESS;
      sendAllowed();
    }
  }

  void refused() {
    quietTicks = 0;
    // What was earned while nothing was held must not leave in one burst.
    allowance %= 1;
    if (!isOn()) {
      hasTicked = false;
      awaitTick();
    }
    // The first refusals are of calls that were never held, and say nothing against the pace.
    refusedSinceTick = hasTicked;
  }

  private void tick() {
    if (quietTicks >= QUIET_TICKS_TO_LIFT && line.isEmpty()) {
      return;
    }
    if (refusedSinceTick || tickNanos > QUICKEST_TICK_NANOS) {
      tickNanos = refusedSinceTick ? Math.min(2 * tickNanos, slowestTickNanos) : tickNanos / 2;
      allowance++;
    } else {
      allowance += 1 << Math.min(quietTicks++, MAX_DOUBLINGS);
    }
    hasTicked = true;
    refusedSinceTick = false;
    awaitTick();
    sendAllowed();
  }

  private void awaitTick() {
    nextTick.setAfter(tickNanos / 2 + ThreadLocalRandom.current().nextLong(tickNanos));
  }

  private void sendAllowed() {
    while (!line.isEmpty() && drop.test(line.firstEntry().getValue())) {
      newestFirst = !line.isEmpty();
    }
    while (allowance >= 1 && !line.isEmpty()) {
      RetryingRequest next = (newestFirst ? line.lastEntry() : line.firstEntry()).getValue();
      remove(next);
      if (!drop.test(next)) {
        allowance--;
        send.accept(next);
      }
    }
  }
}
