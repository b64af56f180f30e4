package io.fencepost.targets.jdbc;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The table of each entity's token. In the default way of writing it keeps the value too. What
 * writes to it is only {@linkplain Sql#queue queued}, and fails later.
 */
public interface FenceTable {
  /** No more of a value is fetched. It is then too large for a part, and so matches none. */
  int MAX_VALUE_CHARS = Limits.MAX_PART_BYTES + 1;

  /** What is read beside a row's token. */
  enum Detail {
    NONE,
    /**
     * The text of what was {@link Applied}. Without that column, it fails as {@link Unmigrated}.
     */
    APPLIED,
    /** The SHA-256 of the value in UTF-8, in hexadecimal digits. Null if there is no value. */
    HASH_OF_VALUE,
    VALUE
  }

  record Entry(long token, @Nullable String detail) {
    static final Entry NONE = new Entry(0, null);
  }

  /** As quoted. */
  String name();

  boolean keepsValues();

  /** Statements that make whatever is missing. */
  List<String> definition();

  /** The last of those, but with a column for what was {@link Applied}. */
  String definitionWithApplied();

  /** All of those, with that as the last. */
  default List<String> definitionsWithApplied() {
    List<String> statements = new ArrayList<>(definition());
    statements.set(statements.size() - 1, definitionWithApplied());
    return statements;
  }

  /** The statement that adds that column. An earlier version goes on working beside it. */
  String addApplied();

  /** Whether it exists, and this user may read it. The transaction goes on either way. */
  boolean isReadable(Connection connection) throws SQLException;

  /** False only if it is empty or not {@link #isReadable readable}. It takes one short query. */
  boolean mayShowRows(Connection connection) throws SQLException;

  /** Fails if the server may hide some of its rows from this user. */
  default void requireAllRowsShown(Connection connection) throws SQLException {}

  /** The statements that a delivery needs the rights for. */
  List<String> statements();

  /** Those of the present transaction, which may run those statements. */
  default SideEffects sideEffects(Connection connection, List<String> statements) {
    return SideEffects.ROW_BY_ROW;
  }

  /** At the start of a delivery: queues the questions whose answers make the rest cheaper. */
  default void lookAhead(Connection connection) throws SQLException {}

  /** Of the rows that exist. Sorted entities are locked in one order for all couriers. */
  default Sql.Reply<Map<String, Entry>> entries(
      Connection connection, List<String> entities, Detail detail, boolean locking)
      throws SQLException {
    return Sql.onceAnswered(connection, queueEntries(connection, entities, detail, locking));
  }

  /** The same, as a map that is filled when the answers come. */
  Map<String, Entry> queueEntries(
      Connection connection, List<String> entities, Detail detail, boolean locking)
      throws SQLException;

  /** Queues the reading of the rows that were written last, with their values. */
  default Map<String, Entry> readBack(Connection connection, List<String> entities)
      throws SQLException {
    return queueEntries(connection, entities, Detail.VALUE, /* locking= */ false);
  }

  /** The statement with which {@link #note} writes that many rows. */
  String noting(int rows);

  /** Makes the rows that are missing. The entities' tokens are locked, and have been advanced. */
  void note(Connection connection, SortedMap<String, Applied> applied) throws SQLException;

  /** Makes first rows, in order. Fails as a duplicate if a rival has made one meanwhile. */
  void insert(Connection connection, List<Write> writes) throws SQLException;

  /**
   * Changes locked rows. No entity comes twice. Fails unless each row holds its write's {@code
   * previous}.
   *
   * @param column which gets each write's value, if any does
   */
  void update(Connection connection, List<Write> round, @Nullable String column)
      throws SQLException;

  /** Makes the commit of a transaction that advanced no token wait until what it saw is durable. */
  void syncAtCommit(Connection connection) throws SQLException;

  /** Fails unless the commit is as durable as the server is set to make it. */
  default void commit(Connection connection) throws SQLException {
    connection.commit();
  }

  /** The rows that exist, in any order. */
  List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException;

  List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException;

  default long highestToken(Connection connection, long below) throws SQLException {
    String sql = "SELECT COALESCE(MAX(token), 0) FROM " + name() + " WHERE token < ?";
    return Sql.query(connection, sql, List.of(below), row -> row.getLong(1)).get(0);
  }

  /** The order of pages. */
  Comparator<String> order();

  /**
   * Gives each write's token to its entity's row. No entity comes twice.
   *
   * @param held the tokens of the rows that exist
   */
  default void advance(Connection connection, Map<String, Entry> held, List<Write> round)
      throws SQLException {
    List<Write> firsts = new ArrayList<>();
    List<Write> others = new ArrayList<>();
    for (Write write : round.stream().sorted(Comparator.comparing(Write::getEntity)).toList()) {
      Entry before = held.get(write.getEntity());
      if (before == null) {
        firsts.add(write);
      } else {
        // A restore, or the update after one that was given up, names another than the row's.
        others.add(write.toBuilder().setPrevious(before.token()).build());
      }
    }
    insert(connection, firsts);
    update(connection, others, keepsValues() ? PartsRows.COLUMN : null);
  }

  /** Null for a deletion. */
  static @Nullable String valueOf(Write write) {
    return write.getValue().isEmpty() ? null : write.getValue().toStringUtf8();
  }

  /** The row's second column is the token, and its third the value. */
  static HeldRow heldRow(String entity, ResultSet row, boolean withValue, ReadBudget ration)
      throws SQLException {
    HeldRow.Builder held = HeldRow.newBuilder().setEntity(entity).setToken(row.getLong(2));
    if (withValue) {
      held.setValue(ByteString.copyFromUtf8(Objects.toString(row.getString(3), "")));
      ration.count(held.getValue().size());
    }
    return held.build();
  }

  /** One row for each entity, in order, whether or not it was ever written. */
  default List<HeldRow> readEach(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    Map<String, HeldRow> found = new HashMap<>();
    read(connection, entities, withValues).forEach(row -> found.put(row.getEntity(), row));
    HeldRow.Builder absent = HeldRow.newBuilder();
    if (withValues) {
      absent.setValue(ByteString.EMPTY);
    }
    return entities.stream()
        .map(entity -> found.computeIfAbsent(entity, key -> absent.setEntity(key).build()))
        .toList();
  }
}
