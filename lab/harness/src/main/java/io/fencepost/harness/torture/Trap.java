package io.fencepost.harness.torture;

import static java.util.Objects.requireNonNull;

import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.cluster.Polling;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Holds a real database's deliveries in mid-transaction. It locks the audit table, so that each
 * stops in its trigger: its rows changed, and nothing committed.
 */
final class Trap implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** On a busy machine, a cluster that has only just started takes longer to deliver. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(15);

  private record Dialect(String timeouts, String lock, String countWaiters) {}

  private static final Dialect POSTGRES =
      new Dialect(
          "&connectTimeout=3&socketTimeout=3",
          "LOCK TABLE fencepost_audit IN SHARE MODE",
          "SELECT count(*) AS value FROM pg_locks WHERE NOT granted"
              + " AND mode = 'RowExclusiveLock' AND relation = 'fencepost_audit'::regclass");

  /** It locks the gap after the last row, where every new one goes. */
  private static final Dialect MARIADB =
      new Dialect(
          "&connectTimeout=3000&socketTimeout=3000",
          "SELECT place FROM fencepost_audit WHERE place > 9000000000000000000 FOR UPDATE",
          "SHOW GLOBAL STATUS LIKE 'Innodb_row_lock_current_waits'");

  private final String url;
  private final Dialect dialect;
  private @Nullable Connection connection;

  Trap(String url) {
    this.url = url;
    this.dialect = AuditTable.isPostgres(url) ? POSTGRES : MARIADB;
  }

  static String withTimeouts(String url) {
    return url + (AuditTable.isPostgres(url) ? POSTGRES : MARIADB).timeouts();
  }

  /** False if other faults keep the database from answering. */
  boolean set() {
    close();
    try {
      connection = DriverManager.getConnection(withTimeouts(url));
      connection.setAutoCommit(false);
      connection.createStatement().execute(dialect.lock());
      return true;
    } catch (SQLException unreachable) {
      return false;
    }
  }

  /** False if other faults keep the couriers from coming. */
  boolean awaitDelivery() {
    return Polling.until(hasHadNoDelivery() ? FIRST_PATIENCE : PATIENCE, this::hasWaiters);
  }

  /** Does not wait for the database, which may be frozen. */
  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.abort(Runnable::run);
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot let go of " + url, e);
    }
  }

  private boolean hasHadNoDelivery() {
    try (Statement statement = requireNonNull(connection).createStatement();
        ResultSet rows = statement.executeQuery("SELECT place FROM fencepost_audit LIMIT 1")) {
      return !rows.next();
    } catch (SQLException unreachable) {
      return false;
    }
  }

  private boolean hasWaiters() {
    try (Statement statement = requireNonNull(connection).createStatement();
        ResultSet rows = statement.executeQuery(dialect.countWaiters())) {
      return rows.next() && rows.getLong("value") > 0;
    } catch (SQLException unreachable) {
      return false;
    }
  }
}
