package io.fencepost.targets.jdbc;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Each query names one table, so that the server opens no other. */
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

  private static final String UNIQUE =
      """
      SELECT index_name, GROUP_CONCAT(LOWER(column_name) ORDER BY seq_in_index)
      FROM information_schema.statistics WHERE non_unique = 0 AND%s GROUP BY 1"""
          .formatted(OF_TABLE);

  private static final String FOREIGN =
      """
      SELECT constraint_name, GROUP_CONCAT(LOWER(column_name) ORDER BY ordinal_position), referenced_table_schema,
        referenced_table_name, GROUP_CONCAT(LOWER(referenced_column_name) ORDER BY ordinal_position)
      FROM information_schema.key_column_usage
      WHERE referenced_table_name IS NOT NULL AND%s GROUP BY 1, 3, 4"""
          .formatted(OF_TABLE);

  /** An account with few rights is shown none, and then each foreign key may cascade. */
  private static final String RESTRICTING =
      """
      SELECT constraint_name FROM information_schema.referential_constraints
      WHERE constraint_schema = ? AND table_name = ?
        AND delete_rule IN ('RESTRICT', 'NO ACTION') AND update_rule IN ('RESTRICT', 'NO ACTION')""";

  /** Without the right TRIGGER, its statement is NULL. */
  private static final String TRIGGERS =
      """
      SELECT trigger_name, action_statement FROM information_schema.triggers
      WHERE event_object_schema = ? AND event_object_table = ?""";

  private static final String VIEW =
      "SELECT view_definition FROM information_schema.views WHERE" + OF_TABLE;

  private static final String ROUTINES =
      """
      SELECT routine_schema, routine_name, routine_definition FROM information_schema.routines
      WHERE routine_schema = ? AND routine_name IN (%s)""";

  private static final String PARAMETERS =
      """
      SELECT parameter_name FROM information_schema.parameters
      WHERE specific_schema = ? AND specific_name = ? AND ordinal_position > 0
      ORDER BY ordinal_position""";

  @Override
  public List<Table> tables(Connection connection, Name given, String home) throws SQLException {
    boolean ignoresCase =
        Transactions.of(connection)
            .once(
                IGNORES_CASE, Boolean.class, () -> !Sql.text(connection, IGNORES_CASE).equals("0"));
    Name name = nameOf(schemaOr(connection, given.schema(), home), given.name(), ignoresCase);
    List<String> which = List.of(name.schema(), name.name());
    List<Map.Entry<String, Boolean>> columns =
        Sql.query(
            connection, COLUMNS, which, row -> Map.entry(row.getString(1), row.getBoolean(2)));
    if (columns.isEmpty()) {
      return List.of();
    }
    List<String> restricting = Sql.query(connection, RESTRICTING, which, row -> row.getString(1));
    List<String> generated =
        columns.stream().filter(Map.Entry::getValue).map(Map.Entry::getKey).toList();
    List<Key> keys = new ArrayList<>();
    keys.addAll(
        Sql.query(
            connection,
            UNIQUE,
            which,
            row ->
                new Key(
                    name,
                    row.getString(1),
                    listAt(row, 2),
                    null,
                    List.of(),
                    listAt(row, 2).stream().filter(generated::contains).toList(),
                    /* cascades= */ false,
                    "",
                    listAt(row, 2))));
    keys.addAll(
        Sql.query(
            connection,
            FOREIGN,
            which,
            row ->
                new Key(
                    name,
                    row.getString(1),
                    listAt(row, 2),
                    nameOf(row.getString(3), row.getString(4), ignoresCase),
                    listAt(row, 5),
                    List.of(),
                    !restricting.contains(row.getString(1)),
                    "",
                    listAt(row, 2))));
    return List.of(
        new Table(
            name,
            columns.stream().map(Map.Entry::getKey).toList(),
            keys,
            Sql.query(
                connection,
                TRIGGERS,
                which,
                row ->
                    new Routine(
                        new Name(name.schema(), "the trigger " + row.getString(1)),
                        List.of(),
                        Objects.toString(row.getString(2), ""))),
            keys.isEmpty()
                ? Sql.query(connection, VIEW, which, row -> Objects.toString(row.getString(1), ""))
                    .stream()
                    .findFirst()
                : Optional.empty()));
  }

  @Override
  public List<Routine> routines(Connection connection, List<Name> names, String home)
      throws SQLException {
    List<Routine> found = new ArrayList<>();
    for (String schema : names.stream().map(Name::schema).distinct().toList()) {
      List<String> arguments = Lists.newArrayList(schemaOr(connection, schema, home));
      names.stream()
          .filter(it -> it.schema().equals(schema))
          .map(Name::name)
          .forEach(arguments::add);
      for (Routine routine :
          Sql.query(
              connection,
              ROUTINES.formatted(Sql.repeat("?", arguments.size() - 1)),
              arguments,
              row ->
                  new Routine(
                      new Name(row.getString(1), row.getString(2)),
                      List.of(),
                      Objects.toString(row.getString(3), "")))) {
        List<String> which = List.of(routine.name().schema(), routine.name().name());
        List<String> parameters = Sql.query(connection, PARAMETERS, which, row -> row.getString(1));
        found.add(new Routine(routine.name(), parameters, routine.body()));
      }
    }
    return found;
  }

  @Override
  public boolean mayHideTables() {
    return true;
  }

  @Override
  public boolean isConflict(SQLException rejection) {
    return Throwables.getCausalChain(rejection).stream()
        .anyMatch(it -> it instanceof SQLException sql && CONFLICTS.contains(sql.getErrorCode()));
  }

  /** A table must have only one, however it is spelled. */
  private static Name nameOf(String schema, String table, boolean ignoresCase) {
    return ignoresCase
        ? new Name(schema.toLowerCase(Locale.ROOT), table.toLowerCase(Locale.ROOT))
        : new Name(schema, table);
  }

  private static String schemaOr(Connection connection, String schema, String home)
      throws SQLException {
    String named = schema.isEmpty() ? home : schema;
    return named.isEmpty() ? Sql.text(connection, "SELECT DATABASE()") : named;
  }

  private static List<String> listAt(ResultSet row, int column) throws SQLException {
    return Splitter.on(',').splitToList(Objects.toString(row.getString(column), ""));
  }
}
