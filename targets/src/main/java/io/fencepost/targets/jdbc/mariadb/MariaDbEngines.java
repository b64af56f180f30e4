package io.fencepost.targets.jdbc.mariadb;

import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the tables that a rollback leaves as they are. A batch is rolled back and run again as a
 * matter of course, so a statement that writes such a table takes effect many times.
 */
record MariaDbEngines(Dialect dialect) {
  /** In an outline, where a quoted name is a row of apostrophes. */
  private static final Pattern WRITTEN =
      Pattern.compile(
          "(?i)\\b(?:INSERT|REPLACE|(?<!KEY\\s)UPDATE|DELETE)\\b"
              + "(?:\\s*+(?:LOW_PRIORITY|HIGH_PRIORITY|DELAYED|QUICK|IGNORE|INTO|FROM)\\b)*+\\s*+"
              + "(?:(?<schema>'++|[\\w$]++)\\s*\\.\\s*)?(?<name>'++|[\\w$]++)",
          Pattern.UNICODE_CHARACTER_CLASS);

  /** A user sees the tables on which it has any right. */
  private static final String WITHOUT_TRANSACTIONS =
      """
      SELECT table_name FROM information_schema.tables
      WHERE table_schema = IF(? = '', DATABASE(), ?) AND table_type <> 'SEQUENCE'
        AND engine IN (SELECT engine FROM information_schema.engines WHERE transactions = 'NO')""";

  /** Why the statement must not run, if it names such a table to be written. */
  Optional<String> refusal(Connection connection, String sql) throws SQLException {
    for (Matcher table = WRITTEN.matcher(NamedStatement.outline(dialect, sql)); table.find(); ) {
      String schema = MariaDbInspector.nameIn(sql, table, "schema");
      String name = MariaDbInspector.nameIn(sql, table, "name");
      String query = WITHOUT_TRANSACTIONS + " AND table_name = ?";
      if (!Sql.text(connection, query, schema, schema, name).isEmpty()) {
        return Optional.of(
            "%1$s has no transactions, so updates would take effect more than once. Run ALTER TABLE %1$s ENGINE = InnoDB."
                .formatted(name));
      }
    }
    return Optional.empty();
  }

  /** A few of those in the connection's own schema. */
  List<String> withoutTransactions(Connection connection) throws SQLException {
    String query = WITHOUT_TRANSACTIONS + " ORDER BY 1 LIMIT 10";
    return Sql.query(connection, query, List.of("", ""), row -> row.getString(1));
  }
}
