package io.fencepost.targets.jdbc;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * Keeps a PostgreSQL policy from making a department's statement pass over rows in silence. Only
 * the server knows as whom a function, a view or a key has used a table. So a transaction that has
 * met a doubtful table is run again with {@code row_security} off, under which a statement fails if
 * a policy applies to it. A database's threads share it, and may race.
 */
final class PolicyDoubt {
  private static final long LASTS_NANOS = 10_000_000_000L;

  static final String MET_ANY_POLICY =
      """
      SELECT FROM pg_class WHERE relrowsecurity
        AND oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()))""";

  /** A lock does not say which command took it, so each counts that the role has the right to. */
  private static final String MET_DOUBTFUL_TABLE =
      """
      WITH RECURSIVE met AS (SELECT c.*, mode FROM pg_class AS c JOIN pg_locks ON relation = c.oid
        WHERE pid = pg_backend_pid()),
      read_back(id) AS (SELECT to_regclass(nullif(?, ''))::oid
        UNION SELECT refobjid FROM read_back JOIN pg_rewrite AS w ON ev_class = id AND ev_type = '1'
        JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = w.oid)
      SELECT 1 FROM met AS c, pg_roles AS u
      WHERE relrowsecurity AND NOT EXISTS (SELECT FROM read_back WHERE id = c.oid)
        AND current_setting('row_security')::bool
        AND (rolname = current_user OR u.oid IN (SELECT relowner FROM met WHERE relkind = 'v'
          UNION SELECT proowner FROM pg_proc WHERE prosecdef))
        AND NOT (rolsuper OR rolbypassrls)
        AND (relforcerowsecurity OR NOT pg_has_role(rolname, relowner, 'USAGE'))
        AND (mode <> 'RowExclusiveLock' AND has_any_column_privilege(rolname, c.oid, 'SELECT') AND %1$s
          OR mode <> 'AccessShareLock' AND has_any_column_privilege(rolname, c.oid, 'UPDATE') AND (%1$s OR %2$s)
          OR mode = 'RowExclusiveLock' AND has_table_privilege(rolname, c.oid, 'DELETE') AND (%1$s OR %3$s))"""
          .formatted(
              PostgresPolicies.mayHideRows('r', "rolname"),
              PostgresPolicies.mayHideRows('w', "rolname"),
              PostgresPolicies.mayHideRows('d', "rolname"));

  private volatile long untilNanos = System.nanoTime();

  void beforeWriting(Connection connection) {
    if (untilNanos - System.nanoTime() > 0) {
      Sql.queue(connection, Step.of("SET LOCAL row_security = off"));
    }
  }

  /**
   * It fails as in a deadlock, so that the transaction is run again.
   *
   * @param readBack the table whose rows are read back, and which needs no such check. May be empty
   */
  void afterWriting(Connection connection, String readBack) throws SQLException {
    if (!Sql.text(connection, MET_DOUBTFUL_TABLE, readBack).isEmpty()) {
      untilNanos = System.nanoTime() + LASTS_NANOS;
      throw new SQLException("A policy may have hidden rows from a statement.", "40001");
    }
  }
}
