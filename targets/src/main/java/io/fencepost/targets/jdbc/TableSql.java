package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.values.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL for a mapped table, as its columns are now. It lasts for one transaction. What writes or
 * reads back is only {@linkplain Sql#queue queued}.
 */
public interface TableSql {
  /** Has a value for each mapped column. One that was too large to be read is a missing node. */
  record Row(String key, List<JsonNode> values) {}

  interface RowVisitor {
    void visit(Row row) throws SQLException;
  }

  /** Is told how many rows a statement has met, and how many keys it had. */
  interface MetCheck {
    void check(long rows, int keys) throws SQLException;
  }

  Connection connection();

  KeyColumn key();

  List<? extends Column> columns();

  /** Finds by the server's collation, so a key may come back spelled differently. */
  List<String> find(List<String> keys) throws SQLException;

  /** Those that {@link #noteDeleted} was told of, whether or not they have a row again. */
  List<String> findDeleted(List<String> keys) throws SQLException;

  default List<Row> read(List<String> keys, ReadBudget ration) throws SQLException {
    return read(keys, ration, row -> row);
  }

  /** Of each row, only what the function makes of it stays in memory. */
  <T> List<T> read(List<String> keys, ReadBudget ration, Function<Row, T> kept) throws SQLException;

  /** Few rows are in memory at once. Locking keeps others from them until the transaction ends. */
  void visit(List<String> keys, boolean locking, RowVisitor visitor) throws SQLException;

  /**
   * Makes its locks wait for, and keep out, new rows that refer to the locked ones. A deletion
   * would otherwise cascade to a child that was committed after the guard had looked.
   */
  default void lockAgainstNewChildren() {}

  /** False if the key column has got another order, and its copy has not followed yet. */
  boolean sortsLikeDeleted() throws SQLException;

  /** Those of deleted rows too. Some are skipped unless {@link #sortsLikeDeleted}. */
  List<String> keysAfter(@Nullable String key, int most) throws SQLException;

  /** A count of the keys that {@link #keysAfter} lists, between two of them. Null is no bound. */
  Step countKeys(@Nullable String after, @Nullable String through) throws SQLException;

  /**
   * Asks at once whatever writing rows with these values would have to ask the server in between.
   */
  default void prepareFor(Stream<List<JsonNode>> rows) throws SQLException {}

  /** The same for deleting rows. */
  default void prepareToDelete() throws SQLException {}

  /** The visitor must not use the connection. */
  void readBack(List<String> keys, RowVisitor visitor) throws SQLException;

  /** As {@link Sql#afterQueued}. */
  default void afterQueued(Sql.Action action) throws SQLException {
    Sql.afterQueued(connection(), action);
  }

  /** See {@link LockedRows#doubt}. */
  default void doubt(String key) {}

  void insert(List<Row> rows) throws SQLException;

  /** The columns with those indexes keep what they hold. */
  void update(List<Row> rows, Set<Integer> unchanged, MetCheck check) throws SQLException;

  /** See {@link LockedRows#demandsRowsAsLocked}. */
  default boolean demandsRowsAsLocked() {
    return false;
  }

  void delete(List<String> keys, MetCheck check) throws SQLException;

  void noteDeleted(List<String> keys) throws SQLException;

  /** The statements on the department's table that a delivery needs the rights for. */
  List<String> statements();
}
