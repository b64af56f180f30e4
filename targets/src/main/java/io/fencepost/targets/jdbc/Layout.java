package io.fencepost.targets.jdbc;

import static java.util.Objects.requireNonNull;

import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column mapping's names, all quoted.
 *
 * @param deleted Fencepost's own table of the keys whose rows it has deleted. Its column copies the
 *     key column, so that both tables can be paged in one order.
 * @param formerNames for each column, those that have had its field
 */
public record Layout(
    String table,
    String key,
    List<String> columns,
    String deleted,
    List<List<String>> formerNames) {
  public Layout(String table, String key, List<String> columns, String deleted) {
    this(table, key, columns, deleted, Collections.nCopies(columns.size(), List.of()));
  }

  /** Its key is the parent's, and the first of its columns is a child's own key. */
  public static Layout ofChildren(String table, String parentColumn, List<String> columns) {
    return new Layout(table, parentColumn, columns, /* deleted= */ "");
  }

  /** What a row's digest names as its table. */
  String identity(String keyPrefix) {
    return table + key + keyPrefix;
  }

  public boolean isOfChildren() {
    return deleted.isEmpty();
  }

  /** Queues a query that also keeps the table from being altered until the transaction ends. */
  public Sql.Reply<ResultSetMetaData> describe(Connection connection) {
    String sql = "SELECT %s FROM %s WHERE 1 = 0".formatted(allColumns(), table);
    List<ResultSetMetaData> found = new ArrayList<>();
    Sql.queue(
        connection,
        Step.of(sql).then((none, rowsMet) -> found.add(requireNonNull(none).getMetaData())));
    return () -> Sql.onceAnswered(connection, found).get().get(0);
  }

  /** The key and then the others. */
  public String allColumns() {
    return key + ", " + String.join(", ", columns);
  }

  /** As it is spelled now, which is the key column's old name if that has been renamed. */
  public String deletedKey(Connection connection, UnaryOperator<String> quote) throws SQLException {
    return Transactions.of(connection)
        .once(this, String.class, () -> lookUpDeletedKey(connection, quote));
  }

  private String lookUpDeletedKey(Connection connection, UnaryOperator<String> quote)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet none = statement.executeQuery("SELECT * FROM " + deleted + " WHERE 1 = 0")) {
      return quote.apply(none.getMetaData().getColumnName(1));
    }
  }

  /** Its parameters are those of the condition and a limit, twice, and the limit once more. */
  public String pageOfKeys(String deletedKey, String condition) {
    String some = "(SELECT %1$s FROM %2$s WHERE %1$s %3$s ORDER BY %1$s LIMIT ?)";
    return "%s UNION %s ORDER BY 1 LIMIT ?"
        .formatted(
            some.formatted(key, table, condition), some.formatted(deletedKey, deleted, condition));
  }

  /**
   * See {@link TableSql#countKeys}.
   *
   * @param isAfter the condition that pages use, with one parameter
   */
  public Step countKeys(
      String deletedKey, String isAfter, @Nullable Object after, @Nullable Object through) {
    String some =
        "SELECT %1$s FROM %2$s WHERE %1$s "
            + (after == null ? "IS NOT NULL" : "%3$s")
            + (through == null ? "" : " AND NOT (%1$s %3$s)");
    String sql =
        "SELECT count(*) FROM (%s UNION %s) AS stretch"
            .formatted(
                some.formatted(key, table, isAfter), some.formatted(deletedKey, deleted, isAfter));
    return Step.of(
        sql, Stream.of(after, through, after, through).filter(Objects::nonNull).toList());
  }
}
