package io.fencepost.targets.jdbc.postgres;

import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings with which a new session of the account would begin, by their names in small
 * letters. Nothing that was set in the present session counts.
 *
 * @param reset what RESET gives in the present session
 * @param declared what is set for the account or the database, and a transaction may set as well
 */
record PostgresDefaults(Map<String, String> reset, Map<String, String> declared) {
  /** Later rows overrule earlier ones. It does without pg_settings, which may be closed. */
  private static final String QUERY =
      """
      SELECT name, substr(entry, length(name) + 2), true, setrole, setdatabase
      FROM pg_db_role_setting, unnest(setconfig) AS entry, lower(split_part(entry, '=', 1)) AS name
      WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND name !~ '%s'
      UNION ALL SELECT name, CASE name WHEN 'datestyle' THEN current_setting(name)
        ELSE set_config(name, NULL, true) END, false, 0, 0
      FROM unnest(string_to_array(?, ',')) AS name ORDER BY 4, 5"""
          .formatted(PostgresSettings.LEFT_ALONE);

  /** Of the first kind, it reads only those that are named. */
  static PostgresDefaults read(Connection connection, Collection<String> names)
      throws SQLException {
    PostgresDefaults found = new PostgresDefaults(new TreeMap<>(), new TreeMap<>());
    Sql.query(
        connection,
        QUERY,
        List.of(String.join(",", names)),
        row -> {
          (row.getBoolean(3) ? found.declared : found.reset)
              .put(row.getString(1), row.getString(2));
          return true;
        });
    return found;
  }
}
