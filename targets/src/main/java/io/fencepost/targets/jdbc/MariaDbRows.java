package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fields are bound one by one, and the server converts them in its strict mode. */
final class MariaDbRows implements Rows {
  private static final int MAX_PARAMETERS = 65_535;

  private final Connection connection;
  private final Layout layout;
  private final KeyColumn key;
  private final List<String> types;

  /** Takes the mapped columns' types, as the driver names them. */
  MariaDbRows(Connection connection, Layout layout, KeyColumn key, List<String> types) {
    this.connection = connection;
    this.layout = layout;
    this.key = key;
    this.types = types;
  }

  @Override
  public List<String> find(List<String> keys) throws SQLException {
    return select(layout.key(), keys, key::keyIn);
  }

  @Override
  public List<Row> read(List<String> keys) throws SQLException {
    return select(layout.allColumns(), keys, this::rowOf);
  }

  @Override
  public List<String> keysAfter(@Nullable String after, int most) throws SQLException {
    return Sql.query(
        connection,
        layout.pageOfKeys(after == null ? "IS NOT NULL" : "> ?"),
        after == null
            ? List.of(most, most, most)
            : List.of(bound(after), most, bound(after), most, most),
        key::keyIn);
  }

  @Override
  public void insert(List<Row> rows) throws SQLException {
    for (List<Row> some : Lists.partition(rows, MAX_PARAMETERS / (types.size() + 1))) {
      for (List<Row> piece : Sql.pieces(some)) {
        List<@Nullable Object> parameters = new ArrayList<>();
        piece.forEach(row -> parameters.addAll(parametersOf(row)));
        Sql.update(connection, insertSql(piece.size()), parameters);
      }
    }
  }

  /** Not an upsert, which would want the unmapped columns and could hit another unique key. */
  @Override
  public void update(List<Row> rows) throws SQLException {
    Sql.updateEach(connection, updateSql(), Lists.transform(rows, this::parametersOf));
  }

  @Override
  public void delete(List<String> keys) throws SQLException {
    Sql.updateEach(connection, deleteSql(), Lists.transform(keys, each -> List.of(bound(each))));
  }

  @Override
  public void noteDeleted(List<String> keys) throws SQLException {
    String sql =
        "INSERT INTO %1$s VALUES (?) ON DUPLICATE KEY UPDATE %2$s = VALUES(%2$s)"
            .formatted(layout.deleted(), layout.key());
    Sql.updateEach(connection, sql, Lists.transform(keys, each -> List.of(bound(each))));
  }

  @Override
  public List<String> statements() {
    return List.of(selectSql(layout.allColumns(), 1), insertSql(1), updateSql(), deleteSql());
  }

  private <T> List<T> select(String columns, List<String> keys, Sql.RowReader<T> reader)
      throws SQLException {
    List<T> rows = new ArrayList<>();
    for (List<String> piece : Sql.pieces(keys)) {
      String sql = selectSql(columns, piece.size());
      rows.addAll(Sql.query(connection, sql, Lists.transform(piece, this::bound), reader));
    }
    return rows;
  }

  private String selectSql(String columns, int keys) {
    return "SELECT %s FROM %s WHERE %s IN (%s)"
        .formatted(columns, layout.table(), layout.key(), Sql.repeat("?", keys));
  }

  private String insertSql(int rows) {
    String row = "(" + Sql.repeat("?", types.size() + 1) + ")";
    return "INSERT INTO %s (%s, %s) VALUES %s"
        .formatted(
            layout.table(),
            String.join(", ", layout.columns()),
            layout.key(),
            Sql.repeat(row, rows));
  }

  private String updateSql() {
    return "UPDATE %s SET %s = ? WHERE %s = ?"
        .formatted(layout.table(), String.join(" = ?, ", layout.columns()), layout.key());
  }

  private String deleteSql() {
    return "DELETE FROM %s WHERE %s = ?".formatted(layout.table(), layout.key());
  }

  private Object bound(String text) {
    return key.kind() == KeyColumn.Kind.INTEGER ? Long.valueOf(text) : text;
  }

  /** The key comes last. */
  private List<@Nullable Object> parametersOf(Row row) {
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      JsonNode value = row.values().get(i);
      boolean asJson = types.get(i).equals("JSON") && !value.isNull();
      parameters.add(asJson ? value.toString() : MariaDb.bound(value));
    }
    parameters.add(bound(row.key()));
    return parameters;
  }

  private Row rowOf(ResultSet row) throws SQLException {
    List<JsonNode> values = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      values.add(valueOf(row, i + 2, types.get(i)));
    }
    return new Row(key.keyIn(row), values);
  }

  private static JsonNode valueOf(ResultSet row, int column, String type) throws SQLException {
    String text = row.getString(column);
    if (text == null) {
      return NullNode.getInstance();
    }
    return switch (type.replace(" UNSIGNED", "")) {
      case "JSON" -> Fields.parse(text);
      case "BOOLEAN", "BIT" -> {
        long number = row.getLong(column);
        yield number == 0 || number == 1
            ? BooleanNode.valueOf(number == 1)
            : LongNode.valueOf(number);
      }
      case "TINYINT",
          "SMALLINT",
          "MEDIUMINT",
          "INT",
          "INTEGER",
          "BIGINT",
          "DECIMAL",
          "FLOAT",
          "DOUBLE" ->
          DecimalNode.valueOf(new BigDecimal(text));
      case "DATETIME", "TIMESTAMP" -> TextNode.valueOf(text.replace(' ', 'T'));
      default -> TextNode.valueOf(text);
    };
  }
}
