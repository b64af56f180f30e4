package io.fencepost.targets.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.util.PSQLWarning;

/** Each statement takes its rows as arrays. */
final class PostgresFence implements FenceTable {
  private static final Pattern ESCAPED = Pattern.compile("\1\4(\\p{XDigit}{6})");
  private static final String NO_SUCH_COLUMN = "42703";

  private final String name;
  private final boolean keepsValues;
  private final String insert;
  private final String update;

  /** The database's, as of the latest statement. */
  private volatile Charset encoding = UTF_8;

  PostgresFence(String name, boolean keepsValues) {
    this.name = name;
    this.keepsValues = keepsValues;
    insert =
        (keepsValues
                ? """
                INSERT INTO %s (entity, token, value) SELECT entity, token, value::json
                FROM unnest(?::text[], ?::bigint[], ?::text[]) AS w(entity, token, value)"""
                : "INSERT INTO %s (entity, token) SELECT * FROM unnest(?::text[], ?::bigint[])")
            .formatted(name);
    update =
        (keepsValues
                ? """
                UPDATE %s AS f SET token = w.token, value = w.value::json
                FROM unnest(?::text[], ?::bigint[], ?::text[], ?::bigint[]) AS w(entity, token, value, previous)
                WHERE f.entity = w.entity AND f.token = w.previous"""
                : """
                UPDATE %s AS f SET token = w.token
                FROM unnest(?::text[], ?::bigint[], ?::bigint[]) AS w(entity, token, previous)
                WHERE f.entity = w.entity AND f.token = w.previous""")
            .formatted(name);
  }

  @Override
  public String name() {
    return name;
  }

  /** Not jsonb, which reorders fields and refuses an escaped NUL. Spare room spares the index. */
  @Override
  public List<String> definition() {
    return List.of(definition(keepsValues ? ", value json" : ""));
  }

  @Override
  public String definitionWithApplied() {
    return definition(", " + Applied.COLUMN + " text");
  }

  @Override
  public String addApplied() {
    return "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s text".formatted(name, Applied.COLUMN);
  }

  @Override
  public boolean isReadable(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT has_table_privilege(to_regclass(?), 'SELECT')", name)
        .equals("t");
  }

  /** It asks for the table's size, since a query of a missing table would end the transaction. */
  @Override
  public boolean mayShowRows(Connection connection) throws SQLException {
    String sql =
        """
        SELECT EXISTS (SELECT FROM pg_class WHERE oid = to_regclass(?)
          AND has_table_privilege(oid, 'SELECT') AND (relkind <> 'r' OR pg_relation_size(oid) > 0))""";
    return Sql.text(connection, sql, name).equals("t");
  }

  @Override
  public void requireAllRowsShown(Connection connection) throws SQLException {
    PostgresPolicies.requireAllRowsShown(connection, name);
  }

  @Override
  public List<String> statements() {
    return List.of(selectEntries(Detail.NONE, /* locking= */ true), insert, update);
  }

  @Override
  public Map<String, Entry> entries(
      Connection connection, List<String> entities, Detail detail, boolean locking)
      throws SQLException {
    encoding = PostgresEncoding.of(connection);
    Map<String, Entry> entries = new HashMap<>();
    try {
      Sql.query(
          connection,
          selectEntries(detail, locking),
          Collections.singletonList(keys(entities)),
          row ->
              entries.put(entityOf(row.getString(1)), new Entry(row.getLong(2), row.getString(3))));
    } catch (SQLException failure) {
      boolean lacksColumn =
          detail == Detail.APPLIED && NO_SUCH_COLUMN.equals(failure.getSQLState());
      throw lacksColumn ? new Unmigrated(name) : failure;
    }
    return entries;
  }

  @Override
  public String noting(int rows) {
    return """
        INSERT INTO %1$s (entity, token, %2$s) SELECT * FROM unnest(?::text[], ?::bigint[], ?::text[])
        ON CONFLICT (entity) DO UPDATE SET token = excluded.token, %2$s = excluded.%2$s"""
        .formatted(name, Applied.COLUMN);
  }

  @Override
  public void note(Connection connection, SortedMap<String, Applied> applied) throws SQLException {
    encoding = PostgresEncoding.of(connection);
    Sql.update(
        connection,
        noting(applied.size()),
        List.of(
            keys(List.copyOf(applied.keySet())),
            applied.values().stream().mapToLong(Applied::token).toArray(),
            applied.values().stream().map(Applied::text).toArray(String[]::new)));
  }

  @Override
  public void insert(Connection connection, List<Write> writes) throws SQLException {
    encoding = PostgresEncoding.of(connection);
    if (!writes.isEmpty()) {
      expect(writes, Sql.update(connection, insert, arrays(writes)));
    }
  }

  @Override
  public void update(Connection connection, List<List<Write>> rounds) throws SQLException {
    encoding = PostgresEncoding.of(connection);
    int[] changed =
        Sql.updateEach(connection, update, Lists.transform(rounds, this::arraysWithPrevious));
    for (int i = 0; i < changed.length; i++) {
      expect(rounds.get(i), changed[i]);
    }
  }

  /** PostgreSQL shows a commit to others only once it is durable, but a standby may lack it. */
  @Override
  public void syncAtCommit(Connection connection) throws SQLException {
    Sql.run(connection, PostgresAtomicity.KEEP_SYNC_ON);
  }

  /**
   * A cancelled wait for a synchronous standby is only a warning. When the write is offered again,
   * locking its row makes that commit wait in turn.
   */
  @Override
  public void commit(Connection connection) throws SQLException {
    connection.clearWarnings();
    connection.commit();
    for (SQLWarning it = connection.getWarnings(); it != null; it = it.getNextWarning()) {
      if (it instanceof PSQLWarning warning
          && "SyncRepWaitForLSN".equals(warning.getServerErrorMessage().getRoutine())) {
        throw new SQLException("A commit's wait for the synchronous standby was cancelled.");
      }
    }
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    encoding = PostgresEncoding.of(connection);
    String sql = select(withValues) + " WHERE entity = ANY(?::text[])";
    return rows(connection, sql, Collections.singletonList(keys(entities)), withValues);
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    encoding = PostgresEncoding.of(connection);
    String sql =
        "%s WHERE entity > ? AND (token > 0%s) ORDER BY entity LIMIT ?"
            .formatted(select(withValues), keepsValues ? " OR value IS NOT NULL" : "");
    return rows(connection, sql, List.of(keyOf(after), mostRows), withValues);
  }

  @Override
  public Comparator<String> order() {
    return Comparator.comparing(
        entity -> keyOf(entity).getBytes(encoding), Arrays::compareUnsigned);
  }

  private void expect(List<Write> writes, int changedRows) throws RejectedValue {
    if (changedRows < writes.size()) {
      throw new RejectedValue(
          "A trigger, rule or policy on " + name + " dropped the row without an error.");
    }
  }

  private String definition(String moreColumns) {
    return """
        CREATE TABLE IF NOT EXISTS %s (entity text COLLATE "C" PRIMARY KEY, token bigint NOT NULL%s)
        WITH (fillfactor = 80)"""
        .formatted(name, moreColumns);
  }

  private String selectEntries(Detail detail, boolean locking) {
    String third =
        switch (detail) {
          case NONE -> "NULL";
          case APPLIED -> Applied.COLUMN;
          case HASH_OF_VALUE ->
              "encode(sha256(convert_to(NULLIF(value::text, ''), 'UTF8')), 'hex')";
        };
    return "SELECT entity, token, %s FROM %s WHERE entity = ANY(?::text[])%s"
        .formatted(third, name, locking ? " ORDER BY entity FOR NO KEY UPDATE" : "");
  }

  private String select(boolean withValues) {
    return "SELECT entity, token"
        + (withValues ? ", left(value::text, " + MAX_VALUE_CHARS + ")" : "")
        + " FROM "
        + name;
  }

  private static List<HeldRow> rows(
      Connection connection, String sql, List<?> parameters, boolean withValues)
      throws SQLException {
    ReadBudget ration = new ReadBudget(withValues);
    return ration.query(
        connection,
        sql,
        parameters,
        row -> FenceTable.heldRow(entityOf(row.getString(1)), row, withValues, ration));
  }

  private List<Object> arrays(List<Write> writes) {
    String[] keys = keys(Lists.transform(writes, Write::getEntity));
    long[] tokens = writes.stream().mapToLong(Write::getToken).toArray();
    if (!keepsValues) {
      return List.of(keys, tokens);
    }
    Stream<String> values = writes.stream().map(FenceTable::valueOf);
    return List.of(keys, tokens, values.toArray(String[]::new));
  }

  private List<Object> arraysWithPrevious(List<Write> writes) {
    List<Object> arrays = new ArrayList<>(arrays(writes));
    arrays.add(writes.stream().mapToLong(Write::getPrevious).toArray());
    return arrays;
  }

  private String[] keys(List<String> entities) {
    return entities.stream().map(this::keyOf).toArray(String[]::new);
  }

  /**
   * Text cannot hold character 0. It is kept as 1 3, and character 1 as 1 2. One that the encoding
   * lacks is kept as 1 4 and its number.
   */
  private String keyOf(String entity) {
    String key = entity.replace("\1", "\1\2").replace("\0", "\1\3");
    return PostgresEncoding.holds(encoding, key)
        ? key
        : key.codePoints().mapToObj(this::spell).collect(joining());
  }

  private String spell(int codePoint) {
    String plain = Character.toString(codePoint);
    return PostgresEncoding.holds(encoding, plain) ? plain : "\1\4%06x".formatted(codePoint);
  }

  private static String entityOf(String key) {
    return ESCAPED
        .matcher(key)
        .replaceAll(it -> Character.toString(Integer.parseInt(it.group(1), 16)))
        .replace("\1\3", "\0")
        .replace("\1\2", "\1");
  }
}
