package io.fencepost.core.reign;

import io.fencepost.core.Call;
import io.fencepost.core.Failures;
import io.fencepost.core.port.Log;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds answers back until a majority has confirmed the leader in a round begun after they were
 * handed in. A leader that was deposed without knowing it therefore tells nobody anything. All that
 * wait share one round.
 */
final class Confirmations {
  private static final int MAX_ROUNDS_IN_FLIGHT = 2;

  private record Held(Call call, Runnable confirmed) {}

  private static final class Round {
    final List<Held> held = new ArrayList<>();
  }

  private final Log log;
  private final long term;
  private final long gapNanos;
  private final List<Round> inFlight = new ArrayList<>();
  private Round next = new Round();
  private long nextStartNanos;
  private int waiting;

  Confirmations(Log log, long term, long gapNanos) {
    this.log = log;
    this.term = term;
    this.gapNanos = gapNanos;
  }

  /** If the reign ends first, the call is told so instead. */
  void then(Call call, Runnable confirmed) {
    next.held.add(new Held(call, confirmed));
    waiting++;
  }

  int waiting() {
    return waiting;
  }

  /** Begins a round if one is due. Returns when the next will be. */
  long flush(long nowNanos) {
    if (next.held.isEmpty() || inFlight.size() >= MAX_ROUNDS_IN_FLIGHT) {
      return Long.MAX_VALUE;
    }
    if (nowNanos < nextStartNanos) {
      return nextStartNanos;
    }
    Round round = next;
    next = new Round();
    nextStartNanos = nowNanos + gapNanos;
    inFlight.add(round);
    log.confirm(term, () -> finish(round));
    return Long.MAX_VALUE;
  }

  void end() {
    inFlight.add(next);
    for (Round round : inFlight) {
      round.held.forEach(held -> held.call().fail(Failures.NOT_LEADER));
    }
  }

  private void finish(Round round) {
    inFlight.remove(round);
    waiting -= round.held.size();
    round.held.forEach(held -> held.confirmed().run());
  }
}
