package io.fencepost.targets.jdbc.postgres;

import io.fencepost.protocol.Finding;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  private static final Pattern COUNTED =
      Pattern.compile("(?is)\\s*(?:first|any)?\\s*(\\d{1,9})\\s*(\\(.*)");

  private PostgresStandbys() {}

  static List<Finding> check(Connection connection) throws SQLException {
    String awaited = Sql.text(connection, AWAITED);
    List<String> behind =
        unawaited(awaited, namesOf(connection, CONNECTED), namesOf(connection, AWAY));
    return behind.isEmpty()
        ? List.of()
        : List.of(
            Findings.asynchronousStandby(
                String.join(", ", behind),
                "name each in synchronous_standby_names, with their number before the list, as in FIRST 2 (east, west), and set synchronous_commit = on"));
  }

  /**
   * A commit waits for only so many of those that the setting names. If more are there, no account
   * without rights can see which, and that may change.
   *
   * @param away the slots of those that are not connected. A commit goes on without them, unless it
   *     lacks standbys
   */
  static List<String> unawaited(String setting, List<String> connected, List<String> away) {
    Matcher counted = COUNTED.matcher(setting);
    boolean hasNumber = counted.matches();
    int wanted = hasNumber ? Integer.parseInt(counted.group(1)) : setting.isBlank() ? 0 : 1;
    String list = hasNumber ? counted.group(2) : setting;
    long named = connected.stream().filter(it -> isAmong(it, list)).count();
    return Stream.concat(
            connected.stream().filter(it -> named > wanted || !isAmong(it, list)),
            away.stream().filter(it -> named + away.size() > wanted))
        .toList();
  }

  private static boolean isAmong(String name, String awaited) {
    String listed = "(?i)(^|[\\s,(\"])(\\*|%s)($|[\\s,)\"])".formatted(Pattern.quote(name));
    return !awaited.isBlank() && Pattern.compile(listed).matcher(awaited).find();
  }

  private static List<String> namesOf(Connection connection, String sql) throws SQLException {
    return Sql.query(connection, sql, List.of(), row -> row.getString(1));
  }
}
