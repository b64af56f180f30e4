package io.fencepost.targets.jdbc;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

final class PostgresKeys implements KeyCatalogue {
  private static final Set<String> CONFLICTS = Set.of("23001", "23503", "23505", "23P01");

  private static final String TABLE =
      """
      SELECT c.oid::int8, nspname, relname, CASE relkind WHEN 'v' THEN pg_get_viewdef(c.oid) ELSE '' END,
        ARRAY(SELECT prosrc FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
          WHERE tgrelid = c.oid AND NOT tgisinternal),
        ARRAY(SELECT lower(attname) FROM pg_attribute
          WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relname IN (?::name, lower(?)::name) AND ? IN ('', nspname, lower(nspname))
        AND relkind IN ('r', 'p', 'v')
      ORDER BY pg_table_is_visible(c.oid) DESC, relname = ?::name DESC LIMIT 1""";

  private static final String COLUMNS =
      "ARRAY(SELECT lower(attname) FROM pg_attribute WHERE attrelid = %s AND attnum = ANY (%s) ORDER BY attnum)";

  private static final String DEFERRABLE =
      "CASE WHEN condeferrable THEN format('%s.%I', connamespace::regnamespace, conname) ELSE '' END";

  /** With those that a partition or a child table has of its own. */
  private static final String UNIQUE =
      """
      WITH RECURSIVE tree(member) AS (
        SELECT ?::int8::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = member),
      indexes AS (
        SELECT indexrelid, indrelid, (indkey::int2[])[0:indnkeyatts - 1] AS places
        FROM pg_index JOIN tree ON indrelid = member WHERE indisunique OR indisexclusion)
      SELECT relname, %s, %s, EXISTS (
          SELECT FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
          WHERE attrelid = indrelid AND attnum = ANY (places)
            AND (attidentity <> '' OR pg_get_expr(adbin, adrelid) ~ '^(nextval|\\w*uuid\\w*)[(]'))
      FROM indexes JOIN pg_class ON pg_class.oid = indexrelid
        LEFT JOIN pg_constraint ON conindid = indexrelid AND contype <> 'f'
      WHERE NOT relispartition OR indrelid = ?::int8::oid ORDER BY 1"""
          .formatted(COLUMNS.formatted("indrelid", "places"), DEFERRABLE);

  private static final String FOREIGN =
      """
      SELECT conname, %s, %s, %s, cn.nspname, c.relname, pn.nspname, p.relname FROM pg_constraint
        JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace cn ON cn.oid = c.relnamespace
        JOIN pg_class p ON p.oid = confrelid JOIN pg_namespace pn ON pn.oid = p.relnamespace
      WHERE contype = 'f' AND conparentid = 0 AND ?::int8::oid IN (conrelid, confrelid) ORDER BY 1"""
          .formatted(
              COLUMNS.formatted("conrelid", "conkey"),
              DEFERRABLE,
              COLUMNS.formatted("confrelid", "confkey"));

  private static final String ROUTINES =
      """
      SELECT nspname, proname, COALESCE(proargnames, '{}'),
        CASE prosrc WHEN '' THEN pg_get_functiondef(p.oid) ELSE prosrc END
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
      WHERE proname IN (%s) AND prokind IN ('f', 'p')
        AND nspname NOT IN ('pg_catalog', 'information_schema')""";

  private record Found(
      long oid, Name name, String view, List<String> triggers, List<String> columns) {}

  @Override
  public Optional<Table> table(Connection connection, Name name) throws SQLException {
    List<Found> found =
        Sql.query(
            connection,
            TABLE,
            List.of(name.name(), name.name(), name.schema(), name.name()),
            row ->
                new Found(
                    row.getLong(1),
                    nameAt(row, 2),
                    row.getString(4),
                    listAt(row, 5),
                    listAt(row, 6)));
    if (found.isEmpty()) {
      return Optional.empty();
    }
    Found table = found.get(0);
    List<Key> keys = new ArrayList<>();
    keys.addAll(
        Sql.query(
            connection,
            UNIQUE,
            List.of(table.oid, table.oid),
            row ->
                new Key(
                    table.name,
                    row.getString(1),
                    listAt(row, 2),
                    null,
                    List.of(),
                    row.getBoolean(4),
                    row.getString(3))));
    keys.addAll(
        Sql.query(
            connection,
            FOREIGN,
            List.of(table.oid),
            row ->
                new Key(
                    nameAt(row, 5),
                    row.getString(1),
                    listAt(row, 2),
                    nameAt(row, 7),
                    listAt(row, 4),
                    false,
                    row.getString(3))));
    return Optional.of(
        new Table(
            table.name, table.columns, keys, table.triggers, Objects.toString(table.view, "")));
  }

  @Override
  public List<Routine> routines(Connection connection, List<Name> names) throws SQLException {
    List<String> twice = new ArrayList<>();
    names.forEach(it -> twice.addAll(List.of(it.name(), it.name())));
    return Sql.query(
        connection,
        ROUTINES.formatted(Sql.repeat("?::name, lower(?)::name", names.size())),
        twice,
        row -> new Routine(nameAt(row, 1), listAt(row, 3), row.getString(4)));
  }

  @Override
  public boolean isConflict(SQLException rejection) {
    return Throwables.getCausalChain(rejection).stream()
        .anyMatch(
            it ->
                it instanceof SQLException sql
                    && CONFLICTS.contains(String.valueOf(sql.getSQLState())));
  }

  private static Name nameAt(ResultSet row, int column) throws SQLException {
    return new Name(row.getString(column), row.getString(column + 1));
  }

  private static List<String> listAt(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
