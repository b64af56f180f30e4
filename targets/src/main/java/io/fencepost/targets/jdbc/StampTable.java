package io.fencepost.targets.jdbc;

import static java.util.Objects.requireNonNull;

import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Findings;
import io.fencepost.targets.NotStamped;
import io.fencepost.targets.StampedTarget;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/**
 * Says whose the fence beside it is, whether that has had rows, and which pause was the last. It is
 * not in the fence itself, which a department may read, and have triggers on.
 *
 * <p>Every transaction that writes reads it under a shared lock, and every change of owner or pause
 * takes that lock alone. So nothing commits under a stamp that has been replaced.
 */
public final class StampTable {
  /**
   * Numbers in slots below zero.
   *
   * @param table for its name and rights alone
   * @param lockShared like {@code lockAlone}, a statement whose lock lasts until the transaction
   *     ends
   */
  public record Shape(
      FenceTable table, String column, String definition, String lockShared, String lockAlone) {}

  public static final int DATABASE = -1;
  private static final int FOUNDING = -2;
  private static final int PAUSE = -3;

  /**
   * A table's number in this slot, or in any below, says that it has had rows. An earlier version
   * may have left a 2 below it, and a note in slot -4. Neither counts.
   */
  private static final int HAD_ROWS = -16;

  private static final long OF_FENCE = 1;
  private static final long OF_EVENTS = 3;

  /** One of the tables without whose rows an update could take effect again. */
  public record TokenTable(FenceTable table, long number) {
    boolean hadRows(Map<Integer, Long> slots) {
      return slots.entrySet().stream()
          .anyMatch(it -> it.getKey() <= HAD_ROWS && it.getValue() == number);
    }

    boolean hasRows(Connection connection) throws SQLException {
      return table.isReadable(connection) && !Sql.text(connection, anyRow()).isEmpty();
    }

    boolean takesAnyOf(List<Write> writes) {
      return number == OF_FENCE || writes.stream().anyMatch(LockedTokens::goesBesideValue);
    }

    String anyRow() {
      return "SELECT 1 FROM " + table.name() + " LIMIT 1";
    }
  }

  private final Dialect dialect;
  private final WriteStrategy strategy;
  private final Shape shape;
  private final KeySlots keys;
  private final List<TokenTable> tokenTables = new ArrayList<>();
  private final Optional<FenceStamp> own;
  private final String select;
  private final String insert;
  private final String update;
  private volatile long passedPause;

  StampTable(
      Dialect dialect, WriteStrategy strategy, JdbcOptions options, Optional<FenceStamp> own) {
    this.dialect = dialect;
    this.strategy = strategy;
    this.own = own;
    tokenTables.add(new TokenTable(strategy.fence(), OF_FENCE));
    if (options.getEventsCount() > 0) {
      strategy.givenUpTokens().ifPresent(it -> tokenTables.add(new TokenTable(it, OF_EVENTS)));
    }
    shape = dialect.stampTable(DatabaseSpec.fenceTable(options));
    keys = new KeySlots(new SlotSql(dialect, shape), own.isPresent());
    String name = shape.table().name();
    select = "SELECT slot, %s FROM %s WHERE slot < 0".formatted(shape.column(), name);
    insert = "INSERT INTO %s (%s, slot) VALUES (?, ?)".formatted(name, shape.column());
    update = "UPDATE %s SET %s = ? WHERE slot = ?".formatted(name, shape.column());
  }

  /** At the start of a transaction that only reads, which a failure may have ended. */
  void requireOwn(Connection connection) throws SQLException {
    if (own.isPresent()) {
      readOwn(connection, /* locking= */ false);
    }
  }

  /**
   * The same for one that writes. Having read the fence keeps others from replacing it meanwhile.
   *
   * @return what the transaction must give to {@link #noteRows} at its end
   */
  public List<TokenTable> holdFor(Connection connection, List<Write> writes) throws SQLException {
    if (own.isEmpty()) {
      return List.of();
    }
    Map<Integer, Long> slots = readOwn(connection, /* locking= */ true);
    if (StampedTarget.hasUpdates(writes) && pauseOf(slots) != passedPause) {
      throw new NotStamped();
    }
    for (TokenTable table : tokenTables) {
      if (table.hadRows(slots) && StampedTarget.hasUpdates(writes)) {
        Sql.queue(
            connection,
            Step.of(table.anyRow()).then((rows, rowsMet) -> requireAny(requireNonNull(rows))));
      }
    }
    return tokenTables.stream().filter(it -> !it.hadRows(slots) && it.takesAnyOf(writes)).toList();
  }

  /** The same for one that writes only marks. */
  void holdUnpaused(Connection connection) throws SQLException {
    if (pauseOf(readOwn(connection, /* locking= */ true)) != passedPause) {
      throw new NotStamped();
    }
  }

  public KeySlots keys() {
    return keys;
  }

  Shape shape() {
    return shape;
  }

  /** In a slot of its own, so that a fence's first transactions do not wait for one another. */
  public void noteRows(Connection connection, List<TokenTable> unnoted) throws SQLException {
    for (TokenTable table : unnoted) {
      if (table.hasRows(connection)) {
        int slot = ThreadLocalRandom.current().nextInt(Integer.MIN_VALUE, HAD_ROWS);
        Sql.update(connection, insert, List.of(table.number(), slot));
      }
    }
  }

  public void endStalledTransactions(Connection connection) throws SQLException {
    dialect.endStalledTransactions(connection, shape.table());
  }

  void passPause(long pause) {
    passedPause = pause;
  }

  /** A stamp precedes the tokens, and rows precede their note. Each is read in the other order. */
  FenceState state(Connection connection) throws SQLException {
    boolean hasTokens = hasTokens(connection, strategy.fence());
    if (!hasTokens && strategy.givenUpTokens().isPresent()) {
      hasTokens = hasTokens(connection, strategy.givenUpTokens().get());
    }
    Map<Integer, Long> slots = slots(connection);
    FenceState.Builder state = FenceState.newBuilder().setHasTokens(hasTokens);
    stampOf(slots).ifPresent(state::setStamp);
    for (TokenTable table : tokenTables) {
      if (table.hadRows(slots) && !table.hasRows(connection)) {
        state.setEmptied(true);
      }
    }
    return state.setPause(pauseOf(slots)).build();
  }

  /** Empty if the table is missing. */
  Map<Integer, Long> slots(Connection connection) throws SQLException {
    return shape.table().isReadable(connection) ? read(connection) : Map.of();
  }

  /** False if it is to be tried again, because another transaction was in the way. */
  boolean stamp(Connection connection, FenceState seen, Function<SQLException, String> words)
      throws SQLException {
    if (!shape.table().isReadable(connection)) {
      create(connection, words);
    }
    return replaceStamp(
        connection,
        seen,
        slots -> {
          noteRowsAnew(connection, slots, seen);
          keys.begin(connection, seen.getHasTokens());
        });
  }

  /** The same, but the notes of rows stay as they are. */
  boolean inherit(Connection connection, FenceState seen) throws SQLException {
    return replaceStamp(connection, seen, slots -> {});
  }

  private void noteRowsAnew(Connection connection, Map<Integer, Long> slots, FenceState seen)
      throws SQLException {
    for (int slot : slots.keySet()) {
      if (slot <= HAD_ROWS) {
        put(connection, slots, slot, 0);
      }
    }
    int slot = HAD_ROWS;
    for (TokenTable table : tokenTables) {
      if (seen.getHasTokens() && table.hasRows(connection)) {
        put(connection, slots, slot--, table.number());
      }
    }
  }

  private boolean replaceStamp(Connection connection, FenceState seen, Change further)
      throws SQLException {
    // One who comes late has no need to hold the deliveries up.
    if (!state(connection).equals(seen)) {
      return true;
    }
    FenceStamp stamp = own.orElseThrow();
    return changeAlone(
        connection,
        slots -> {
          if (!state(connection).equals(seen)) {
            return;
          }
          put(connection, slots, DATABASE, stamp.getDatabase());
          put(connection, slots, FOUNDING, stamp.getFounding());
          further.make(slots);
        });
  }

  /** The same. A fence that is not this target's own takes none of its writes anyway. */
  boolean markPause(Connection connection) throws SQLException {
    if (own.isEmpty() || !stampOf(slots(connection)).equals(own)) {
      return true;
    }
    long pause = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return changeAlone(connection, slots -> put(connection, slots, PAUSE, pause));
  }

  List<Finding> check(Connection connection, Function<SQLException, String> words)
      throws SQLException {
    try {
      List<String> statements = new ArrayList<>(List.of(select, insert, update));
      if (!shape.table().isReadable(connection)) {
        statements.add(0, shape.definition());
      }
      for (String sql : statements) {
        dialect.inspector().vet(connection, sql);
      }
      return List.of();
    } catch (SQLException failure) {
      FailureKind trouble = dialect.troubleOf(failure);
      if (trouble == FailureKind.LOST_CONNECTION) {
        throw failure;
      }
      if (trouble == FailureKind.MISSING_TABLE) {
        // MariaDB's vetting makes no table, and it tests the right before it looks for one.
        return List.of();
      }
      return List.of(Findings.problem("rights", withAdvice(words.apply(failure))));
    } finally {
      connection.rollback();
    }
  }

  private interface Change {
    void make(Map<Integer, Long> slots) throws SQLException;
  }

  private boolean changeAlone(Connection connection, Change change) throws SQLException {
    dialect.requirePrimary(connection);
    try {
      Sql.run(connection, shape.lockAlone());
      change.make(read(connection));
      strategy.fence().commit(connection);
      return true;
    } catch (SQLException failure) {
      if (!clearWayAfter(connection, failure)) {
        throw failure;
      }
      return false;
    }
  }

  /** Says whether another transaction was in the way. If so, this one has been rolled back. */
  boolean clearWayAfter(Connection connection, SQLException failure) throws SQLException {
    if (!List.of(FailureKind.LOCK_TIMEOUT, FailureKind.DUPLICATE, FailureKind.CONFLICT)
        .contains(dialect.troubleOf(failure))) {
      return false;
    }
    connection.rollback();
    endStalledTransactions(connection);
    return true;
  }

  private void put(Connection connection, Map<Integer, Long> slots, int slot, long number)
      throws SQLException {
    Sql.update(connection, slots.containsKey(slot) ? update : insert, List.of(number, slot));
  }

  private void create(Connection connection, Function<SQLException, String> words)
      throws SQLException {
    try {
      dialect.createTables(connection, List.of(shape.definition()));
      // The right to make a table need not bring the right to use it.
      read(connection);
    } catch (SQLException failure) {
      throw dialect.lacksRight(failure)
          ? new SQLException(withAdvice(words.apply(failure)))
          : failure;
    }
  }

  private String withAdvice(String denial) {
    return "%s (Let the user create, read and write %s, which says whose the fence is.)"
        .formatted(denial, shape.table().name());
  }

  private Map<Integer, Long> readOwn(Connection connection, boolean locking) throws SQLException {
    Map<Integer, Long> slots;
    try {
      if (locking) {
        Sql.queue(connection, Step.of(shape.lockShared()));
      }
      slots = read(connection);
    } catch (SQLException failure) {
      FailureKind trouble = dialect.troubleOf(failure);
      if (trouble != FailureKind.MISSING_TABLE && trouble != FailureKind.OUTAGE) {
        throw failure;
      }
      connection.rollback();
      // Another node may have made the table just now.
      throw trouble == FailureKind.OUTAGE && shape.table().isReadable(connection)
          ? failure
          : new NotStamped();
    }
    if (!stampOf(slots).equals(own)) {
      throw new NotStamped();
    }
    return slots;
  }

  private Map<Integer, Long> read(Connection connection) throws SQLException {
    Map<Integer, Long> slots = new HashMap<>();
    Sql.query(connection, select, List.of(), row -> slots.put(row.getInt(1), row.getLong(2)));
    return slots;
  }

  private static void requireAny(ResultSet rowsOfFence) throws SQLException {
    if (!rowsOfFence.next()) {
      throw new NotStamped();
    }
  }

  private static Optional<FenceStamp> stampOf(Map<Integer, Long> slots) {
    return Optional.ofNullable(slots.get(DATABASE))
        .map(
            database ->
                FenceStamp.newBuilder()
                    .setDatabase(database.intValue())
                    .setFounding(slots.getOrDefault(FOUNDING, 0L))
                    .build());
  }

  private static long pauseOf(Map<Integer, Long> slots) {
    return slots.getOrDefault(PAUSE, 0L);
  }

  private static boolean hasTokens(Connection connection, FenceTable fence) throws SQLException {
    String sql = "SELECT 1 FROM " + fence.name() + " WHERE token > 0 LIMIT 1";
    return fence.isReadable(connection)
        && !Sql.query(connection, sql, List.of(), row -> true).isEmpty();
  }
}
