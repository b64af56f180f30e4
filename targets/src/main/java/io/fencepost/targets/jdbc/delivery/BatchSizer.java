package io.fencepost.targets.jdbc.delivery;

import io.fencepost.targets.jdbc.session.DatabaseCalls;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * How many writes go into one transaction. It shrinks for a slow procedure or trigger, under which
 * a whole batch would never meet its deadline. A database's threads share it, and may race.
 */
public final class BatchSizer {
  private static final int MAX_WRITES = 4_096;
  private static final long SLOW_NANOS = 2_000_000_000;
  private static final long QUICK_NANOS = 500_000_000;

  private volatile int writes = MAX_WRITES;

  int writes() {
    return writes;
  }

  /** That many have taken too long. */
  void shrink(int size, long nanos) {
    writes = (int) Math.max(1, size * QUICK_NANOS / nanos);
  }

  /** Learns from how long the transaction takes, whether or not it succeeds. */
  <T> T time(int size, DatabaseCalls.Work<T> transaction, Connection connection)
      throws SQLException {
    long startNanos = System.nanoTime();
    try {
      return transaction.run(connection);
    } finally {
      long nanos = System.nanoTime() - startNanos;
      if (nanos > SLOW_NANOS) {
        shrink(size, nanos);
      } else if (nanos < QUICK_NANOS && size >= writes) {
        writes = Math.min(MAX_WRITES, size * 2);
      }
    }
  }
}
