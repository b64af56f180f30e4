package io.fencepost.targets.jdbc.mariadb;

import static io.fencepost.targets.jdbc.Handover.Settings.FOR_UPDATES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Applied;
import io.fencepost.targets.jdbc.FenceTable;
import io.fencepost.targets.jdbc.PartsRows;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.SideEffects;
import io.fencepost.targets.jdbc.Unmigrated;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Each statement lists its rows. */
public final class MariaDbFence implements FenceTable {
  static final int NO_RIGHT = 1142;
  private static final int NO_SUCH_COLUMN = 1054;
  private static final String APPLIED = Applied.COLUMN + " TEXT CHARACTER SET ascii";

  /** The server goes through an update's cases for each of its rows. */
  private static final int MAX_CASES = 32;

  /** Nor can a trigger or a function. */
  private static final Pattern CANNOT_COMMIT =
      Pattern.compile("(?i)\\s*(INSERT|UPDATE|DELETE|REPLACE|SELECT)\\b");

  private final String name;
  private final String syncTable;
  private final boolean keepsValues;

  MariaDbFence(String name, String syncTable, boolean keepsValues) {
    this.name = name;
    this.syncTable = syncTable;
    this.keepsValues = keepsValues;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public boolean keepsValues() {
    return keepsValues;
  }

  /**
   * Keys are bytes, since even a binary collation ignores trailing spaces. Values are text, since
   * MariaDB's JSON refuses deep nesting and MySQL's reorders fields.
   */
  @Override
  public List<String> definition() {
    String value = keepsValues ? ", value LONGTEXT CHARACTER SET utf8mb4 COLLATE utf8mb4_bin" : "";
    return List.of(defineSync(syncTable), definition(value));
  }

  @Override
  public String definitionWithApplied() {
    return definition(", " + APPLIED);
  }

  @Override
  public String addApplied() {
    return "ALTER TABLE %s ADD COLUMN %s".formatted(name, APPLIED);
  }

  private String definition(String moreColumns) {
    return """
        CREATE TABLE IF NOT EXISTS %s (entity VARBINARY(%s) PRIMARY KEY, token BIGINT NOT NULL%s)
        ENGINE = InnoDB"""
        .formatted(name, Limits.MAX_KEY_BYTES, moreColumns);
  }

  public static String defineSync(String table) {
    return "CREATE TABLE IF NOT EXISTS %s (slot INT PRIMARY KEY, syncs BIGINT NOT NULL) ENGINE = InnoDB"
        .formatted(table);
  }

  @Override
  public boolean isReadable(Connection connection) throws SQLException {
    return showsRow(connection, "SELECT COUNT(*) FROM " + name + " WHERE 1 = 0");
  }

  @Override
  public boolean mayShowRows(Connection connection) throws SQLException {
    return showsRow(connection, "SELECT 1 FROM " + name + " LIMIT 1");
  }

  /** False too if the table is missing, or not this user's to read. */
  private static boolean showsRow(Connection connection, String sql) throws SQLException {
    try {
      return !Sql.query(connection, sql, List.of(), row -> row.getLong(1)).isEmpty();
    } catch (SQLException failure) {
      if (failure.getErrorCode() != MariaDb.NO_SUCH_TABLE && failure.getErrorCode() != NO_RIGHT) {
        throw failure;
      }
      return false;
    }
  }

  @Override
  public List<String> statements() {
    return List.of(
        selectIn(1, keepsValues),
        insert(1),
        update(1, keepsValues ? PartsRows.COLUMN : null),
        sync());
  }

  @Override
  public SideEffects sideEffects(Connection connection, List<String> statements) {
    boolean mayCommit =
        !statements.stream().allMatch(sql -> CANNOT_COMMIT.matcher(sql).lookingAt());
    return new SideEffects() {
      @Override
      public boolean mayCommit() {
        return mayCommit;
      }

      @Override
      public boolean takesRowsAsGiven(String table) throws SQLException {
        return MariaDbCatalogue.lacksTriggersBefore(connection, table);
      }
    };
  }

  @Override
  public Map<String, Entry> queueEntries(
      Connection connection, List<String> entities, Detail detail, boolean locking) {
    String third =
        switch (detail) {
          case NONE -> "NULL";
          case VALUE -> PartsRows.COLUMN;
          case APPLIED -> Applied.COLUMN;
          case HASH_OF_VALUE ->
              "IF(LENGTH(value) > 0, SHA2(CONVERT(value USING utf8mb4), 256), NULL)";
        };
    Map<String, Entry> entries = new HashMap<>();
    for (List<String> piece : Sql.pieces(entities)) {
      String sql =
          "SELECT entity, token, %s FROM %s FORCE INDEX (PRIMARY) WHERE entity IN (%s)%s"
              .formatted(third, name, Sql.repeat("?", piece.size()), locking ? " FOR UPDATE" : "");
      Sql.queue(
          connection,
          Step.of(sql, Lists.transform(piece, MariaDbFence::keyOf))
              .eachRow(
                  row -> entries.put(entityOf(row), new Entry(row.getLong(2), row.getString(3))))
              .failingAs(failure -> explained(failure, detail)));
    }
    return entries;
  }

  private SQLException explained(SQLException failure, Detail detail) {
    boolean lacksColumn = detail == Detail.APPLIED && failure.getErrorCode() == NO_SUCH_COLUMN;
    return lacksColumn ? new Unmigrated(name) : failure;
  }

  @Override
  public String noting(int rows) {
    return "INSERT INTO %1$s (entity, token, %2$s) VALUES %3$s ON DUPLICATE KEY UPDATE token = VALUES(token), %2$s = VALUES(%2$s)"
        .formatted(name, Applied.COLUMN, Sql.repeat("(?,?,?)", rows));
  }

  @Override
  public void note(Connection connection, SortedMap<String, Applied> applied) {
    for (List<Map.Entry<String, Applied>> piece : Sql.pieces(List.copyOf(applied.entrySet()))) {
      List<Object> parameters = new ArrayList<>();
      piece.forEach(
          it ->
              parameters.addAll(
                  List.of(keyOf(it.getKey()), it.getValue().token(), it.getValue().text())));
      Sql.queue(connection, Step.of(noting(piece.size()), parameters));
    }
  }

  @Override
  public void insert(Connection connection, List<Write> writes) {
    for (List<Write> piece : Sql.pieces(writes)) {
      Sql.queue(connection, Step.of(insert(piece.size()), parameters(piece)));
    }
  }

  /** Not an upsert, which would fire the table's BEFORE INSERT triggers too. */
  @Override
  public void update(Connection connection, List<Write> round, @Nullable String column) {
    Map<Integer, String> bySize = new HashMap<>();
    for (List<Write> some : Lists.partition(round, MAX_CASES)) {
      for (List<Write> piece : Sql.pieces(some)) {
        String sql = bySize.computeIfAbsent(piece.size(), rows -> update(rows, column));
        Sql.queue(connection, Step.of(sql, cases(piece, column != null)).under(FOR_UPDATES));
      }
    }
  }

  /**
   * InnoDB frees a transaction's locks before its commit is synced, so a token seen under a lock
   * may yet be lost. A commit that has changed something waits for all the log before it.
   */
  @Override
  public void syncAtCommit(Connection connection) throws SQLException {
    Sql.update(connection, sync(), List.of());
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    List<HeldRow> rows = new ArrayList<>();
    ReadBudget ration = new ReadBudget(withValues);
    List<Step> steps = new ArrayList<>();
    for (List<String> piece : Sql.pieces(entities)) {
      List<byte[]> keys = Lists.transform(piece, MariaDbFence::keyOf);
      steps.add(reading(selectIn(piece.size(), withValues), keys, withValues, ration, rows));
    }
    Sql.await(connection, steps);
    return rows;
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    String sql =
        "%s WHERE entity > ? AND (token > 0%s) ORDER BY entity LIMIT ?"
            .formatted(select(withValues), keepsValues ? " OR value IS NOT NULL" : "");
    List<HeldRow> rows = new ArrayList<>();
    List<?> parameters = List.of(keyOf(after), mostRows);
    Sql.await(
        connection,
        List.of(reading(sql, parameters, withValues, new ReadBudget(withValues), rows)));
    return rows;
  }

  @Override
  public Comparator<String> order() {
    return Comparator.comparing(MariaDbFence::keyOf, Arrays::compareUnsigned);
  }

  /** A scan, which the planner likes for a small table, would wait for other batches' rows. */
  private String select(boolean withValues) {
    return "SELECT entity, token%s FROM %s FORCE INDEX (PRIMARY)"
        .formatted(withValues ? ", LEFT(value, " + MAX_VALUE_CHARS + ")" : "", name);
  }

  private String selectIn(int rows, boolean withValues) {
    return select(withValues) + " WHERE entity IN (" + Sql.repeat("?", rows) + ")";
  }

  private String insert(int rows) {
    return keepsValues
        ? "INSERT INTO " + name + " (entity, token, value) VALUES " + Sql.repeat("(?,?,?)", rows)
        : "INSERT INTO " + name + " (entity, token) VALUES " + Sql.repeat("(?,?)", rows);
  }

  /**
   * A row with another token would get NULL, which the server refuses. A mere condition would not
   * stop a driver that replays a transaction, and looks at no count.
   */
  private String update(int rows, @Nullable String column) {
    String token = "CASE" + " WHEN entity = ? AND token = ? THEN ?".repeat(rows) + " END";
    String choice = "CASE entity" + " WHEN ? THEN ?".repeat(rows) + " END";
    return "UPDATE %s FORCE INDEX (PRIMARY) SET token = %s%s WHERE entity IN (%s)"
        .formatted(
            name,
            token,
            column == null ? "" : ", " + column + " = " + choice,
            Sql.repeat("?", rows));
  }

  private List<@Nullable Object> cases(List<Write> writes, boolean withValues) {
    List<byte[]> keys = writes.stream().map(write -> keyOf(write.getEntity())).toList();
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      parameters.add(keys.get(i));
      parameters.add(writes.get(i).getPrevious());
      parameters.add(writes.get(i).getToken());
    }
    for (int i = 0; withValues && i < keys.size(); i++) {
      parameters.add(keys.get(i));
      parameters.add(FenceTable.valueOf(writes.get(i)));
    }
    parameters.addAll(keys);
    return parameters;
  }

  private String sync() {
    return "INSERT INTO %s VALUES (MOD(CONNECTION_ID(), 1024), 1)".formatted(syncTable)
        + " ON DUPLICATE KEY UPDATE syncs = syncs + 1";
  }

  private List<@Nullable Object> parameters(List<Write> writes) {
    List<@Nullable Object> parameters = new ArrayList<>();
    for (Write write : writes) {
      parameters.add(keyOf(write.getEntity()));
      parameters.add(write.getToken());
      if (keepsValues) {
        parameters.add(FenceTable.valueOf(write));
      }
    }
    return parameters;
  }

  private static Step reading(
      String sql, List<?> parameters, boolean withValues, ReadBudget ration, List<HeldRow> into) {
    Sql.RowReader<HeldRow> reader =
        ration.guarding(row -> FenceTable.heldRow(entityOf(row), row, withValues, ration));
    return Step.of(sql, parameters).streaming().eachRow(row -> into.add(reader.read(row)));
  }

  private static byte[] keyOf(String entity) {
    return entity.getBytes(UTF_8);
  }

  private static String entityOf(ResultSet row) throws SQLException {
    return new String(row.getBytes(1), UTF_8);
  }
}
