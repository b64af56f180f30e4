package io.fencepost.targets.jdbc.postgres;

import io.fencepost.protocol.Finding;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the standbys that a commit does not wait for, by what any account may see. */
final class PostgresStandbys {
  /** A logical subscriber is connected to a database, and a standby to none. */
  private static final String CONNECTED =
      """
      SELECT application_name FROM pg_stat_replication
      JOIN (SELECT pid FROM pg_stat_activity WHERE datid IS NULL) AS physical USING (pid)
      WHERE application_name NOT IN ('pg_basebackup', 'pg_receivewal') ORDER BY 1""";

  private static final String AWAY =
      """
      SELECT slot_name FROM pg_replication_slots
      WHERE slot_type = 'physical' AND NOT active ORDER BY 1""";

  private static final String AWAITED =
      """
      SELECT current_setting('synchronous_standby_names')
      WHERE current_setting('synchronous_commit') <> 'local'""";

  private PostgresStandbys() {}

  static List<Finding> check(Connection connection) throws SQLException {
    String awaited = Sql.text(connection, AWAITED);
    List<String> behind =
        namesOf(connection, CONNECTED).stream().filter(it -> !isAmong(it, awaited)).toList();
    if (behind.isEmpty() && awaited.isBlank()) {
      behind = namesOf(connection, AWAY);
    }
    return behind.isEmpty()
        ? List.of()
        : List.of(
            Findings.asynchronousStandby(
                String.join(", ", behind),
                "name it in synchronous_standby_names, and set synchronous_commit = on"));
  }

  private static boolean isAmong(String name, String awaited) {
    String listed = "(?i)(^|[\\s,(\"])(\\*|%s)($|[\\s,)\"])".formatted(Pattern.quote(name));
    return !awaited.isBlank() && Pattern.compile(listed).matcher(awaited).find();
  }

  private static List<String> namesOf(Connection connection, String sql) throws SQLException {
    return Sql.query(connection, sql, List.of(), row -> row.getString(1));
  }
}
