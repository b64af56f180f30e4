package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Finding;
import io.fencepost.targets.Findings;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

final class MariaDbInspector implements Inspector {
  private static final long LEAST_PACKET_BYTES = 4 << 20;
  private static final Pattern ENGINE = Pattern.compile("(?m)^\\) ENGINE=(\\w+)");

  /** Preparing tests the rights. The driver's own way to prepare hides some failures. */
  @Override
  public void vet(Connection connection, String sql) throws SQLException {
    Sql.update(connection, "SET @fencepost_sql = ?", List.of(sql));
    Sql.run(connection, "PREPARE fencepost_check FROM @fencepost_sql");
    Sql.run(connection, "DEALLOCATE PREPARE fencepost_check");
  }

  @Override
  public List<Finding> checkSettings(Connection connection) throws SQLException {
    List<Finding> findings = new ArrayList<>();
    findings.add(
        holds(connection, "@@innodb_flush_log_at_trx_commit IN (1, 3)")
            ? Findings.good("durability", "Each commit is synced before it is answered.")
            : Findings.problem(
                "durability",
                "A crash would lose updates. Set innodb_flush_log_at_trx_commit = 1."));
    if (holds(connection, "@@log_bin AND @@sync_binlog <> 1")) {
      findings.add(
          Findings.problem(
              "durability",
              "Recovery undoes commits that the binary log lost. Set sync_binlog = 1."));
    }
    if (MariaDb.isReadOnly(connection)) {
      findings.add(Findings.problem("rights", "The server is read-only. Name the primary."));
    }
    if (holds(connection, "@@max_allowed_packet < " + LEAST_PACKET_BYTES)) {
      findings.add(
          Findings.problem(
              "connection", "Large batches would fail. Set max_allowed_packet to 4M or more."));
    }
    return findings;
  }

  @Override
  public List<Finding> checkStorage(Connection connection, String table) throws SQLException {
    String sql = "SHOW CREATE TABLE " + table;
    Matcher engine =
        ENGINE.matcher(Sql.query(connection, sql, List.of(), row -> row.getString(2)).get(0));
    if (!engine.find() || engine.group(1).equals("InnoDB")) {
      return List.of();
    }
    return List.of(
        Findings.problem(
            "durability",
            "%1$s uses %2$s, so its data may not commit with the fence. Run ALTER TABLE %1$s ENGINE = InnoDB."
                .formatted(table, engine.group(1))));
  }

  @Override
  public boolean isUnique(Connection connection, String table, String column) throws SQLException {
    Map<String, String> columnsByIndex = new HashMap<>();
    Sql.query(
        connection,
        "SHOW INDEX FROM " + table + " WHERE Non_unique = 0",
        List.of(),
        row ->
            columnsByIndex.merge(
                row.getString("Key_name"), quoted(row, "Column_name"), String::concat));
    return columnsByIndex.values().stream().anyMatch(column::equalsIgnoreCase);
  }

  @Override
  public List<String> requiredColumns(Connection connection, String table) throws SQLException {
    String sql =
        "SHOW COLUMNS FROM " + table + " WHERE `Null` = 'NO' AND `Default` IS NULL AND Extra = ''";
    return Sql.query(connection, sql, List.of(), row -> quoted(row, "Field"));
  }

  private static String quoted(ResultSet row, String label) throws SQLException {
    return '`' + row.getString(label) + '`';
  }

  private static boolean holds(Connection connection, String condition) throws SQLException {
    return Sql.text(connection, "SELECT " + condition).equals("1");
  }
}
