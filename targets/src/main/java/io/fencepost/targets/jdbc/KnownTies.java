package io.fencepost.targets.jdbc;

import io.fencepost.protocol.JdbcOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A database's {@link Ties}, looked up anew now and then, and whenever something has gone wrong.
 * Its threads share it, and may race.
 */
final class KnownTies {
  private static final long VALID_NANOS = 10_000_000_000L;

  /** True conflicts keep coming, and must not have the catalogue searched each time. */
  private static final long TRUSTED_NANOS = 1_000_000_000L;

  private record Known(Ties ties, long sinceNanos) {}

  private final Dialect dialect;
  private final KeyCatalogue catalogue;
  private final List<String> statements;
  private volatile @Nullable Known known;

  KnownTies(Dialect dialect, JdbcOptions options) {
    this.dialect = dialect;
    catalogue = dialect.inspector().keys();
    List<String> forParts =
        switch (options.getWayCase()) {
          case COLUMNS ->
              List.of(
                  "UPDATE %s SET %s = :entity"
                      .formatted(
                          options.getColumns().getTable(), options.getColumns().getKeyColumn()));
          case STATEMENTS ->
              List.of(options.getStatements().getWrite(), options.getStatements().getDelete());
          case WAY_NOT_SET -> List.of();
        };
    statements =
        Stream.concat(forParts.stream(), options.getEventsMap().values().stream()).toList();
  }

  /** It is called between transactions, and leaves none open. */
  Ties get(Connection connection) throws SQLException {
    Known last = known;
    if (statements.isEmpty()) {
      return Ties.NONE;
    }
    if (last == null || System.nanoTime() - last.sinceNanos > VALID_NANOS) {
      last = new Known(search(connection), System.nanoTime());
      connection.rollback();
      known = last;
    }
    return last.ties;
  }

  /** A catalogue that is kept from this account stops no delivery. */
  Ties search(Connection connection) throws SQLException {
    try {
      return new TieSearch(catalogue, connection).run(statements);
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) == FailureKind.LOST_CONNECTION) {
        throw failure;
      }
      return Ties.UNKNOWN;
    }
  }

  /** The tables may be others by the time that the database is back. */
  void forget() {
    known = null;
  }

  /** Returns whether a key refused the write. That key may be a new one. */
  boolean noteIfConflict(SQLException rejection) {
    Known last = known;
    boolean isConflict = !statements.isEmpty() && catalogue.isConflict(rejection);
    if (isConflict && last != null && System.nanoTime() - last.sinceNanos > TRUSTED_NANOS) {
      forget();
    }
    return isConflict;
  }
}
