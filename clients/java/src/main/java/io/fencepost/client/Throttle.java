package io.fencepost.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds calls back from a refusal until the refusals have stopped. Otherwise it does nothing.
 *
 * <p>Each call that is served earns the right to send a little more than one, and each that is
 * refused earns nothing. So the client sends what the node takes, and an eighth more to find out
 * whether it would take more. A call that waits for a lock may earn nothing for seconds, so time
 * earns too: ever faster until the node objects, and ever more slowly while it goes on objecting.
 *
 * <p>Calls leave in the order of their places. Once one has had to be dropped, not all can be
 * served, and the newest go first. Otherwise every call would wait as long as it can, and that
 * queue would outlast the overload by a minute.
 */
final class Throttle implements Hold {
  private static final double EARNED_BY_SUCCESS = 1.125;
  private static final long QUICKEST_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Some two seconds without a refusal. */
  private static final int QUIET_TICKS_TO_LIFT = 8;

  private static final int MAX_DOUBLINGS = 16;

  /** One pause of the process wastes all that was open, and must not stop it for long again. */
  private static final int MOST_OWED = 2;

  interface Drop {
    /** May end a call that is held, and says whether it did. */
    boolean ifTooLate(RetryingRequest call, boolean othersWereLost);
  }

  private final TreeMap<Long, RetryingRequest> line = new TreeMap<>();
  private final Map<RetryingRequest, Long> places = new HashMap<>();
  private final Timers timers;
  private final Timers.Timer nextTick;
  private final long slowestTickNanos;
  private final Drop drop;
  private final Consumer<RetryingRequest> send;
  private double allowance;
  private long tickNanos = QUICKEST_TICK_NANOS;
  private int quietTicks;
  private boolean hasTicked;
  private boolean refusedSinceTick;
  private boolean newestFirst;

  /**
   * @param slowestTickNanos how often one call leaves, on average, while all are refused
   */
  Throttle(Timers timers, long slowestTickNanos, Drop drop, Consumer<RetryingRequest> send) {
    this.slowestTickNanos = slowestTickNanos;
    this.timers = timers;
    this.drop = drop;
    this.send = send;
    nextTick = timers.create(this::tick);
  }

  boolean isOn() {
    return nextTick.isSet();
  }

  /**
   * Sends the call when its turn has come. Only while it {@link #isOn is on}.
   *
   * @param place no other call has it, and a newer one has a higher
   */
  void hold(RetryingRequest call, long place) {
    call.waitIn(this);
    places.put(call, place);
    line.put(place, call);
    sendAllowed();
  }

  @Override
  public void remove(RetryingRequest call) {
    Long place = places.remove(call);
    if (place != null) {
      line.remove(place);
      newestFirst &= !line.isEmpty();
    }
  }

  @Override
  public List<RetryingRequest> held() {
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
    allowance = Math.min(allowance, allowance % 1);
    if (!isOn()) {
      hasTicked = false;
      awaitTick();
    }
    // The first refusals are of calls that were never held, and say nothing against the pace.
    refusedSinceTick = hasTicked;
  }

  /** A call that counted as served has come to nothing. */
  void wasted() {
    allowance = Math.max(-MOST_OWED, allowance - EARNED_BY_SUCCESS);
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
    nextTick.setAfter(tickNanos / 2 + timers.random().nextLong(tickNanos));
  }

  private void sendAllowed() {
    while (!line.isEmpty() && drop.ifTooLate(line.firstEntry().getValue(), newestFirst)) {
      newestFirst = !line.isEmpty();
    }
    while (allowance >= 1 && !line.isEmpty()) {
      RetryingRequest next = (newestFirst ? line.lastEntry() : line.firstEntry()).getValue();
      remove(next);
      if (!drop.ifTooLate(next, newestFirst)) {
        allowance--;
        send.accept(next);
      }
    }
  }
}
