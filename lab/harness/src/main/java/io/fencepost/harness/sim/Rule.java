package io.fencepost.harness.sim;

import io.fencepost.harness.timeline.Violation;

/** What the simulator holds the core to. */
enum Rule {
  /** Promise 1: an acknowledged update is in the log, and reaches each of its databases once. */
  DURABLE,
  /** Promise 2: each update builds on the one before, and databases get them in that order. */
  ORDER,
  /** Promise 3: reads and grants show the latest acknowledged record. */
  FRESH,
  /** Promise 3: reported lag is true. */
  LAG,
  /** Promise 4: a leader that is cut off grants and shows nothing. */
  MAJORITY,
  /** Promise 5: a database that is down, or a parked chain, delays nothing else. */
  ISOLATION,
  /** Promise 6, as far as it is the core's: a replica rebuilt in any way equals the others. */
  SAME_STATE,
  /** Saved, refused and unknown mean what they say. */
  OUTCOMES,
  /** Whoever has waited for a database is told nothing of it that is not so. */
  DELIVERED,

  TOKENS,
  LOCKS,
  ONE_ANSWER,
  PARKING,
  /** A database has a mark of each update before it is offered that, and no mark is misjudged. */
  MARKS,
  BOUNDS,
  /** Once the faults end, all work does too. */
  PROGRESS;

  static final class Broken extends Violation {
    private static final long serialVersionUID = 1L;

    private Broken(String message) {
      super(message);
    }
  }

  void require(boolean kept, String format, Object... arguments) {
    if (!kept) {
      throw broken(format, arguments);
    }
  }

  Broken broken(String format, Object... arguments) {
    return new Broken(this + ": " + format.formatted(arguments));
  }
}
