package io.fencepost.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Bounds what a client sends to one node, while that turns calls away or the way to it is
 * congested. The bound follows what the node serves, and does not grow with the number of calls
 * that wait, or of shards that the node leads. See journal/collapse.md.
 */
final class Restraint {
  /** Thousands of clients must not overload a node by merely asking whether it has room. */
  private static final long SLOWEST_THROTTLE_TICK_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Other refusals may be of a single call, which should soon notice that their cause is gone. */
  private static final long SLOWEST_BUDGET_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A shard that serves so many, and has long refused none, is not held back with another. */
  private static final int SUCCESSES_TO_CLEAR = 32;

  private static final long QUIET_NANOS_TO_CLEAR = TimeUnit.SECONDS.toNanos(2);

  /** A client whose own loop is this late takes grants faster than it can use them. */
  private static final long STARVED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final class LastRefusal {
    long nanos;
    int successesSince;
  }

  /** A new leader announces itself, so the search for one need not be quick for long. */
  final Ration probes;

  /** Repeats outside the budget, so that a call which is refused alone is soon tried again. */
  final Ration quickRepeats;

  /** Of all the node's shards together, since each by itself may get less than a call a second. */
  final TransitWatch transit;

  private final Timers timers;
  private final Pacer pacer;
  private final Throttle throttle;

  /** The shards whose new work passes the throttle. */
  private final Map<Route, LastRefusal> overloaded = new HashMap<>();

  /** By the databases that the calls wait for, since an outage turns only its own waits away. */
  private final Map<List<String>, Throttle> retryBudgets = new HashMap<>();

  /** For commits, renewals and writes in doubt, which must not wait behind new work. */
  private final Throttle budgetOfBegun;

  private long lastPlaceInBudget;

  Restraint(Timers timers) {
    this.timers = timers;
    pacer = new Pacer(timers, call -> call.route().sendToLeader(call));
    transit = new TransitWatch(timers, pacer);
    budgetOfBegun = newBudget();
    throttle =
        new Throttle(
            timers, SLOWEST_THROTTLE_TICK_NANOS, RetryingRequest::refuseIfTooLate, pacer::pass);
    probes = new Ration(timers, TimeUnit.MILLISECONDS.toNanos(500));
    quickRepeats = new Ration(timers, TimeUnit.SECONDS.toNanos(1));
  }

  /** Gives new work back to its route when its turn has come. */
  void pass(RetryingRequest call) {
    if (throttle.isOn() && call.waitsForRoom() && overloaded.containsKey(call.route())) {
      call.heldBack();
      // A call that is refused again and again must not pass for the newest.
      throttle.hold(call, call.number());
    } else {
      pacer.pass(call);
    }
  }

  void overloaded(Route route) {
    if (!throttle.isOn()) {
      overloaded.clear();
    }
    LastRefusal refusal = overloaded.computeIfAbsent(route, it -> new LastRefusal());
    refusal.nanos = timers.nanos();
    refusal.successesSince = 0;
    throttle.refused();
  }

  /** A commit came too late. If this client is to blame, it must take fewer grants. */
  void fenced(Route route) {
    if (timers.lagNanos() >= STARVED_NANOS) {
      overloaded(route);
      throttle.wasted();
    }
  }

  /** A call got {@code BUSY} for another reason. A few such calls ask again on behalf of all. */
  void repeatWithinBudget(RetryingRequest call) {
    Throttle budget =
        call.waitsForRoom()
            ? retryBudgets.computeIfAbsent(List.copyOf(call.waitsFor()), it -> newBudget())
            : budgetOfBegun;
    budget.refused();
    budget.hold(call, ++lastPlaceInBudget);
  }

  /** The node has given a write its last answer, and so would give others theirs. */
  void settledWrite() {
    budgetOfBegun.served();
  }

  void served(RetryingRequest newWork) {
    LastRefusal refusal = overloaded.get(newWork.route());
    if (refusal != null
        && ++refusal.successesSince >= SUCCESSES_TO_CLEAR
        && timers.nanos() - refusal.nanos > QUIET_NANOS_TO_CLEAR) {
      overloaded.remove(newWork.route());
    }
    throttle.served();
    Throttle budget = retryBudgets.isEmpty() ? null : retryBudgets.get(newWork.waitsFor());
    if (budget != null) {
      budget.served();
    }
  }

  List<RetryingRequest> heldFor(Route route) {
    return Stream.<Hold>concat(
            Stream.of(budgetOfBegun, pacer, throttle), retryBudgets.values().stream())
        .flatMap(it -> it.held().stream())
        .filter(call -> call.route().equals(route))
        .toList();
  }

  /** The stream has ended, and nothing is held any more. The next may take another way. */
  void forgetWay() {
    transit.forget();
    pacer.lift();
  }

  private Throttle newBudget() {
    return new Throttle(
        timers,
        SLOWEST_BUDGET_TICK_NANOS,
        (held, othersWereLost) -> false,
        RetryingRequest::dispatch);
  }
}
