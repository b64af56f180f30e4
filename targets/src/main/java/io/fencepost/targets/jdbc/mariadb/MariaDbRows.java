package io.fencepost.targets.jdbc.mariadb;

import static io.fencepost.targets.jdbc.Handover.Settings.FOR_UPDATES;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.fencepost.targets.jdbc.FailureKind;
import io.fencepost.targets.jdbc.KeyColumn;
import io.fencepost.targets.jdbc.Layout;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.mariadb.MariaDbColumn.Description;
import io.fencepost.targets.jdbc.mariadb.MariaDbColumn.Encoding;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.values.Bytes;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.Numbers;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fields are bound one by one, and the server converts them in its strict mode. */
public final class MariaDbRows implements TableSql {
  /** A column takes up to three. */
  private static final int MAX_VALUES = 65_535 / 3;

  /** The server goes through a column's cases for each row. */
  private static final int MAX_CASES = 16;

  private static final Set<FailureKind> COMPLAINTS =
      Set.of(FailureKind.REJECTION, FailureKind.OUTAGE);

  /** Neighbours in a batch that are written in the same time zone. */
  record Stretch(String prefix, List<Row> rows) {}

  private final Connection connection;
  private final Layout layout;
  private final MariaDbColumn keyColumn;
  private final KeyColumn key;
  private final List<MariaDbColumn> columns = new ArrayList<>();
  private final MariaDbTimestamps timestamps;
  private final Optional<String> indexOfKey;
  private final boolean keyIsPrimary;
  private final String allSelected;
  private final int rowsOfAnUpdate;

  private Set<String> unspellable = Set.of();

  /** An expression for a hash of the mapped columns. Empty unless rows are demanded. */
  private final String hash;

  /** Of the rows that are locked, until their first change. */
  private final Map<String, String> hashes = new HashMap<>();

  /** The statements that have been put together, by what tells them apart. */
  private final Map<List<Object>, String> texts = new HashMap<>();

  MariaDbRows(
      Connection connection, Layout layout, String prefix, Sql.Reply<ResultSetMetaData> reply)
      throws SQLException {
    this.connection = connection;
    this.layout = layout;
    Sql.Reply<List<String>> indexes =
        MariaDbCatalogue.indexesLedBy(connection, layout.table(), layout.key());
    Sql.Reply<List<MariaDbTimestamps>> zone = MariaDbTimestamps.of(connection);
    Map<String, Description> described = describe(connection, layout.table()).get();
    ResultSetMetaData result = reply.get();
    indexOfKey = indexes.get().stream().findFirst();
    keyIsPrimary = indexes.get().contains("PRIMARY");
    keyColumn = column(described, layout.key(), false);
    key = new KeyColumn(prefix, kindOf(keyColumn), result.getPrecision(1));
    for (String name : layout.columns()) {
      boolean isJson = result.getColumnTypeName(columns.size() + 2).equals("JSON");
      columns.add(column(described, name, isJson));
    }
    boolean hasTimestamp = columns.stream().anyMatch(it -> it.encoding() == Encoding.TIMESTAMP);
    timestamps = hasTimestamp ? zone.get().get(0) : MariaDbTimestamps.NONE;
    allSelected = keyColumn.selected() + ", " + eachColumn(i -> columns.get(i).selected());
    Lean lean = Lean.of(connection);
    boolean mayShare = lean.isOn() && !lean.writesSingly() && keyIsPrimary;
    rowsOfAnUpdate = mayShare ? mostCases(/* values= */ 2 * columns.size() + 1) : 1;
    hash =
        lean.writesSingly() && !layout.isOfChildren()
            ? "SHA2(CONCAT(%s), 256)".formatted(eachColumn(i -> columns.get(i).quoted()))
            : "";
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
  public List<MariaDbColumn> columns() {
    return columns;
  }

  @Override
  public List<String> find(List<String> keys) throws SQLException {
    return select(
        keyColumn.selected(),
        layout.table(),
        keys,
        "",
        new ReadBudget(/* bounded= */ false),
        this::keyIn);
  }

  @Override
  public List<String> findDeleted(List<String> keys) throws SQLException {
    return select(
        keyColumn.selected(),
        "(SELECT %s AS %s FROM %s) AS deleted"
            .formatted(deletedKey(), layout.key(), layout.deleted()),
        keys,
        "",
        new ReadBudget(/* bounded= */ false),
        this::keyIn);
  }

  @Override
  public <T> List<T> read(List<String> keys, ReadBudget ration, Function<Row, T> kept)
      throws SQLException {
    return read(keys, layout.table(), "", ration, kept);
  }

  /**
   * @param table with any hint
   * @param ending that of each query
   */
  <T> List<T> read(
      List<String> keys, String table, String ending, ReadBudget ration, Function<Row, T> kept)
      throws SQLException {
    return select(allSelected, table, keys, ending, ration, row -> kept.apply(rowOf(row, ration)));
  }

  /** The name of an index that begins with the key column, and of a unique one if there is any. */
  Optional<String> indexOfKey() {
    return indexOfKey;
  }

  /** How many rows with so many values each may share an update. */
  static int mostCases(int values) {
    return Math.max(1, Math.min(MAX_CASES, MAX_VALUES / values));
  }

  static SQLException asSurprise(SQLException failure) {
    return COMPLAINTS.contains(MariaDb.kindOf(failure)) ? Lean.surprise() : failure;
  }

  /**
   * For a list of keys the planner may scan the table, and so wait for rows that are none of this
   * batch's. Unless it can be held to the primary key, each key is locked by a query of its own.
   */
  @Override
  public void visit(List<String> keys, boolean locking, RowVisitor visitor) throws SQLException {
    List<String> sorted = keys.stream().sorted().toList();
    boolean oneByOne = locking && !keyIsPrimary;
    queueVisit(
        oneByOne ? Lists.partition(sorted, 1) : Sql.pieces(sorted),
        locking ? " FOR UPDATE" : "",
        visitor);
    Sql.flush(connection);
  }

  @Override
  public void readBack(List<String> keys, RowVisitor visitor) {
    queueVisit(Sql.pieces(keys), "", visitor);
  }

  private void queueVisit(List<List<String>> pieces, String lock, RowVisitor visitor) {
    String table = layout.table() + (keyIsPrimary ? " FORCE INDEX (PRIMARY)" : "");
    boolean withHash = demandsRowsAsLocked() && !lock.isEmpty();
    String selected = withHash ? allSelected + ", " + hash : allSelected;
    Step.RowVisitor each =
        result -> {
          Row row = rowOf(result, ReadBudget.inPassing());
          if (withHash) {
            hashes.put(row.key(), Objects.toString(result.getString(columns.size() + 2), ""));
          }
          visitor.visit(row);
        };
    for (List<String> piece : pieces) {
      String sql =
          texts.computeIfAbsent(
              List.of(piece.size(), lock),
              unused -> selectSql(selected, table, piece.size()) + lock);
      Sql.queue(
          connection, Step.of(sql, Lists.transform(piece, this::bound)).streaming().eachRow(each));
    }
  }

  @Override
  public void prepareFor(Stream<List<JsonNode>> rows) throws SQLException {
    if (!timestamps.equals(MariaDbTimestamps.NONE)) {
      unspellable =
          MariaDbTimestamps.unspellable(connection, rows.flatMap(this::timestampsOf).toList());
    }
  }

  @Override
  public void prepareToDelete() throws SQLException {
    deletedKey();
  }

  @Override
  public boolean sortsLikeDeleted() throws SQLException {
    // This query waits for a node that is just making the table, where a description would fail.
    String deletedKey = deletedKey();
    Description copy = describe(connection, layout.deleted()).get().get(deletedKey);
    return copy == null
        || orderOf(copy.declared(), copy.collation())
            .equals(orderOf(keyColumn.declared(), keyColumn.collation()));
  }

  @Override
  public List<String> keysAfter(@Nullable String after, int most) throws SQLException {
    String page = paged().pageOfKeys(deletedKey(), after == null ? "IS NOT NULL" : isAfter());
    return Sql.query(
        connection,
        "SELECT %s FROM (%s) AS page ORDER BY page.%s"
            .formatted(keyColumn.selected(), page, layout.key()),
        after == null
            ? List.of(most, most, most)
            : List.of(bound(after), most, bound(after), most, most),
        this::keyIn);
  }

  @Override
  public Step countKeys(@Nullable String after, @Nullable String through) throws SQLException {
    return paged()
        .countKeys(
            deletedKey(),
            isAfter(),
            after == null ? null : bound(after),
            through == null ? null : bound(through));
  }

  private Layout paged() throws SQLException {
    return sortsOtherwiseThanItCompares()
        ? new Layout(
            byBytes(layout.table(), layout.key()),
            layout.key(),
            List.of(),
            byBytes(layout.deleted(), deletedKey()))
        : layout;
  }

  private String isAfter() throws SQLException {
    return "> " + (sortsOtherwiseThanItCompares() ? inOrderOfBytes("?") : keyToFind());
  }

  @Override
  public void insert(List<Row> rows) throws SQLException {
    for (Stretch stretch : stretchesOf(rows)) {
      insert(stretch.prefix(), stretch.rows());
    }
  }

  private void insert(String prefix, List<Row> rows) throws SQLException {
    for (List<Row> some : Lists.partition(rows, MAX_VALUES / (columns.size() + 1))) {
      for (List<Row> piece : Sql.pieces(some)) {
        List<@Nullable Object> parameters = new ArrayList<>();
        for (Row row : piece) {
          parameters.addAll(parametersOf(row, Set.of()));
        }
        Sql.queue(connection, Step.of(prefix + insertSql(piece.size()), parameters));
      }
    }
  }

  /** Not an upsert, which would want the unmapped columns and could hit another unique key. */
  @Override
  public void update(List<Row> rows, Set<Integer> unchanged, MetCheck check) throws SQLException {
    for (Stretch stretch : stretchesOf(rows)) {
      for (List<Row> some : Lists.partition(stretch.rows(), rowsOfAnUpdate)) {
        for (List<Row> piece : Sql.pieces(some)) {
          if (piece.size() == 1) {
            updateOne(stretch.prefix(), piece.get(0), unchanged, check);
          } else {
            updateSeveral(stretch.prefix(), piece, unchanged, check);
          }
        }
      }
    }
  }

  /**
   * The cases of one column get a common type, which may not suit each value. So a complaint is
   * only a surprise, and the reading back shows any other harm.
   */
  private void updateSeveral(String prefix, List<Row> rows, Set<Integer> unchanged, MetCheck check)
      throws RejectedValue {
    List<Object> keys = rows.stream().map(row -> bound(row.key())).toList();
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int column = 0; column < columns.size(); column++) {
      for (int i = 0; i < rows.size() && !unchanged.contains(column); i++) {
        parameters.add(keys.get(i));
        parameters.addAll(parametersOf(rows.get(i), column));
      }
    }
    parameters.addAll(keys);
    String sql =
        texts.computeIfAbsent(
            List.of(prefix, unchanged, rows.size()),
            unused -> prefix + updateSql(unchanged, rows.size()));
    Sql.queue(
        connection,
        Step.of(sql, parameters)
            .under(FOR_UPDATES)
            .counting(met -> check.check(met, rows.size()))
            .failingAs(MariaDbRows::asSurprise));
  }

  private void updateOne(String prefix, Row row, Set<Integer> unchanged, MetCheck check)
      throws RejectedValue {
    String asLocked = hashes.remove(row.key());
    String sql =
        texts.computeIfAbsent(
            List.of(prefix, unchanged, asLocked == null),
            unused ->
                prefix
                    + updateSql(unchanged, 1)
                    + (asLocked == null ? "" : " AND " + hash + " = ?"));
    List<@Nullable Object> parameters = parametersOf(row, unchanged);
    if (asLocked != null) {
      parameters.add(asLocked);
    }
    Step.CountCheck count =
        met -> {
          if (asLocked != null && met != 1) {
            throw Lean.surprise();
          }
          check.check(met, 1);
        };
    Sql.queue(connection, Step.of(sql, parameters).under(FOR_UPDATES).counting(count));
  }

  @Override
  public boolean demandsRowsAsLocked() {
    return !hash.isEmpty();
  }

  @Override
  public void delete(List<String> keys, MetCheck check) {
    String sql = deleteSql();
    for (String each : keys) {
      hashes.remove(each);
      Sql.queue(
          connection, Step.of(sql, List.of(bound(each))).counting(met -> check.check(met, 1)));
    }
  }

  @Override
  public void noteDeleted(List<String> keys) throws SQLException {
    String sql =
        "INSERT INTO %1$s VALUES (?) ON DUPLICATE KEY UPDATE %2$s = VALUES(%2$s)"
            .formatted(layout.deleted(), deletedKey());
    keys.forEach(each -> Sql.queue(connection, Step.of(sql, List.of(bound(each)))));
  }

  @Override
  public List<String> statements() {
    return List.of(
        selectSql(allSelected, layout.table(), 1),
        insertSql(1),
        updateSql(Set.of(), 1),
        deleteSql());
  }

  /** See {@link Dialect#alignDeleted}. */
  public static List<String> alignDeleted(Connection connection, Layout layout)
      throws SQLException {
    // Both are described before any query takes a lock, so that a description waits for an ALTER.
    Sql.Reply<Map<String, Description>> original = describe(connection, layout.table());
    Map<String, Description> copy = describe(connection, layout.deleted()).get();
    Description wanted = original.get().get(layout.key());
    if (wanted == null || copy.size() != 1) {
      return List.of();
    }
    Description held = copy.get(layout.key());
    if (held != null && typeOf(held).equals(typeOf(wanted))) {
      return List.of();
    }
    return List.of(
        "ALTER TABLE %s CHANGE %s %s %s NOT NULL"
            .formatted(
                layout.deleted(), deletedKey(connection, layout), layout.key(), typeOf(wanted)));
  }

  /** Text has its collation's. All sizes of whole numbers have the same. */
  private static String orderOf(String declared, String collation) {
    return collation.isEmpty()
        ? declared.replaceFirst("^(tiny|small|medium|big)", "").replaceFirst("\\W.*", "")
        : collation;
  }

  private static String typeOf(Description column) {
    return column.declared()
        + (column.collation().isEmpty() ? "" : " COLLATE " + column.collation());
  }

  private String deletedKey() throws SQLException {
    return deletedKey(connection, layout);
  }

  private static String deletedKey(Connection connection, Layout layout) throws SQLException {
    return layout.deletedKey(connection, name -> '`' + name.replace("`", "``") + '`');
  }

  /** By their quoted names, whose case does not count. */
  private static Sql.Reply<Map<String, Description>> describe(Connection connection, String table) {
    Map<String, Description> described = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Sql.queryLater(
        connection,
        "SHOW FULL COLUMNS FROM " + table,
        List.of(),
        row ->
            described.put(
                '`' + row.getString("Field") + '`',
                new Description(
                    row.getString("Type"),
                    Objects.toString(row.getString("Collation"), ""),
                    row.getString("Null").equals("NO"),
                    row.getString("Extra"))));
    return Sql.onceAnswered(connection, described);
  }

  private static MariaDbColumn column(
      Map<String, Description> described, String name, boolean isJson) throws SQLException {
    Description description = described.get(name);
    if (description == null) {
      throw Column.refusal(name, "it is a system column.");
    }
    return MariaDbColumn.of(name, description, isJson);
  }

  private static KeyColumn.Kind kindOf(MariaDbColumn key) throws SQLException {
    return switch (key.type()) {
      case "tinyint", "smallint", "mediumint", "int", "bigint" ->
          key.declared().contains("unsigned") ? KeyColumn.Kind.UNSIGNED : KeyColumn.Kind.INTEGER;
      case "uuid" -> KeyColumn.Kind.UUID;
      case "varchar" -> KeyColumn.Kind.TEXT;
      case "char" -> KeyColumn.Kind.PADDED;
      case "varbinary" -> KeyColumn.Kind.BYTES;
      default -> throw KeyColumn.refusal(key.name(), key.type());
    };
  }

  private <T> List<T> select(
      String selected,
      String table,
      List<String> keys,
      String ending,
      ReadBudget ration,
      Sql.RowReader<T> reader)
      throws SQLException {
    List<T> rows = new ArrayList<>();
    Step.RowVisitor keep = row -> rows.add(ration.guarding(reader).read(row));
    List<Step> steps = new ArrayList<>();
    for (List<String> piece : Sql.pieces(keys)) {
      String sql = selectSql(selected, table, piece.size()) + ending;
      steps.add(Step.of(sql, Lists.transform(piece, this::bound)).streaming().eachRow(keep));
    }
    Sql.await(connection, steps);
    return rows;
  }

  /**
   * Under a collation without padding, "a" is less than "a\t". MariaDB sorts it later all the same
   * if the column is a CHAR, or in some of the older character sets. MySQL's 0900 is not affected.
   */
  private boolean sortsOtherwiseThanItCompares() throws SQLException {
    String collation = keyColumn.collation();
    return (key.kind() == KeyColumn.Kind.PADDED || !collation.startsWith("utf8"))
        && (collation.contains("_nopad_")
            || (collation.contains("_0900_")
                && connection.getMetaData().getDatabaseProductName().equals("MariaDB")));
  }

  /** Its keys in an order that can be trusted, but has no index. */
  private String byBytes(String table, String column) {
    return "(SELECT %s AS %s FROM %s) AS by_bytes".formatted(inOrderOfBytes(column), column, table);
  }

  private String inOrderOfBytes(String text) {
    return "CONVERT(%1$s USING %2$s) COLLATE %2$s_nopad_bin".formatted(text, keyColumn.charset());
  }

  private String selectSql(String selected, String table, int keys) {
    return "SELECT %s FROM %s WHERE %s IN (%s)"
        .formatted(selected, table, layout.key(), Sql.repeat(keyToFind(), keys));
  }

  /** A key with a character that the column lacks must find no row of its own, and not fail. */
  private String keyToFind() {
    return keyColumn.encoding() != Encoding.TEXT || keyColumn.charset().equals("utf8mb4")
        ? "?"
        : "CONVERT(? USING %s) COLLATE %s".formatted(keyColumn.charset(), keyColumn.collation());
  }

  List<Stretch> stretchesOf(List<Row> rows) {
    List<Stretch> stretches = new ArrayList<>();
    for (Row row : rows) {
      String prefix =
          timestampsOf(row.values()).anyMatch(unspellable::contains)
              ? timestamps.statementPrefix()
              : "";
      if (stretches.isEmpty() || !stretches.get(stretches.size() - 1).prefix().equals(prefix)) {
        stretches.add(new Stretch(prefix, new ArrayList<>()));
      }
      stretches.get(stretches.size() - 1).rows().add(row);
    }
    return stretches;
  }

  private Stream<String> timestampsOf(List<JsonNode> values) {
    return IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).encoding() == Encoding.TIMESTAMP)
        .mapToObj(i -> values.get(i).asText());
  }

  private String insertSql(int rows) {
    String row = "(" + eachColumn(i -> columns.get(i).placeholder()) + ", ?)";
    return "INSERT INTO %s (%s, %s) VALUES %s"
        .formatted(
            layout.table(),
            String.join(", ", layout.columns()),
            layout.key(),
            Sql.repeat(row, rows));
  }

  /** A column that is set to itself is safe from ON UPDATE. */
  private String updateSql(Set<Integer> unchanged, int rows) {
    String changes =
        eachColumn(
            i -> {
              MariaDbColumn column = columns.get(i);
              String given =
                  rows == 1
                      ? column.placeholder()
                      : "CASE "
                          + layout.key()
                          + (" WHEN ? THEN " + column.placeholder()).repeat(rows)
                          + " END";
              return column.name() + " = " + (unchanged.contains(i) ? column.name() : given);
            });
    return rows == 1
        ? "UPDATE %s SET %s WHERE %s = ?".formatted(layout.table(), changes, layout.key())
        : "UPDATE %s FORCE INDEX (PRIMARY) SET %s WHERE %s IN (%s)"
            .formatted(layout.table(), changes, layout.key(), Sql.repeat("?", rows));
  }

  private String deleteSql() {
    return "DELETE FROM %s WHERE %s = ?".formatted(layout.table(), layout.key());
  }

  private String eachColumn(IntFunction<String> sql) {
    return IntStream.range(0, columns.size()).mapToObj(sql).collect(joining(", "));
  }

  Object bound(String text) {
    return switch (key.kind()) {
      case INTEGER -> Long.valueOf(text);
      case UNSIGNED -> new BigDecimal(text);
      case BYTES -> KeyColumn.bytesOf(text);
      case UUID, TEXT, PADDED -> text;
    };
  }

  /** The key comes last. */
  private List<@Nullable Object> parametersOf(Row row, Set<Integer> unchanged)
      throws RejectedValue {
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      if (!unchanged.contains(i)) {
        parameters.addAll(parametersOf(row, i));
      }
    }
    parameters.add(bound(row.key()));
    return parameters;
  }

  List<@Nullable Object> parametersOf(Row row, int column) throws RejectedValue {
    return columns.get(column).parametersOf(row.values().get(column), timestamps.sessionZone());
  }

  private Row rowOf(ResultSet row, ReadBudget ration) throws SQLException {
    List<JsonNode> values = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      byte[] selected = row.getBytes(i + 2);
      ration.count(selected == null ? 0 : selected.length);
      values.add(columns.get(i).fieldOf(selected));
    }
    return new Row(keyIn(row), values);
  }

  /** A key that were listed under a spelling near its own could make a page skip rows. */
  private String keyIn(ResultSet row) throws SQLException {
    JsonNode found = keyColumn.fieldOf(row.getBytes(1));
    if (!found.isValueNode()) {
      throw new SQLException(
          "A key in %s is not text that Unicode can stand for. Correct that row."
              .formatted(layout.table()));
    }
    return switch (key.kind()) {
      case BYTES -> KeyColumn.spell(Bytes.parse(found.asText()));
      case INTEGER, UNSIGNED -> String.valueOf(Numbers.valueOf(found));
      default -> key.spell(found.asText());
    };
  }
}
