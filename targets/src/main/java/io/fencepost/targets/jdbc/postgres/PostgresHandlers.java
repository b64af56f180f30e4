package io.fencepost.targets.jdbc.postgres;

import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/**
 * Notices that a handler of every error has swallowed one. The server tells of each block that it
 * rolls back, and in which routine, but only among its most detailed notices. Those are asked for
 * only if the database has such a handler. A database's threads share it, and may race. See
 * journal/applied-means-run.md.
 */
final class PostgresHandlers {
  /** The search may take one part in this many of the time. */
  private static final int SHARE_OF_TIME = 100;

  /** A handler that names a deadlock or its kin counts too. One that raises at once does not. */
  private static final String SWALLOWING =
      """
      SELECT proname, pronamespace::regnamespace || '.' || proname FROM pg_proc WHERE oid >= 16384 AND prosrc ~*
        $$\\m(when|or)\\s+(others|deadlock_detected|serialization_failure|transaction_rollback|sqlstate\\s+'40\\w+')(?!\\w|\\s+then\\s+raise\\s*(;|'|exception\\M))$$""";

  /**
   * @param canRead false if any routine may have such a handler
   */
  private record Found(List<String> names, boolean canRead, long untilNanos) {
    boolean isAny() {
      return !canRead || !names.isEmpty();
    }
  }

  private final List<String> trusted;
  private volatile @Nullable Found found;

  PostgresHandlers(List<String> trusted) {
    this.trusted = trusted;
  }

  /** Before any of the department's code runs. */
  void watch(Connection connection) throws SQLException {
    if (asOfThisTransaction(connection).isAny()) {
      Sql.queue(
          connection,
          Step.of("SET LOCAL client_min_messages = debug5")
              .counting(any -> handled(connection).clear()));
    }
  }

  /** Once all its answers have come. */
  void requireNoneSwallowed(Connection connection) throws SQLException {
    Found known = asOfThisTransaction(connection);
    if (!known.isAny()) {
      return;
    }
    for (String place : handled(connection)) {
      List<String> suspects =
          known.canRead()
              ? known.names().stream().filter(name -> isIn(place, name)).toList()
              : trusted.stream().anyMatch(name -> isIn(place, name))
                  ? List.of()
                  : List.of("a routine that this account cannot read");
      if (!suspects.isEmpty()) {
        throw new SQLException(Atomicity.SWALLOWED.formatted(suspects.get(0)), "40001");
      }
    }
  }

  /** Empty unless the notice says that a routine has rolled back a block. */
  static Optional<String> placeIn(SQLWarning notice) {
    ServerErrorMessage said =
        notice instanceof PSQLWarning warning ? warning.getServerErrorMessage() : null;
    return said != null && String.valueOf(said.getMessage()).startsWith("AbortSubTransaction")
        ? Optional.ofNullable(said.getWhere()).flatMap(where -> where.lines().findFirst())
        : Optional.empty();
  }

  /** The server words the place in its own language, around the routine's name. */
  static boolean isIn(String place, String routine) {
    return Pattern.compile("(?<!\\w)" + Pattern.quote(routine) + "\"?\\(").matcher(place).find();
  }

  private static Set<String> handled(Connection connection) {
    return ((PostgresSession) Transactions.of(connection).session()).placesOfHandledErrors();
  }

  private Found asOfThisTransaction(Connection connection) throws SQLException {
    return Transactions.of(connection).once(this, Found.class, () -> recent(connection));
  }

  private Found recent(Connection connection) throws SQLException {
    Found last = found;
    if (last == null || System.nanoTime() - last.untilNanos() > 0) {
      last = search(connection);
      found = last;
    }
    return last;
  }

  private Found search(Connection connection) throws SQLException {
    Sql.flush(connection);
    long startNanos = System.nanoTime();
    boolean canRead =
        Sql.text(connection, "SELECT has_table_privilege('pg_proc', 'SELECT')").equals("t");
    List<List<String>> routines =
        canRead
            ? Sql.query(
                connection,
                SWALLOWING,
                List.of(),
                row -> List.of(row.getString(1), row.getString(2)))
            : List.of();
    List<String> names =
        routines.stream()
            .filter(it -> it.stream().noneMatch(trusted::contains))
            .map(it -> it.get(0))
            .toList();
    return new Found(names, canRead, startNanos + SHARE_OF_TIME * (System.nanoTime() - startNanos));
  }
}
