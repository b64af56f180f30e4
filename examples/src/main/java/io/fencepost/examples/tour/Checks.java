package io.fencepost.examples.tour;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Prints a claim only once it is seen to be true, and ends the tour if it is not. */
final class Checks {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Duration POLL = Duration.ofMillis(100);

  interface Write {
    void run() throws SQLException;
  }

  private Checks() {}

  static void check(String claim, boolean holds) {
    if (!holds) {
      throw new IllegalStateException("This is not so: " + claim);
    }
    System.out.println("  ok  " + claim);
  }

  /** A database gets an update a little after it is saved. */
  static void checkSoon(String claim, Callable<Boolean> holds) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    boolean seen = holds.call();
    while (!seen && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL.toMillis());
      seen = holds.call();
    }
    check(claim, seen);
  }

  static boolean isRefused(String words, Write write) {
    try {
      write.run();
      return false;
    } catch (SQLException refusal) {
      return String.valueOf(refusal.getMessage()).contains(words);
    }
  }
}
