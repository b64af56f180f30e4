package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.postgres.PostgresPipelines.KEPT;

import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A transaction holds a lock on every table that it has written, by whatever means. */
public final class PostgresAtomicity implements Atomicity {
  static final String RUN_DEFERRED = "SET CONSTRAINTS ALL IMMEDIATE; ".repeat(8);

  /**
   * A procedure, or a reload of the server's settings, may have turned the commit's sync off. It is
   * set even if it is on, since another reload may come before the commit. A procedure may also
   * have silenced the warning that tells of a cancelled wait for the standby.
   */
  static final String KEEP_SYNC_ON =
      """
      %1$sSELECT set_config('client_min_messages', 'warning', true);
      %1$sSELECT set_config('synchronous_commit', replace(it, 'off', 'on'), true)
      FROM current_setting('synchronous_commit') AS it"""
          .formatted(KEPT);

  /** A temporary table promises nothing beyond its session, so it may serve as scratch. */
  private static final String FRAGILE_AND_WRITTEN =
      KEPT
          + """
      SELECT oid::regclass::text FROM pg_class
      WHERE (relkind = 'f' OR relkind = 'r' AND relpersistence = 'u') AND oid = ANY (ARRAY(
        SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
          AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')))
      ORDER BY 1 LIMIT 1""";

  /**
   * A deferred trigger may defer another, and the server does not say whether one is left. So they
   * are run several times over, and whatever is left for the commit after that can write nothing.
   */
  private static final String END_OF_WRITING =
      RUN_DEFERRED + "SET TRANSACTION READ ONLY; " + KEEP_SYNC_ON;

  private final PostgresHandlers handlers;
  private final List<String> trusted;

  public PostgresAtomicity(List<String> trusted) {
    this.trusted = trusted;
    handlers = new PostgresHandlers(trusted);
  }

  @Override
  public void markTransaction(Connection connection) throws SQLException {
    PostgresNotifications.of(connection).watch(trusted);
    handlers.watch(connection);
  }

  @Override
  public void requireNoneSwallowed(Connection connection) throws SQLException {
    handlers.requireNoneSwallowed(connection);
  }

  @Override
  public void requireBeforeCommit(Connection connection) throws SQLException {
    String table = Sql.ask(connection, END_OF_WRITING + "; " + FRAGILE_AND_WRITTEN);
    if (!table.isEmpty()) {
      throw new SQLException(
          table
              + " is unlogged or foreign, and may lose commits, so no update that writes it is"
              + " committed. Use an ordinary table.");
    }
  }
}
