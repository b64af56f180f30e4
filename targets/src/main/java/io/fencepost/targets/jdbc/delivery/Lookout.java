package io.fencepost.targets.jdbc.delivery;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.SecondConnection;
import java.util.concurrent.CompletableFuture;

/**
 * Asks from outside, again and again, whether a transaction waits for a lock. No wait can have been
 * longer than the time between two looks that found none. So a look that fails or comes late only
 * adds doubt. Thread-safe.
 */
final class Lookout {
  private static final int LOOKS_IN_A_WAIT = 5;

  private final SecondConnection second;
  private final DatabaseCalls.Work<Boolean> isAtWork;
  private final long pauseNanos;
  private long atWorkNanos = System.nanoTime();
  private long longestNanos;
  private volatile boolean hasEnded;

  private Lookout(SecondConnection second, DatabaseCalls.Work<Boolean> isAtWork, long waitNanos) {
    this.second = second;
    this.isAtWork = isAtWork;
    pauseNanos = waitNanos / LOOKS_IN_A_WAIT;
  }

  /** It looks often enough to rule out a wait that long. A quick transaction costs no look. */
  static Lookout begin(
      SecondConnection second, DatabaseCalls.Work<Boolean> isAtWork, long waitNanos) {
    Lookout lookout = new Lookout(second, isAtWork, waitNanos);
    lookout.lookLater();
    return lookout;
  }

  synchronized long longestPossibleWait() {
    return Math.max(longestNanos, System.nanoTime() - atWorkNanos);
  }

  void end() {
    hasEnded = true;
  }

  private void lookLater() {
    CompletableFuture.delayedExecutor(pauseNanos, NANOSECONDS, Runnable::run).execute(this::look);
  }

  private void look() {
    if (!hasEnded) {
      long askedNanos = System.nanoTime();
      second
          .submit(isAtWork)
          .whenComplete(
              (wasAtWork, failure) -> {
                if (failure == null && wasAtWork) {
                  noteAtWork(askedNanos);
                }
                lookLater();
              });
    }
  }

  private synchronized void noteAtWork(long sinceNanos) {
    longestNanos = longestPossibleWait();
    atWorkNanos = sinceNanos;
  }
}
