package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.Handover.Settings.FOR_TRIGGERS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.targets.jdbc.KeyColumn;
import io.fencepost.targets.jdbc.Layout;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.postgres.PostgresPipelines.Untyped;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows travel as one JSON array, which the server converts to the columns' types. The update of a
 * single row has a parameter for each column.
 */
final class PostgresRows implements TableSql {
  private final Connection connection;
  private final Layout layout;
  private final PostgresPolicies.Shape shape;
  private final KeyColumn key;
  private final String declaredKeyType;
  private final String keyType;
  private final PostgresRead reading;

  /** Each form is put together only once, since updates that go singly need one each. */
  private final Map<List<Object>, String> updates = new HashMap<>();

  private final String readingOne;
  private final List<PostgresColumn> columns = new ArrayList<>();
  private String lockClause = " ORDER BY 1 FOR NO KEY UPDATE";

  PostgresRows(
      Connection connection, Layout layout, String prefix, Sql.Reply<ResultSetMetaData> result)
      throws SQLException {
    this.connection = connection;
    this.layout = layout;
    Sql.Reply<PostgresTypes> asked = PostgresTypes.of(connection, layout.table());
    shape = PostgresPolicies.requireAllRowsShown(connection, layout.table());
    PostgresTypes types = asked.get();
    PostgresColumn keyColumn = types.column(layout.key(), true);
    key = new KeyColumn(prefix, kindOf(keyColumn), result.get().getPrecision(1));
    declaredKeyType = keyColumn.declared();
    keyType = key.kind() == KeyColumn.Kind.INTEGER ? "bigint" : keyColumn.type().bare();
    for (String name : layout.columns()) {
      columns.add(types.column(name, /* isKey= */ layout.isOfChildren() && columns.isEmpty()));
    }
    List<PostgresRead.Value> values =
        columns.stream()
            .map(it -> new PostgresRead.Value(it.name(), it.selected(), it.mayBeLarge()))
            .toList();
    reading = new PostgresRead(layout.key(), values, fromKeys());
    readingOne =
        "%s FROM %s WHERE %s %s (?::text[]::%s[])[1]"
            .formatted(reading.select(), layout.table(), layout.key(), ofKeys("="), keyType);
  }

  @Override
  public KeyColumn key() {
    return key;
  }

  @Override
  public Connection connection() {
    return connection;
  }

  @Override
  public List<? extends Column> columns() {
    return columns;
  }

  @Override
  public List<String> find(List<String> keys) throws SQLException {
    return Sql.query(connection, findSql(), array(keys), this::keyIn);
  }

  @Override
  public List<String> findDeleted(List<String> keys) throws SQLException {
    String column = deletedKey();
    String from =
        sortsLikeDeleted()
            ? fromKeys(layout.deleted(), column)
            : " FROM %s WHERE %s::text = ANY(?::text[])".formatted(layout.deleted(), column);
    return Sql.query(connection, "SELECT " + column + from, array(keys), this::keyIn);
  }

  @Override
  public boolean sortsLikeDeleted() throws SQLException {
    String sql =
        """
        SELECT DISTINCT attcollation, CASE WHEN typcategory = 'N' THEN 'int8out'::regproc
          WHEN typoutput = 'varcharout'::regproc THEN 'textout'::regproc ELSE typoutput END::oid
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        WHERE attrelid = to_regclass(?) AND '"' || attname || '"' = ?
          OR attrelid = to_regclass(?) AND attnum = 1""";
    List<String> names = List.of(layout.table(), layout.key(), layout.deleted());
    return Transactions.of(connection)
        .once(sql, Boolean.class, () -> Sql.query(connection, sql, names, row -> true).size() <= 1);
  }

  @Override
  public <T> List<T> read(List<String> keys, ReadBudget ration, Function<Row, T> kept)
      throws SQLException {
    return read(keys, "", keys.size(), ration, kept);
  }

  /**
   * @param ending that of the query
   * @param rows about how many it gives
   */
  <T> List<T> read(
      List<String> keys, String ending, int rows, ReadBudget ration, Function<Row, T> kept)
      throws SQLException {
    Sql.RowReader<T> reader = ration.guarding(row -> kept.apply(rowOf(row, ration)));
    return reading.run(connection, fromKeys() + ending, array(keys), rows, reader);
  }

  @Override
  public void lockAgainstNewChildren() {
    lockClause = " ORDER BY 1 FOR UPDATE";
  }

  @Override
  public void visit(List<String> keys, boolean locking, RowVisitor visitor) throws SQLException {
    if (!locking || !canLock()) {
      visit(keys, "", visitor);
      return;
    }
    List<String> missed = visit(keys, lockClause, visitor);
    if (shape == PostgresPolicies.Shape.PLAIN || missed.isEmpty()) {
      return;
    }
    // A lock passes over what a policy for UPDATE hides. A row may also have been inserted since.
    List<String> shown = find(missed).stream().filter(Set.copyOf(missed)::contains).toList();
    if (!shown.isEmpty() && !visit(shown, lockClause, visitor).isEmpty()) {
      throw PostgresPolicies.unlockable(layout.table());
    }
  }

  /** Returns the keys for which it has met no row. */
  private List<String> visit(List<String> keys, String lock, RowVisitor visitor)
      throws SQLException {
    Set<String> missed = new HashSet<>(keys);
    reading.run(
        connection,
        fromKeys() + lock,
        array(keys),
        keys.size(),
        result -> {
          Row row = rowOf(result, ReadBudget.inPassing());
          visitor.visit(row);
          return missed.remove(row.key());
        });
    return List.copyOf(missed);
  }

  /** A long chain's rounds have one key each. For a list, the server would plan each anew. */
  @Override
  public void readBack(List<String> keys, RowVisitor visitor) throws SQLException {
    String sql = keys.size() == 1 ? readingOne : reading.select() + fromKeys();
    Sql.queue(
        connection,
        Step.of(sql, array(keys))
            .eachRow(row -> visitor.visit(rowOf(row, ReadBudget.inPassing()))));
  }

  /** The server refuses to lock the rows of many a view that only triggers or rules can write. */
  boolean canLock() throws SQLException {
    String sql = "SELECT pg_relation_is_updatable(?::regclass, false) & 4";
    return shape != PostgresPolicies.Shape.VIEW
        || Sql.text(connection, sql, layout.table()).equals("4") && takesLockingQuery();
  }

  private boolean takesLockingQuery() throws SQLException {
    Savepoint before = connection.setSavepoint();
    try {
      Sql.run(connection, "SELECT 1 FROM %s%s LIMIT 0".formatted(layout.table(), lockClause));
      connection.releaseSavepoint(before);
      return true;
    } catch (SQLException refusal) {
      if (!"0A000".equals(refusal.getSQLState())) {
        throw refusal;
      }
      connection.rollback(before);
      connection.releaseSavepoint(before);
      return false;
    }
  }

  @Override
  public List<String> keysAfter(@Nullable String after, int most) throws SQLException {
    return Sql.query(
        connection,
        layout.pageOfKeys(deletedKey(), after == null ? "IS NOT NULL" : isAfter()),
        after == null ? List.of(most, most, most) : List.of(after, most, after, most, most),
        this::keyIn);
  }

  @Override
  public Step countKeys(@Nullable String after, @Nullable String through) throws SQLException {
    return layout.countKeys(deletedKey(), isAfter(), after, through);
  }

  private String isAfter() {
    return ofKeys(">") + " ?::" + keyType;
  }

  /**
   * A type's name has a schema only if that is off the search path. Its operators are then off it
   * too, and the server would use those of text, which follow neither its order nor its index.
   */
  String ofKeys(String operator) {
    String schema = keyType.substring(0, keyType.lastIndexOf('.') + 1);
    return schema.isEmpty() ? operator : "OPERATOR(" + schema + operator + ")";
  }

  @Override
  public void insert(List<Row> rows) throws SQLException {
    Sql.queue(
        connection,
        Step.of(insertSql(rows.size()), List.of(json(rows, Set.of()))).under(FOR_TRIGGERS));
  }

  @Override
  public void update(List<Row> rows, Set<Integer> unchanged, MetCheck check) throws SQLException {
    List<Untyped> texts = rows.size() == 1 ? textsOf(rows.get(0), unchanged) : List.of();
    String sql =
        updates.computeIfAbsent(
            List.of(rows.size() == 1, texts.isEmpty(), unchanged),
            form -> texts.isEmpty() ? updateSql(rows.size(), unchanged) : updateByTexts(unchanged));
    Step update = Step.of(sql, texts.isEmpty() ? List.of(json(rows, unchanged)) : texts);
    Sql.queue(connection, update.under(FOR_TRIGGERS).counting(met -> check.check(met, rows.size())));
  }

  /** Its values and then its key. Empty if only JSON can carry one of them to the server. */
  private List<Untyped> textsOf(Row row, Set<Integer> unchanged) throws RejectedValue {
    List<Untyped> texts = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      if (!unchanged.contains(i)) {
        String text = columns.get(i).textOf(row.values().get(i));
        if (columns.get(i).isNested() || text != null && text.indexOf('\0') >= 0) {
          return List.of();
        }
        texts.add(new Untyped(text));
      }
    }
    texts.add(new Untyped(row.key()));
    return texts;
  }

  @Override
  public void delete(List<String> keys, MetCheck check) throws SQLException {
    Step delete = Step.of("DELETE" + fromKeys(), array(keys)).under(FOR_TRIGGERS);
    Sql.queue(connection, delete.counting(met -> check.check(met, keys.size())));
  }

  @Override
  public void noteDeleted(List<String> keys) throws SQLException {
    String sql = "INSERT INTO %s SELECT unnest(?::text[]::%s[]) ON CONFLICT DO NOTHING";
    Sql.queue(connection, Step.of(sql.formatted(layout.deleted(), keyType), array(keys)));
  }

  @Override
  public List<String> statements() {
    return List.of(
        findSql(),
        reading.select() + fromKeys(),
        insertSql(1),
        updateSql(1, Set.of()),
        "DELETE" + fromKeys());
  }

  private static KeyColumn.Kind kindOf(PostgresColumn key) throws SQLException {
    return switch (key.type().base()) {
      case "int2", "int4", "int8" -> KeyColumn.Kind.INTEGER;
      case "uuid" -> KeyColumn.Kind.UUID;
      case "text", "varchar", "citext" -> KeyColumn.Kind.TEXT;
      case "bpchar" -> KeyColumn.Kind.PADDED;
      default -> throw KeyColumn.refusal(key.name(), key.declared());
    };
  }

  private String findSql() {
    return "SELECT " + layout.key() + fromKeys();
  }

  private String insertSql(int rows) {
    return "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT w.k, %s FROM %s"
        .formatted(layout.table(), layout.allColumns(), eachColumn(this::given), givenRows(rows));
  }

  private String updateSql(int rows, Set<Integer> unchanged) {
    return "UPDATE %s AS t SET %s FROM %s WHERE t.%s %s w.k"
        .formatted(
            layout.table(), changes(unchanged, this::given), givenRows(rows), layout.key(), ofKeys("="));
  }

  /** It spares the server a function and a join, which it would set up anew for each row. */
  private String updateByTexts(Set<Integer> unchanged) {
    String changes = changes(unchanged, i -> columns.get(i).parameter());
    return "UPDATE %s AS t SET %s WHERE t.%s %s ?::%s"
        .formatted(layout.table(), changes, layout.key(), ofKeys("="), keyType);
  }

  private String changes(Set<Integer> unchanged, IntFunction<String> value) {
    return eachColumn(
        i -> nameOf(i) + " = " + (unchanged.contains(i) ? "t." + nameOf(i) : value.apply(i)));
  }

  private String fromKeys() {
    return fromKeys(layout.table(), layout.key());
  }

  private String fromKeys(String table, String column) {
    return " FROM %s WHERE %s %s ANY(?::text[]::%s[])"
        .formatted(table, column, ofKeys("="), keyType);
  }

  private String deletedKey() throws SQLException {
    return layout.deletedKey(connection, name -> '"' + name.replace("\"", "\"\"") + '"');
  }

  /** The planner takes any set for a hundred rows, and might scan a small table for each round. */
  String givenRows(int rows) {
    return "%s(?::json) AS w(k %s, %s)"
        .formatted(
            rows == 1 ? "json_to_record" : "json_to_recordset",
            declaredKeyType,
            eachColumn(i -> "c" + i + " " + columns.get(i).sentAs()));
  }

  String given(int column) {
    return "w.c" + column + columns.get(column).cast();
  }

  private String eachColumn(IntFunction<String> sql) {
    return IntStream.range(0, columns.size()).mapToObj(sql).collect(joining(", "));
  }

  private String nameOf(int column) {
    return columns.get(column).name();
  }

  /** Built as text, since a field may be as deep as a tree can be written. */
  String json(List<Row> rows, Set<Integer> unchanged) throws RejectedValue {
    StringBuilder json = new StringBuilder();
    for (Row row : rows) {
      json.append(json.isEmpty() ? "{\"k\":" : ",{\"k\":").append(PostgresColumn.quoted(row.key()));
      for (int i = 0; i < columns.size(); i++) {
        if (!unchanged.contains(i)) {
          json.append(",\"c").append(i).append("\":");
          json.append(columns.get(i).jsonOf(row.values().get(i)));
        }
      }
      json.append('}');
    }
    return rows.size() == 1 ? json.toString() : "[" + json + "]";
  }

  private Row rowOf(ResultSet row, ReadBudget ration) throws SQLException {
    List<JsonNode> values = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      String selected = row.getString(i + 2);
      ration.count(selected == null ? 0 : selected.length());
      values.add(columns.get(i).fieldOf(selected));
    }
    return new Row(keyIn(row), values);
  }

  private String keyIn(ResultSet row) throws SQLException {
    return key.spell(row.getString(1));
  }

  /** No row has a key that the database cannot spell. */
  private List<String[]> array(List<String> keys) throws SQLException {
    Charset encoding = PostgresEncoding.of(connection);
    return Collections.singletonList(
        keys.stream().filter(it -> PostgresEncoding.holds(encoding, it)).toArray(String[]::new));
  }
}
