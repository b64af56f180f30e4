package io.fencepost.targets.jdbc;

import io.fencepost.targets.jdbc.session.DatabaseCalls;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Spares a costly search of the catalogue for a while, if it has found no fault. One that has is
 * repeated each time, so that a repair counts at once. A database's threads share it, and may race.
 */
public final class CachedCheck {
  public static final long VALID_NANOS = 10_000_000_000L;

  private volatile long untilNanos = System.nanoTime();

  public void forget() {
    untilNanos = System.nanoTime();
  }

  public Optional<String> fault(Connection connection, DatabaseCalls.Work<Optional<String>> search)
      throws SQLException {
    if (System.nanoTime() - untilNanos < 0) {
      return Optional.empty();
    }
    Optional<String> fault = search.run(connection);
    if (fault.isEmpty()) {
      untilNanos = System.nanoTime() + VALID_NANOS;
    }
    return fault;
  }
}
