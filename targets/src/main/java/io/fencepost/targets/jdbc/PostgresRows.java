package io.fencepost.targets.jdbc;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Streams;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows travel as one JSON array, which the server converts to the columns' types. */
final class PostgresRows implements Rows {
  private final Connection connection;
  private final Layout layout;
  private final KeyColumn key;
  private final String keyType;

  /** The key's, and then the other columns', as the server spells them. */
  private final List<String> types = new ArrayList<>();

  PostgresRows(Connection connection, Layout layout, KeyColumn key) throws SQLException {
    this.connection = connection;
    this.layout = layout;
    this.key = key;
    keyType = key.kind() == KeyColumn.Kind.INTEGER ? "bigint" : key.type();
    Map<String, String> byName = new HashMap<>();
    Sql.query(
        connection,
        """
        SELECT '"' || attname || '"', format_type(atttypid, atttypmod)
        FROM pg_attribute WHERE attrelid = ?::regclass""",
        List.of(layout.table()),
        row -> byName.put(row.getString(1), row.getString(2)));
    types.add(requireNonNull(byName.get(layout.key())));
    layout.columns().forEach(column -> types.add(requireNonNull(byName.get(column))));
  }

  @Override
  public List<String> find(List<String> keys) throws SQLException {
    return Sql.query(connection, findSql(), array(keys), key::keyIn);
  }

  @Override
  public List<Row> read(List<String> keys) throws SQLException {
    return Sql.query(connection, readSql(), array(keys), this::rowOf);
  }

  @Override
  public List<String> keysAfter(@Nullable String after, int most) throws SQLException {
    return Sql.query(
        connection,
        layout.pageOfKeys(after == null ? "IS NOT NULL" : "> ?::" + keyType),
        after == null ? List.of(most, most, most) : List.of(after, most, after, most, most),
        key::keyIn);
  }

  @Override
  public void insert(List<Row> rows) throws SQLException {
    write(insertSql(), rows);
  }

  @Override
  public void update(List<Row> rows) throws SQLException {
    write(updateSql(), rows);
  }

  @Override
  public void delete(List<String> keys) throws SQLException {
    Sql.update(connection, "DELETE" + fromKeys(), array(keys));
  }

  @Override
  public void noteDeleted(List<String> keys) throws SQLException {
    String sql = "INSERT INTO %s SELECT unnest(?::text[]::%s[]) ON CONFLICT DO NOTHING";
    Sql.update(connection, sql.formatted(layout.deleted(), keyType), array(keys));
  }

  @Override
  public List<String> statements() {
    return List.of(findSql(), readSql(), insertSql(), updateSql(), "DELETE" + fromKeys());
  }

  /** A trigger may skip a row for a good reason: it is right already, or went to a partition. */
  private void write(String sql, List<Row> rows) throws SQLException {
    if (Sql.update(connection, sql, List.of(json(rows))) >= rows.size()) {
      return;
    }
    Map<String, List<JsonNode>> found = new HashMap<>();
    read(rows.stream().map(Row::key).toList()).forEach(row -> found.put(row.key(), row.values()));
    for (Row row : rows) {
      List<JsonNode> held = found.get(row.key());
      if (held == null
          || !Streams.zip(row.values().stream(), held.stream(), Fields::same)
              .allMatch(same -> same)) {
        throw new Unfit(
            "A trigger, rule or policy on "
                + layout.table()
                + " dropped the row without an error.");
      }
    }
  }

  private String findSql() {
    return "SELECT " + layout.key() + fromKeys();
  }

  private String readSql() {
    String columns = eachColumn(i -> "to_json(" + nameOf(i) + (isPadded(i) ? "::text)" : ")"));
    return "SELECT " + layout.key() + ", " + columns + fromKeys();
  }

  private String insertSql() {
    return "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT w.c0, %s FROM %s"
        .formatted(layout.table(), layout.allColumns(), eachColumn(this::given), givenRows());
  }

  private String updateSql() {
    String changes = eachColumn(i -> nameOf(i) + " = " + given(i));
    return "UPDATE %s AS t SET %s FROM %s WHERE t.%s = w.c0"
        .formatted(layout.table(), changes, givenRows(), layout.key());
  }

  private String fromKeys() {
    return " FROM %s WHERE %s = ANY(?::text[]::%s[])"
        .formatted(layout.table(), layout.key(), keyType);
  }

  private String givenRows() {
    String columns = eachColumn(i -> "c" + i + " " + (isJson(i) ? "text" : types.get(i)));
    return "json_to_recordset(?::json) AS w(c0 " + types.get(0) + ", " + columns + ")";
  }

  private String given(int column) {
    return "w.c" + column + (isJson(column) ? "::json" : "");
  }

  private String eachColumn(IntFunction<String> sql) {
    return IntStream.range(1, types.size()).mapToObj(sql).collect(joining(", "));
  }

  private String nameOf(int column) {
    return layout.columns().get(column - 1);
  }

  /** Such a value travels as a string. Nested, an escaped NUL in it would be refused. */
  private boolean isJson(int column) {
    return types.get(column).equals("json");
  }

  private boolean isPadded(int column) {
    return types.get(column).matches("character\\(\\d+\\)");
  }

  private String json(List<Row> rows) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    for (Row row : rows) {
      ObjectNode object = array.addObject().put("c0", row.key());
      for (int i = 1; i < types.size(); i++) {
        JsonNode value = row.values().get(i - 1);
        boolean asString = isJson(i) && !value.isNull();
        object.set("c" + i, asString ? TextNode.valueOf(value.toString()) : value);
      }
    }
    return array.toString();
  }

  private Row rowOf(ResultSet row) throws SQLException {
    List<JsonNode> values = new ArrayList<>();
    for (int i = 1; i < types.size(); i++) {
      values.add(Fields.parse(Objects.toString(row.getString(i + 1), "null")));
    }
    return new Row(key.keyIn(row), values);
  }

  private static List<String[]> array(List<String> keys) {
    return Collections.singletonList(keys.toArray(String[]::new));
  }
}
