package io.fencepost.targets.jdbc;

import io.fencepost.targets.jdbc.postgres.PostgresPolicies;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Keeps a PostgreSQL policy from dropping one transaction's statements in silence. A statement of
 * the department's that meets no row does not count if a policy may have hidden that row.
 */
public final class PolicyDoubt {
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
        AND (rolname = current_user OR u.oid IN (SELECT relowner FROM met WHERE relkind = 'v'))
        AND NOT (rolsuper OR rolbypassrls)
        AND (relforcerowsecurity OR NOT pg_has_role(rolname, relowner, 'USAGE'))
        AND (mode <> 'RowExclusiveLock' AND has_any_column_privilege(rolname, c.oid, 'SELECT') AND %1$s
          OR mode <> 'AccessShareLock' AND has_any_column_privilege(rolname, c.oid, 'UPDATE') AND (%1$s OR %2$s)
          OR mode = 'RowExclusiveLock' AND has_table_privilege(rolname, c.oid, 'DELETE') AND (%1$s OR %3$s))"""
          .formatted(
              PostgresPolicies.mayHideRows('r', "rolname"),
              PostgresPolicies.mayHideRows('w', "rolname"),
              PostgresPolicies.mayHideRows('d', "rolname"));

  private boolean hasMetNoRow;

  public static PolicyDoubt of(Connection connection) throws SQLException {
    return Transactions.of(connection).once(PolicyDoubt.class, PolicyDoubt.class, PolicyDoubt::new);
  }

  public void noteRowsMet(long rows) {
    hasMetNoRow |= rows == 0;
  }

  /**
   * @param readBack the table whose rows are read back, and which needs no such check. May be empty
   */
  public void requireNoneHidden(Connection connection, String readBack) throws SQLException {
    if (hasMetNoRow && !Sql.text(connection, MET_DOUBTFUL_TABLE, readBack).isEmpty()) {
      throw new RejectedValue(
          "A statement met no row, and a policy may have hidden it. Give the account BYPASSRLS, or let its policies say USING (true).");
    }
  }
}
