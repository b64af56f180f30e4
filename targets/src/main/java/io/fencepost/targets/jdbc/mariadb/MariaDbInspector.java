package io.fencepost.targets.jdbc.mariadb;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.Inspector;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

final class MariaDbInspector implements Inspector {
  private static final long LEAST_PACKET_BYTES = 4 << 20;
  private static final int CANNOT_BE_LOGGED = 1665;
  private static final int DATABASE_DENIED = 1044;
  private static final String TRIAL_TABLE = "fencepost_trial";
  private static final String LOGS_STATEMENTS =
      "@@log_bin AND @@sql_log_bin AND @@binlog_format = 'STATEMENT'";
  private static final Pattern ENGINE = Pattern.compile("(?m)^\\) ENGINE=(\\w+)");

  private static final Pattern ROW_END =
      Pattern.compile("(?m)^ +(`[^`]+`) [^'\\n]* GENERATED ALWAYS AS ROW END\\b");

  private static final Pattern ROW_COUNT =
      Pattern.compile("(?i)\\bROW_COUNT\\s*\\(|=\\s*ROW_COUNT\\b|SQL%ROWCOUNT");
  private static final String COUNT_UNSAID =
      "A statement, routine or trigger uses ROW_COUNT(), which differs from client to client. Add useAffectedRows=true to the URL if it expects the rows that changed, as in the mariadb command, or useAffectedRows=false for those that were found, as in most JDBC programs.";

  private static final Pattern CALL =
      Pattern.compile(
          "(?is)\\s*CALL\\s++(?:(?<schema>[^\\s.(]+)\\.)?(?<name>[^\\s(]+)\\s*(?:\\((?<arguments>.*)\\))?\\s*");

  /** A user sees the procedures that it may call. */
  private static final String PARAMETERS =
      """
      SELECT (SELECT COUNT(*) FROM information_schema.parameters p
              WHERE p.specific_schema = r.routine_schema AND p.specific_name = r.specific_name
                AND p.routine_type = 'PROCEDURE')
      FROM information_schema.routines r WHERE routine_type = 'PROCEDURE'
        AND routine_schema = IF(? = '', DATABASE(), ?) AND routine_name = ?""";

  /**
   * Semi-synchronous replication waits for whichever replica answers first, and goes OFF by itself
   * once that has taken too long.
   */
  private static final String UNAWAITED_REPLICAS =
      """
      SELECT CAST(SUM(IF(variable_name = 'SLAVES_CONNECTED', variable_value, 0))
        - (SUM(IF(variable_name = 'RPL_SEMI_SYNC_MASTER_CLIENTS', variable_value, 0)) = 1)
        * SUM(variable_name = 'RPL_SEMI_SYNC_MASTER_STATUS' AND variable_value = 'ON') AS SIGNED)
      FROM information_schema.global_status""";

  private final MariaDbEngines engines;

  MariaDbInspector(MariaDbEngines engines) {
    this.engines = engines;
  }

  /** Preparing tests the rights. The driver's own way to prepare hides some failures. */
  @Override
  public void vet(Connection connection, String sql) throws SQLException {
    Sql.update(connection, "SET @fencepost_sql = ?", List.of(sql));
    try {
      Sql.run(connection, "PREPARE fencepost_check FROM @fencepost_sql");
      Sql.run(connection, "DEALLOCATE PREPARE fencepost_check");
    } finally {
      Sql.run(connection, "SET @fencepost_sql = NULL");
    }
  }

  @Override
  public CompletableFuture<Optional<ServerEpoch>> epoch(DatabaseCalls calls) {
    return calls.submit(MariaDbEpoch::of);
  }

  /** Preparing a CALL does not look for the procedure. */
  @Override
  public void vetOwn(Connection connection, String sql, String outline) throws SQLException {
    vet(connection, sql);
    Matcher call = CALL.matcher(outline);
    if (!call.matches()) {
      return;
    }
    String schema = nameIn(sql, call, "schema");
    String name = nameIn(sql, call, "name");
    String parameters = Sql.text(connection, PARAMETERS, schema, schema, name);
    if (parameters.isEmpty()) {
      throw new SQLException("There is no procedure " + name + " that this user may call.");
    }
    int given = countArguments(Objects.toString(call.group("arguments"), ""));
    if (given != Integer.parseInt(parameters)) {
      throw new SQLException(
          "The procedure %s takes %s arguments, but is given %d."
              .formatted(name, parameters, given));
    }
  }

  @Override
  public List<Finding> checkSettings(Connection connection) throws SQLException {
    List<Finding> findings = new ArrayList<>();
    for (MariaDbSyncs.Flaw flaw : MariaDbSyncs.FLAWS) {
      if (holds(connection, flaw.condition())) {
        findings.add(Findings.problem("durability", flaw.words()));
      }
    }
    if (findings.isEmpty()) {
      findings.add(Findings.good("durability", "Each commit is synced before it is answered."));
    }
    if (holds(connection, LOGS_STATEMENTS)) {
      findings.add(
          Findings.warning(
              "connection",
              "Unless the binary log leaves this database out, InnoDB refuses every write. Set binlog_format to MIXED or ROW."));
    }
    if (MariaDb.isReadOnly(connection)) {
      findings.add(Findings.problem("rights", "The server is read-only. Name the primary."));
    }
    if (holds(connection, "@@max_allowed_packet < " + LEAST_PACKET_BYTES)) {
      findings.add(
          Findings.problem(
              "connection", "Large batches would fail. Set max_allowed_packet to 4M or more."));
    }
    long unawaited = Long.parseLong(Sql.text(connection, UNAWAITED_REPLICAS));
    if (unawaited > 0) {
      findings.add(
          Findings.asynchronousStandby(
              unawaited + " of the connected replicas",
              "turn semi-synchronous replication on at both ends, with an rpl_semi_sync_master_timeout that outlasts any outage. It waits for only one replica, so of several promote the one that is furthest ahead"));
    }
    return findings;
  }

  @Override
  public List<Finding> checkStorage(Connection connection, String table) throws SQLException {
    Matcher engine = ENGINE.matcher(definitionOf(connection, table));
    if (!engine.find() || engine.group(1).equals("InnoDB")) {
      return holds(connection, LOGS_STATEMENTS) ? checkLogged(connection, table, table) : List.of();
    }
    return List.of(
        Findings.problem(
            "durability",
            "%1$s uses %2$s, so its data may not commit with the fence. Run ALTER TABLE %1$s ENGINE = InnoDB."
                .formatted(table, engine.group(1))));
  }

  /** A temporary table stands in for it, which commits nothing. */
  @Override
  public List<Finding> checkNewStorage(Connection connection) throws SQLException {
    if (!holds(connection, LOGS_STATEMENTS)) {
      return List.of();
    }
    try {
      Sql.run(
          connection,
          "CREATE TEMPORARY TABLE " + TRIAL_TABLE + " (n int PRIMARY KEY) ENGINE = InnoDB");
    } catch (SQLException refused) {
      if (refused.getErrorCode() != DATABASE_DENIED) {
        throw refused;
      }
      return List.of(
          Findings.problem(
              "connection",
              "No write could be tried. Set binlog_format to MIXED or ROW or, if the binary log leaves this database out, grant CREATE TEMPORARY TABLES."));
    }
    try {
      return checkLogged(connection, TRIAL_TABLE, "a new table");
    } finally {
      Sql.run(connection, "DROP TEMPORARY TABLE " + TRIAL_TABLE);
    }
  }

  @Override
  public List<Finding> checkWritten(Connection connection, List<String> statements)
      throws SQLException {
    for (String sql : statements) {
      Optional<String> refusal = engines.refusal(connection, sql);
      if (refusal.isPresent()) {
        return List.of(Findings.problem("durability", refusal.get()));
      }
    }
    List<String> others = engines.withoutTransactions(connection);
    return others.isEmpty()
        ? List.of()
        : List.of(
            Findings.warning(
                "durability",
                "Some tables have no transactions: %s. No update is delivered while a procedure, trigger, join or view might write one."
                    .formatted(String.join(", ", others))));
  }

  /** Each client chooses what ROW_COUNT() counts, so there is no default to follow. */
  @Override
  public List<Finding> checkMeaning(Connection connection, List<String> statements)
      throws SQLException {
    if (engines.dialect().url().matches("(?is).*[?&]useAffectedRows=.*")) {
      return List.of();
    }
    return MariaDbCatalogue.reachedFrom(
            MariaDbCatalogue.statements(connection, statements),
            MariaDbCatalogue.programs(connection),
            MariaDbCatalogue.Entry::mayName)
        .stream()
        .filter(it -> ROW_COUNT.matcher(it.text()).find())
        .limit(1)
        .map(it -> Findings.problem("connection", COUNT_UNSAID))
        .toList();
  }

  @Override
  public String placeOf(Connection connection, String table) throws SQLException {
    String sql = "SELECT " + MariaDbSession.THIS_SERVER;
    String name = table.replace("`", "");
    String schema = name.contains(".") ? "" : Sql.text(connection, "SELECT DATABASE()") + ".";
    return Sql.text(connection, sql) + "/" + (schema + name).toLowerCase(Locale.ROOT);
  }

  @Override
  public List<Index> indexes(Connection connection, String table) throws SQLException {
    // Every unique key of a table that keeps its history ends so. Its present rows all agree there.
    Matcher end = ROW_END.matcher(definitionOf(connection, table));
    String implied = end.find() ? end.group(1) : "";
    Map<String, Index> byName = new HashMap<>();
    Sql.query(
        connection,
        "SHOW INDEX FROM " + table,
        List.of(),
        row -> {
          Index fresh = new Index(new ArrayList<>(), !row.getBoolean("Non_unique"));
          Index index = byName.computeIfAbsent(row.getString("Key_name"), name -> fresh);
          String column = quoted(row, "Column_name");
          return (index.columns().isEmpty() || !column.equals(implied))
              && index.columns().add(column);
        });
    return List.copyOf(byName.values());
  }

  @Override
  public KeyCatalogue keys() {
    return new MariaDbKeys();
  }

  @Override
  public List<String> requiredColumns(Connection connection, String table) throws SQLException {
    String sql =
        "SHOW COLUMNS FROM " + table + " WHERE `Null` = 'NO' AND `Default` IS NULL AND Extra = ''";
    return Sql.query(connection, sql, List.of(), row -> quoted(row, "Field"));
  }

  private static String definitionOf(Connection connection, String table) throws SQLException {
    return Sql.query(connection, "SHOW CREATE TABLE " + table, List.of(), row -> row.getString(2))
        .get(0);
  }

  /** The log's filters cannot be read without a right, so a write of no rows finds out. */
  private static List<Finding> checkLogged(Connection connection, String table, String name) {
    try {
      Sql.run(connection, "INSERT INTO %1$s SELECT * FROM %1$s WHERE FALSE".formatted(table));
    } catch (SQLException refused) {
      if (refused.getErrorCode() == CANNOT_BE_LOGGED) {
        return List.of(
            Findings.problem(
                "connection",
                "InnoDB refuses writes to " + name + ". Set binlog_format to MIXED or ROW."));
      }
    }
    return List.of();
  }

  static String nameIn(String sql, Matcher call, String group) {
    return call.start(group) < 0
        ? ""
        : sql.substring(call.start(group), call.end(group)).replaceAll("[`\"]", "");
  }

  private static int countArguments(String outline) {
    int count = outline.isBlank() ? 0 : 1;
    for (int at = 0, depth = 0; at < outline.length(); at++) {
      switch (outline.charAt(at)) {
        case '(' -> depth++;
        case ')' -> depth--;
        case ',' -> count += depth == 0 ? 1 : 0;
        default -> {}
      }
    }
    return count;
  }

  private static String quoted(ResultSet row, String label) throws SQLException {
    return '`' + row.getString(label) + '`';
  }

  private static boolean holds(Connection connection, String condition) throws SQLException {
    return Sql.text(connection, "SELECT " + condition).equals("1");
  }
}
