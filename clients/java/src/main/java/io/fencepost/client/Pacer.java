package io.fencepost.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds back new work for one node while the network to that is congested. Otherwise it only
 * counts.
 *
 * <p>It sets a rate and not a window, since one open call for each of thousands of clients is
 * already too many, and a lock may stay open for seconds. The calls that have gathered leave
 * together, as a volley, and the pause after it pays for them all. A volley shares its packets, and
 * so do its grants, commits and answers. So a network that is short of packets carries more.
 */
final class Pacer implements Hold {
  private static final double SECOND_NANOS = 1e9;
  private static final double LEAST_CALLS_A_SECOND = 0.5;

  /** A pace of this many times what is sent holds nothing back, and is dropped. */
  private static final double AMPLE = 4;

  /** Jitter cuts a pace more than it raises it, and would wear it down to nothing. */
  private static final double LEAST_SHARE = 0.25;

  /** More would save few packets, and make the rounds that steer the pace rare. */
  private static final int MAX_VOLLEY_CALLS = 8;

  private static final long MAX_PAUSE_SECONDS = 2;
  private static final long TIMER_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A pace that was not used for this long says nothing about the network any more. */
  private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Set<RetryingRequest> held = new LinkedHashSet<>();
  private final Timers timers;
  private final Timers.Timer nextVolley;
  private final Consumer<RetryingRequest> send;
  private double paceCallsASecond = Double.POSITIVE_INFINITY;
  private double unpacedCallsASecond;
  private long pauseUntilNanos;
  private double sentCallsASecond;
  private long lastSentNanos;
  private int cutsInARow;
  private int raisesInARow;
  private boolean helped;

  Pacer(Timers timers, Consumer<RetryingRequest> send) {
    this.timers = timers;
    this.send = send;
    nextVolley = timers.create(this::sendVolley);
  }

  /** Sends the call at once, or with the next volley. */
  void pass(RetryingRequest call) {
    if (isPacing() && timers.nanos() - lastSentNanos > STALE_NANOS) {
      lift();
    }
    if (!isPacing()) {
      sendCounted(call);
      return;
    }
    call.heldBack();
    call.waitIn(this);
    held.add(call);
    if (!nextVolley.isSet()) {
      sendVolley();
    }
  }

  @Override
  public void remove(RetryingRequest call) {
    held.remove(call);
  }

  @Override
  public List<RetryingRequest> held() {
    return List.copyOf(held);
  }

  boolean isPacing() {
    return Double.isFinite(paceCallsASecond);
  }

  /** Whether a round has been timely since pacing began. */
  boolean hasHelped() {
    return helped;
  }

  /** A queue of this client's making would be gone by now. */
  boolean isAtItsSlowest() {
    return paceCallsASecond <= Math.max(LEAST_CALLS_A_SECOND, LEAST_SHARE * unpacedCallsASecond);
  }

  /** By a fifth, then by a sixth, and so on: what several cuts did not cure may be no queue. */
  void slowDown() {
    if (!isPacing()) {
      unpacedCallsASecond = sentCallsASecond;
    }
    raisesInARow = 0;
    double share = 1 - 1.0 / (5 + cutsInARow++);
    paceCallsASecond =
        Math.max(LEAST_CALLS_A_SECOND, share * Math.min(paceCallsASecond, sentCallsASecond));
  }

  /** By a tenth, then by two, and so on, so that the pace returns quickly once the way is free. */
  void speedUp() {
    helped = true;
    cutsInARow = 0;
    paceCallsASecond *= 1 + ++raisesInARow / 10.0;
    if (held.isEmpty() && paceCallsASecond > AMPLE * sentCallsASecond) {
      lift();
    }
  }

  /** Lets all calls go. */
  void lift() {
    paceCallsASecond = Double.POSITIVE_INFINITY;
    cutsInARow = 0;
    helped = false;
    pauseUntilNanos = 0;
    nextVolley.cancel();
    sendHeld(held.size());
  }

  private void sendVolley() {
    long nowNanos = timers.nanos();
    if (nowNanos >= pauseUntilNanos) {
      // Single calls make the rounds short, and so soon show whether pacing helps at all.
      double most = helped ? Math.min(MAX_VOLLEY_CALLS, paceCallsASecond * MAX_PAUSE_SECONDS) : 1;
      long pauseNanos = (long) (sendHeld((int) most) * SECOND_NANOS / paceCallsASecond);
      // A timer that fires late must not lower the pace.
      pauseUntilNanos = Math.max(pauseUntilNanos, nowNanos - TIMER_SLACK_NANOS) + pauseNanos;
    }
    if (!held.isEmpty()) {
      nextVolley.setAt(pauseUntilNanos);
    }
  }

  private int sendHeld(int most) {
    int sent = 0;
    while (sent < most && !held.isEmpty()) {
      RetryingRequest first = held.iterator().next();
      held.remove(first);
      if (!first.refuseIfTooLate(/* othersWereLost= */ false)) {
        sent++;
        sendCounted(first);
      }
    }
    return sent;
  }

  /** Each call counts for less as it ages, which makes the sum a rate over about a second. */
  private void sendCounted(RetryingRequest call) {
    long nowNanos = timers.nanos();
    sentCallsASecond = sentCallsASecond * Math.exp((lastSentNanos - nowNanos) / SECOND_NANOS) + 1;
    lastSentNanos = nowNanos;
    send.accept(call);
  }
}
