package io.fencepost.targets.jdbc.mariadb;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Where it can, a query names one table, so that the server opens no other. */
final class MariaDbKeys implements KeyCatalogue {
  /** A duplicate entry, a missing parent and a remaining child, each under its several codes. */
  private static final Set<Integer> CONFLICTS =
      Set.of(1062, 1169, 1586, 1761, 1762, 1216, 1452, 1217, 1451);

  private static final String IGNORES_CASE = "SELECT @@lower_case_table_names";
  private static final String OF_TABLE = " table_schema = ? AND table_name = ?";

  private static final String COLUMNS =
      """
      SELECT LOWER(column_name),
        extra LIKE '%%auto_increment%%' OR column_default LIKE 'nextval(%%' OR column_default LIKE 'uuid%%(%%'
      FROM information_schema.columns WHERE%s ORDER BY ordinal_position"""
          .formatted(OF_TABLE);

  private static final String INDEXES =
      """
      SELECT index_name, GROUP_CONCAT(LOWER(column_name) ORDER BY seq_in_index)
      FROM information_schema.statistics WHERE%s AND non_unique = ? GROUP BY 1"""
          .formatted(OF_TABLE);

  private static final String FOREIGN =
      """
      SELECT constraint_name, GROUP_CONCAT(LOWER(column_name) ORDER BY ordinal_position), referenced_table_schema,
        referenced_table_name, GROUP_CONCAT(LOWER(referenced_column_name) ORDER BY ordinal_position)
      FROM information_schema.key_column_usage
      WHERE referenced_table_name IS NOT NULL AND%s GROUP BY 1, 3, 4"""
          .formatted(OF_TABLE);

  /** The server must open every table to find a parent's children. */
  private static final String CHILDREN =
      """
      SELECT DISTINCT table_schema, table_name FROM information_schema.key_column_usage
      WHERE referenced_table_schema = ? AND referenced_table_name = ?
        AND table_schema NOT IN ('mysql', 'sys', 'information_schema', 'performance_schema')""";

  /** An account with few rights is shown none, and then each foreign key may cascade. */
  private static final String RESTRICTING =
      """
      SELECT constraint_name FROM information_schema.referential_constraints
      WHERE constraint_schema = ? AND table_name = ?
        AND delete_rule IN ('RESTRICT', 'NO ACTION') AND update_rule IN ('RESTRICT', 'NO ACTION')""";

  /** An account without the right TRIGGER is shown their names too. */
  private static final String TRIGGERS =
      """
      SELECT CONCAT('the trigger ', trigger_name) FROM information_schema.triggers
      WHERE event_object_schema = ? AND event_object_table = ? ORDER BY 1""";

  private static final String VIEW =
      "SELECT CONCAT('the view ', table_name) FROM information_schema.views WHERE" + OF_TABLE;

  @Override
  public List<Table> tables(Connection connection, Name given) throws SQLException {
    String schema =
        given.schema().isEmpty() ? Sql.text(connection, "SELECT DATABASE()") : given.schema();
    Name name = nameOf(schema, given.name(), ignoresCase(connection));
    List<String> which = List.of(name.schema(), name.name());
    List<Map.Entry<String, Boolean>> columns =
        Sql.query(
            connection, COLUMNS, which, row -> Map.entry(row.getString(1), row.getBoolean(2)));
    if (columns.isEmpty()) {
      return List.of();
    }
    List<String> generated =
        columns.stream().filter(Map.Entry::getValue).map(Map.Entry::getKey).toList();
    List<Key> keys = new ArrayList<>(indexes(connection, name, /* areUnique= */ true, generated));
    keys.addAll(foreignKeys(connection, name));
    List<String> code =
        new ArrayList<>(Sql.query(connection, TRIGGERS, which, row -> row.getString(1)));
    if (keys.isEmpty()) {
      code.addAll(Sql.query(connection, VIEW, which, row -> row.getString(1)));
    }
    return List.of(new Table(name, keys, code, Map.of()));
  }

  @Override
  public List<Key> keysTo(Connection connection, Name parent) throws SQLException {
    boolean ignoresCase = ignoresCase(connection);
    List<Key> keys = new ArrayList<>();
    for (Name child :
        Sql.query(
            connection,
            CHILDREN,
            List.of(parent.schema(), parent.name()),
            row -> nameOf(row.getString(1), row.getString(2), ignoresCase))) {
      foreignKeys(connection, child).stream()
          .filter(key -> parent.equals(key.parent()))
          .forEach(keys::add);
    }
    return keys;
  }

  @Override
  public List<Key> otherIndexes(Connection connection, Name table) throws SQLException {
    return indexes(connection, table, /* areUnique= */ false, List.of());
  }

  private static List<Key> indexes(
      Connection connection, Name table, boolean areUnique, List<String> generated)
      throws SQLException {
    return Sql.query(
        connection,
        INDEXES,
        List.of(table.schema(), table.name(), areUnique ? 0 : 1),
        row ->
            new Key(
                table,
                row.getString(1),
                listAt(row, 2),
                null,
                List.of(),
                listAt(row, 2).stream().filter(generated::contains).toList(),
                /* cascades= */ !areUnique,
                "",
                listAt(row, 2)));
  }

  @Override
  public boolean cascadesFireTriggers() {
    return false;
  }

  @Override
  public boolean showsAllKeys(Connection connection) throws SQLException {
    return MariaDbCatalogue.showsAllTables(connection);
  }

  @Override
  public boolean isConflict(SQLException rejection) {
    return Throwables.getCausalChain(rejection).stream()
        .anyMatch(it -> it instanceof SQLException sql && CONFLICTS.contains(sql.getErrorCode()));
  }

  private static List<Key> foreignKeys(Connection connection, Name table) throws SQLException {
    boolean ignoresCase = ignoresCase(connection);
    List<String> which = List.of(table.schema(), table.name());
    List<String> restricting = Sql.query(connection, RESTRICTING, which, row -> row.getString(1));
    return Sql.query(
        connection,
        FOREIGN,
        which,
        row ->
            new Key(
                table,
                row.getString(1),
                listAt(row, 2),
                nameOf(row.getString(3), row.getString(4), ignoresCase),
                listAt(row, 5),
                List.of(),
                !restricting.contains(row.getString(1)),
                "",
                listAt(row, 2)));
  }

  private static boolean ignoresCase(Connection connection) throws SQLException {
    return Transactions.of(connection)
        .once(IGNORES_CASE, Boolean.class, () -> !Sql.text(connection, IGNORES_CASE).equals("0"));
  }

  /** A table must have only one, however it is spelled. */
  private static Name nameOf(String schema, String table, boolean ignoresCase) {
    return ignoresCase
        ? new Name(schema.toLowerCase(Locale.ROOT), table.toLowerCase(Locale.ROOT))
        : new Name(schema, table);
  }

  private static List<String> listAt(ResultSet row, int column) throws SQLException {
    return Splitter.on(',').splitToList(Objects.toString(row.getString(column), ""));
  }
}
