package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.postgres.PostgresPipelines.KEPT;

import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;

/** Sees to it that a row which a policy hides does not pass for absent. */
public final class PostgresPolicies {
  enum Shape {
    /** A table to which no policy applies. */
    PLAIN,
    WITH_POLICIES,
    VIEW
  }

  /** A row is shown if any permissive policy shows it, and every restrictive one. */
  private static final String MAY_HIDE_ROWS =
      """
      (SELECT (bool_or(polpermissive AND shows_all)
          AND bool_and(polpermissive OR shows_all IS NOT FALSE)) IS NOT TRUE
        FROM pg_policy, LATERAL (SELECT pg_get_expr(polqual, polrelid) = 'true' AS shows_all) AS q
        WHERE polrelid = c.oid AND polcmd IN ('%s', '*') AND EXISTS (SELECT FROM unnest(polroles) AS r
          WHERE CASE WHEN r = 0 THEN true ELSE pg_has_role(%s, r, 'USAGE') END))""";

  private static final String KIND_OF_SUSPECT =
      KEPT
          + """
      SELECT CASE WHEN relkind = 'v' THEN 'v' WHEN %s THEN 'hiding' ELSE 'showing' END
      FROM pg_class AS c WHERE oid = to_regclass(?) AND (relkind = 'v' OR row_security_active(oid))"""
              .formatted(mayHideRows('r', "current_user"));

  /** A view reads with its owner's rights, unless it is set to use those of the account. */
  private static final String HIDING_BEHIND_VIEW =
      """
      WITH RECURSIVE reached(relation, reader) AS (
        SELECT to_regclass(?)::oid, current_user
        UNION SELECT refobjid, CASE WHEN (SELECT option_value::boolean FROM pg_options_to_table(reloptions)
            WHERE option_name = 'security_invoker') THEN current_user ELSE pg_get_userbyid(relowner) END
          FROM reached JOIN pg_class AS v ON v.oid = relation AND relkind = 'v'
          JOIN pg_rewrite AS w ON ev_class = relation AND ev_type = '1'
          JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = w.oid
            AND refclassid = 'pg_class'::regclass)
      SELECT 1 FROM reached JOIN pg_class AS c ON c.oid = relation JOIN pg_roles ON rolname = reader
      WHERE relrowsecurity AND NOT (rolsuper OR rolbypassrls)
        AND (relforcerowsecurity OR NOT pg_has_role(reader, relowner, 'USAGE')) AND %s"""
          .formatted(mayHideRows('r', "reader"));

  /**
   * Only the server knows as whom a view or a function has read a table. So a table is beyond doubt
   * only if its policies show all rows to the account, and to the owner of each view that was read.
   */
  private static final String REFUSE_IF_ANY_MAY_HIDE =
      """
      WITH met AS (SELECT oid, relkind, relowner, relrowsecurity FROM pg_class
        WHERE oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())))
      SELECT set_config('row_security', 'off', true) WHERE EXISTS (
        SELECT FROM met AS c, (SELECT current_user AS reader
          UNION SELECT pg_get_userbyid(relowner) FROM met WHERE relkind = 'v') AS readers
        WHERE relrowsecurity AND %s)"""
          .formatted(mayHideRows('r', "reader"));

  private PostgresPolicies() {}

  /** A condition on the table {@code c}, for a command as {@code pg_policy} spells it. */
  public static String mayHideRows(char command, String role) {
    return MAY_HIDE_ROWS.formatted(command, role);
  }

  /** See {@link Dialect#refusePoliciesIfInDoubt}. */
  static boolean refuseIfInDoubt(Connection connection) throws SQLException {
    return !Sql.text(connection, REFUSE_IF_ANY_MAY_HIDE).isEmpty();
  }

  public static RejectedValue unlockable(String table) {
    return new RejectedValue(
        "A policy for UPDATE on %s keeps this account from locking the row, so it can be neither changed nor deleted."
            .formatted(table));
  }

  static Shape requireAllRowsShown(Connection connection, String table) throws SQLException {
    String kind = Sql.text(connection, KIND_OF_SUSPECT, table);
    if (kind.equals("v")) {
      if (!Sql.text(connection, HIDING_BEHIND_VIEW, table).isEmpty()) {
        throw new SQLException(
            "A policy may hide rows of a table behind the view %s, and they would pass for absent. Give BYPASSRLS to the role that reads that table, or let its policies for SELECT say USING (true)."
                .formatted(table));
      }
    } else if (kind.equals("hiding")) {
      throw new SQLException(
          "A policy may hide rows of %s from this account, and they would pass for absent. Give it BYPASSRLS, or let its policies for SELECT say USING (true)."
              .formatted(table));
    }
    return kind.isEmpty() ? Shape.PLAIN : kind.equals("v") ? Shape.VIEW : Shape.WITH_POLICIES;
  }
}
