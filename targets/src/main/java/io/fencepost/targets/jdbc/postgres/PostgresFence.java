package io.fencepost.targets.jdbc.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Applied;
import io.fencepost.targets.jdbc.FenceTable;
import io.fencepost.targets.jdbc.LocalSettings;
import io.fencepost.targets.jdbc.PartsRows;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.SideEffects;
import io.fencepost.targets.jdbc.Unmigrated;
import io.fencepost.targets.jdbc.postgres.PostgresPlaces.Sighting;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each statement takes its rows as arrays. */
final class PostgresFence implements FenceTable {
  private static final Pattern ESCAPED = Pattern.compile("\1\4(\\p{XDigit}{6})");
  private static final String NO_SUCH_COLUMN = "42703";
  private static final String LOCKING = " ORDER BY entity FOR NO KEY UPDATE";

  /** The search path may lead to a table of this name that lies beside another schema's fence. */
  private static final String IS_READABLE =
      """
      SELECT 1 FROM pg_class AS c WHERE oid = to_regclass(?) AND has_any_column_privilege(oid, 'SELECT')
        AND NOT EXISTS (SELECT FROM pg_class AS own JOIN pg_class AS other USING (relname)
          WHERE own.oid = to_regclass(?) AND other.relnamespace = c.relnamespace AND other.oid <> own.oid)""";

  /** Finding this many rows by their places saves more than waiting for the places costs. */
  private static final int ROWS_WORTH_A_TRIP = 256;

  private final String name;
  private final String fence;
  private final boolean keepsValues;
  private final LocalSettings localSettings = new LocalSettings();

  /** An update that goes singly needs one each time, so each form is put together only once. */
  private final Map<List<?>, String> updates = new ConcurrentHashMap<>();

  /** The database's, as of the latest statement. */
  private volatile Charset encoding = UTF_8;

  /**
   * @param fence the table that this one lies beside, or its own name
   */
  PostgresFence(String name, String fence, boolean keepsValues) {
    this.fence = fence;
    this.name = name;
    this.keepsValues = keepsValues;
  }

  @Override
  public boolean keepsValues() {
    return keepsValues;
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
    return !Sql.text(connection, IS_READABLE, name, fence).isEmpty();
  }

  /** It asks for the table's size, since a query of a missing table would end the transaction. */
  @Override
  public boolean mayShowRows(Connection connection) throws SQLException {
    String sql = IS_READABLE + " AND (relkind <> 'r' OR pg_relation_size(oid) > 0)";
    return !Sql.text(connection, sql, name, fence).isEmpty();
  }

  @Override
  public void requireAllRowsShown(Connection connection) throws SQLException {
    PostgresPolicies.requireAllRowsShown(connection, name);
  }

  @Override
  public List<String> statements() {
    return List.of(
        selectEntries(Detail.NONE) + fromKeys() + LOCKING,
        insertSql(),
        updateSql(1, keepsValues ? PartsRows.COLUMN : null, /* byPlace= */ false));
  }

  @Override
  public SideEffects sideEffects(Connection connection, List<String> statements) {
    return new PostgresSideEffects(connection, localSettings, statements);
  }

  @Override
  public void lookAhead(Connection connection) throws SQLException {
    Sql.queue(connection, PostgresPlaces.of(connection, this).question(name));
  }

  @Override
  public Map<String, Entry> queueEntries(
      Connection connection, List<String> entities, Detail detail, boolean locking)
      throws SQLException {
    encoding = PostgresEncoding.of(connection);
    PostgresPlaces places = PostgresPlaces.of(connection, this);
    boolean withPlaces = places.areUsable();
    String sql =
        selectEntries(detail)
            + (withPlaces ? ", ctid" : "")
            + (entities.size() == 1 ? fromKey() : fromKeys());
    Map<String, Entry> entries = new HashMap<>();
    Step.RowVisitor keep =
        row -> {
          String entity = keepEntry(row, entries);
          if (withPlaces) {
            places.seen(entity, row.getString(4), row.getLong(2));
          }
        };
    Sql.queue(
        connection,
        Step.of(sql + (locking ? LOCKING : ""), Collections.singletonList(keys(entities)))
            .eachRow(keep)
            .failingAs(failure -> explained(failure, detail)));
    return entries;
  }

  /** A row that shows at the place where it was written has not been changed since. */
  @Override
  public Map<String, Entry> readBack(Connection connection, List<String> entities)
      throws SQLException {
    PostgresPlaces places = PostgresPlaces.of(connection, this);
    if (entities.size() < ROWS_WORTH_A_TRIP || !places.areUsable()) {
      return FenceTable.super.readBack(connection, entities);
    }
    Sql.flush(connection);
    Map<String, Entry> entries = new HashMap<>();
    String sql =
        "%s FROM unnest(%s) AS place JOIN %s AS f ON f.ctid = place.place"
            .formatted(selectEntries(Detail.VALUE), arrayOf("tid"), name);
    List<String[]> written = Collections.singletonList(places.ofWritten(entities));
    Sql.query(connection, sql, written, row -> keepEntry(row, entries));
    List<String> moved = entities.stream().filter(it -> !entries.containsKey(it)).toList();
    if (!moved.isEmpty()) {
      entries.putAll(entries(connection, moved, Detail.VALUE, /* locking= */ false).get());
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
    PostgresPlaces places = PostgresPlaces.of(connection, this);
    List<Write> seen = new ArrayList<>();
    List<Write> unseen = new ArrayList<>();
    applied.forEach(
        (entity, fact) -> {
          Sighting row = places.sightingOf(entity);
          (row == null ? unseen : seen).add(fact.asWrite(entity, row == null ? 0 : row.token()));
        });
    if (!seen.isEmpty()) {
      Sql.queue(
          connection,
          updateOf(seen, Applied.COLUMN, places).counting(rows -> expectUnlocked(seen, rows)));
    }
    if (!unseen.isEmpty()) {
      Sql.queue(connection, Step.of(noting(unseen.size()), arrays(unseen, /* withValues= */ true)));
    }
  }

  @Override
  public void insert(Connection connection, List<Write> writes) throws SQLException {
    encoding = PostgresEncoding.of(connection);
    if (!writes.isEmpty()) {
      Step insert =
          noticing(insertSql(), arrays(writes, keepsValues), PostgresPlaces.of(connection, this));
      Sql.queue(connection, insert.counting(rows -> expect(writes, rows)));
    }
  }

  @Override
  public void update(Connection connection, List<Write> round, @Nullable String column)
      throws SQLException {
    encoding = PostgresEncoding.of(connection);
    PostgresPlaces places = PostgresPlaces.of(connection, this);
    if (!round.isEmpty()) {
      Sql.queue(connection, updateOf(round, column, places).counting(rows -> expect(round, rows)));
    }
  }

  /** PostgreSQL shows a commit to others only once it is durable, but a standby may lack it. */
  @Override
  public void syncAtCommit(Connection connection) throws SQLException {
    Sql.run(connection, PostgresAtomicity.KEEP_SYNC_ON);
  }

  @Override
  public void commit(Connection connection) throws SQLException {
    if (Transactions.of(connection).isolation() != Session.Isolation.LATEST) {
      PostgresRewrites.requireNoneReplaced(connection);
    }
    connection.commit();
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    encoding = PostgresEncoding.of(connection);
    return rows(
        connection,
        fromKeys(),
        Collections.singletonList(keys(entities)),
        entities.size(),
        withValues);
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    encoding = PostgresEncoding.of(connection);
    String from =
        " FROM %s WHERE entity > ? AND (token > 0%s) ORDER BY entity LIMIT ?"
            .formatted(name, keepsValues ? " OR value IS NOT NULL" : "");
    return rows(connection, from, List.of(keyOf(after), mostRows), mostRows, withValues);
  }

  @Override
  public Comparator<String> order() {
    return Comparator.comparing(
        entity -> keyOf(entity).getBytes(encoding), Arrays::compareUnsigned);
  }

  private void expect(List<Write> writes, long changedRows) throws RejectedValue {
    if (changedRows < writes.size()) {
      throw new RejectedValue(
          "A trigger, rule or policy on " + name + " dropped the row without an error.");
    }
  }

  /** It fails as in a deadlock, so that the transaction is run again. */
  private void expectUnlocked(List<Write> writes, long changedRows) throws SQLException {
    if (changedRows < writes.size()) {
      throw new SQLException("Someone else has just changed a row of " + name + ".", "40001");
    }
  }

  private SQLException explained(SQLException failure, Detail detail) {
    boolean lacksColumn = detail == Detail.APPLIED && NO_SUCH_COLUMN.equals(failure.getSQLState());
    return lacksColumn ? new Unmigrated(name) : failure;
  }

  private Step updateOf(List<Write> round, @Nullable String column, PostgresPlaces places) {
    List<Object> arrays = new ArrayList<>(arrays(round, column != null));
    arrays.add(round.stream().mapToLong(Write::getPrevious).toArray());
    String[] known =
        round.stream()
            .map(write -> places.sightingOf(write.getEntity()))
            .filter(Objects::nonNull)
            .map(Sighting::place)
            .toArray(String[]::new);
    round.forEach(write -> places.moving(write.getEntity()));
    boolean byPlace = known.length == round.size() && round.size() > 1;
    if (byPlace) {
      arrays.add(known);
    }
    String sql =
        updates.computeIfAbsent(
            Arrays.asList(round.size() == 1, column, byPlace),
            form -> updateSql(round.size(), column, byPlace));
    return noticing(
        sql,
        round.size() == 1 ? Lists.transform(arrays, PostgresFence::onlyElementOf) : arrays,
        places);
  }

  private static Object onlyElementOf(Object array) {
    return array instanceof long[] numbers
        ? (Object) numbers[0]
        : new PostgresPipelines.Untyped(((String[]) array)[0]);
  }

  /** A write that tells where its rows went, if they will be read back. */
  private Step noticing(String sql, List<Object> arrays, PostgresPlaces places) {
    Step write =
        keepsValues && places.areUsable()
            ? Step.of(sql + " RETURNING f.entity, f.ctid", arrays)
                .eachRow(row -> places.written(row.getString(1), row.getString(2)))
            : Step.of(sql, arrays);
    return write.asDepartments();
  }

  private String insertSql() {
    return (keepsValues
            ? """
            INSERT INTO %s AS f (entity, token, value) SELECT entity, token, value::json
            FROM unnest(?::text[], ?::bigint[], ?::text[]) AS w(entity, token, value)"""
            : "INSERT INTO %s (entity, token) SELECT * FROM unnest(?::text[], ?::bigint[])")
        .formatted(name);
  }

  /** By place, the key is compared in a way for which the planner cannot choose the index. */
  private String updateSql(int rows, @Nullable String column, boolean byPlace) {
    List<String> types = new ArrayList<>(List.of("text", "bigint"));
    String names = "entity, token";
    String changes = "token = w.token";
    if (column != null) {
      types.add("text");
      names += ", value";
      changes += ", " + column + " = w.value" + (keepsValues ? "::json" : "");
    }
    types.add("bigint");
    names += ", previous";
    if (byPlace) {
      types.add("tid");
      names += ", place";
    }
    String isItsRow =
        byPlace
            ? "f.ctid = w.place AND f.entity IS NOT DISTINCT FROM w.entity"
            : "f.entity = w.entity";
    return "UPDATE %s AS f SET %s FROM %s AS w(%s) WHERE %s AND f.token = w.previous"
        .formatted(name, changes, givenRows(rows, types), names, isItsRow);
  }

  /** The planner takes any set for several rows, and might scan a small table for each update. */
  private static String givenRows(int rows, List<String> types) {
    return rows == 1
        ? types.stream().map(it -> "?::" + it).collect(joining(", ", "(SELECT ", ")"))
        : types.stream().map(PostgresFence::arrayOf).collect(joining(", ", "unnest(", ")"));
  }

  /** The planner cannot see this array's length, so one plan serves all the rounds of a chain. */
  private static String arrayOf(String type) {
    return "(SELECT ?::" + type + "[])";
  }

  private String definition(String moreColumns) {
    return """
        CREATE TABLE IF NOT EXISTS %s (entity text COLLATE "C" PRIMARY KEY, token bigint NOT NULL%s)
        WITH (fillfactor = 80)"""
        .formatted(name, moreColumns);
  }

  private String selectEntries(Detail detail) {
    String third =
        switch (detail) {
          case NONE -> "NULL";
          case VALUE -> PartsRows.COLUMN;
          case APPLIED -> Applied.COLUMN;
          case HASH_OF_VALUE ->
              "encode(sha256(convert_to(NULLIF(value::text, ''), 'UTF8')), 'hex')";
        };
    return "SELECT entity, token, " + third;
  }

  /** Returns its entity. */
  private static String keepEntry(ResultSet row, Map<String, Entry> entries) throws SQLException {
    String entity = entityOf(row.getString(1));
    entries.put(entity, new Entry(row.getLong(2), row.getString(3)));
    return entity;
  }

  /** For a list, the server would plan the statement anew for each update. */
  private String fromKey() {
    return " FROM " + name + " WHERE entity = (?::text[])[1]";
  }

  private String fromKeys() {
    return " FROM " + name + " WHERE entity = ANY(?::text[])";
  }

  private List<HeldRow> rows(
      Connection connection, String from, List<?> parameters, int mostRows, boolean withValues)
      throws SQLException {
    ReadBudget ration = new ReadBudget(withValues);
    Sql.RowReader<HeldRow> reader =
        ration.guarding(
            row -> FenceTable.heldRow(entityOf(row.getString(1)), row, withValues, ration));
    if (!withValues) {
      return Sql.query(connection, "SELECT entity, token" + from, parameters, reader);
    }
    var value = new PostgresRead.Value("value", "left(value::text, " + MAX_VALUE_CHARS + ")", true);
    return new PostgresRead("entity, token", List.of(value), fromKeys())
        .run(connection, from, parameters, mostRows, reader);
  }

  private List<Object> arrays(List<Write> writes, boolean withValues) {
    String[] keys = keys(Lists.transform(writes, Write::getEntity));
    long[] tokens = writes.stream().mapToLong(Write::getToken).toArray();
    if (!withValues) {
      return List.of(keys, tokens);
    }
    Stream<String> values = writes.stream().map(FenceTable::valueOf);
    return List.of(keys, tokens, values.toArray(String[]::new));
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
    if (key.indexOf('\1') < 0) {
      return key;
    }
    return ESCAPED
        .matcher(key)
        .replaceAll(it -> Character.toString(Integer.parseInt(it.group(1), 16)))
        .replace("\1\3", "\0")
        .replace("\1\2", "\1");
  }
}
