package io.fencepost.core.reign;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Who waits for one entity, in order of arrival. Only a rerun is ever overtaken, and it overtakes
 * nobody.
 *
 * <p>A rerun's caller has had a turn and lost it, mostly by being slow. Its grant then waits for
 * the commits before it, and is held for long, so a few of them would take all of a busy entity's
 * time. So after each, the others may pass the next until they have caught up, but only for as long
 * as that one has held them up.
 */
final class WaitingLine {
  /** Such a turn has served nobody. */
  private static final int TIMES_AFTER_A_LOST_LEASE = 3;

  private static final long NOT_HELD_UP = Long.MIN_VALUE;

  private final Set<Waiter> firstRuns = new LinkedHashSet<>();
  private Set<Waiter> reruns = Set.of();
  private long arrivals;
  private long heldUpSinceNanos = NOT_HELD_UP;
  private boolean rerunHasTurn;
  private boolean lastLostItsLease;
  private long passingUntilNanos = Long.MIN_VALUE;

  void add(Waiter waiter) {
    if (waiter.isRerun() && reruns.isEmpty()) {
      reruns = new LinkedHashSet<>();
    }
    waiter.place = arrivals++;
    setOf(waiter).add(waiter);
  }

  void remove(Waiter waiter) {
    setOf(waiter).remove(waiter);
  }

  boolean isEmpty() {
    return size() == 0;
  }

  int size() {
    return firstRuns.size() + reruns.size();
  }

  /** A copy. */
  List<Waiter> all() {
    List<Waiter> all = new ArrayList<>(firstRuns);
    all.addAll(reruns);
    return all;
  }

  @Nullable Waiter oldest() {
    Waiter first = headOf(firstRuns);
    Waiter rerun = headOf(reruns);
    return first == null || (rerun != null && rerun.place < first.place) ? rerun : first;
  }

  @Nullable Waiter next(LongSupplier nanoClock) {
    return reruns.isEmpty() || (!firstRuns.isEmpty() && nanoClock.getAsLong() < passingUntilNanos)
        ? headOf(firstRuns)
        : oldest();
  }

  /** Everybody now waits for that one, whether it can begin yet or not. */
  void waitFor(Waiter next, LongSupplier nanoClock) {
    if (!next.isRerun()) {
      heldUpSinceNanos = NOT_HELD_UP;
    } else if (heldUpSinceNanos == NOT_HELD_UP) {
      heldUpSinceNanos = nanoClock.getAsLong();
      if (!lastLostItsLease) {
        // The others have caught up, so the time that they do not need is the reruns'.
        passingUntilNanos = Long.MIN_VALUE;
      }
    }
  }

  void turnBegan(Waiter waiter, LongSupplier nanoClock) {
    waitFor(waiter, nanoClock);
    rerunHasTurn = waiter.isRerun();
  }

  void turnEnded(LongSupplier nanoClock) {
    endTurn(/* lostLease= */ false, nanoClock);
  }

  void leaseRanOut(LongSupplier nanoClock) {
    endTurn(/* lostLease= */ true, nanoClock);
  }

  private void endTurn(boolean lostLease, LongSupplier nanoClock) {
    if (rerunHasTurn) {
      long nowNanos = nanoClock.getAsLong();
      int times = lostLease ? TIMES_AFTER_A_LOST_LEASE : 1;
      lastLostItsLease = lostLease;
      passingUntilNanos = nowNanos + times * (nowNanos - heldUpSinceNanos);
      heldUpSinceNanos = NOT_HELD_UP;
      rerunHasTurn = false;
    }
  }

  private Set<Waiter> setOf(Waiter waiter) {
    return waiter.isRerun() ? reruns : firstRuns;
  }

  private static @Nullable Waiter headOf(Set<Waiter> waiters) {
    return waiters.isEmpty() ? null : waiters.iterator().next();
  }
}
