package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What {@link Checkup} asks a server. Names are quoted, and the caller rolls back afterwards. */
public interface Inspector {
  record Index(List<String> columns, boolean isUnique) {}

  /** Fails if the statement is malformed or the user lacks a right for it. It changes no data. */
  void vet(Connection connection, String sql) throws SQLException;

  /**
   * The same for a department's statement, which may be of more kinds.
   *
   * @param outline as {@link NamedStatement#outline} gives it
   */
  void vetOwn(Connection connection, String sql, String outline) throws SQLException;

  /** Whether the server takes writes, and syncs each commit. */
  List<Finding> checkSettings(Connection connection) throws SQLException;

  /** Nothing, if the table has transactions and outlasts a crash. */
  List<Finding> checkStorage(Connection connection, String table) throws SQLException;

  /** The same for a table that Fencepost has yet to make. */
  default List<Finding> checkNewStorage(Connection connection) throws SQLException {
    return List.of();
  }

  /**
   * The same for the tables that a department's statements write, as far as can be told. They have
   * just been vetted, in this transaction.
   */
  List<Finding> checkWritten(Connection connection, List<String> statements) throws SQLException;

  /** Nothing, unless what the statements run may mean one thing or another, by who runs it. */
  default List<Finding> checkMeaning(Connection connection, List<String> statements)
      throws SQLException {
    return List.of();
  }

  /** Tells the table from any other, on any server, until its server restarts. */
  String placeOf(Connection connection, String table) throws SQLException;

  /** Empty, without a call, for a kind of server that cannot prove a fail-over. */
  default CompletableFuture<Optional<ServerEpoch>> epoch(DatabaseCalls calls) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Those that cover all rows. A column is "" where an index has an expression. */
  List<Index> indexes(Connection connection, String table) throws SQLException;

  default boolean isUnique(Connection connection, String table, String column) throws SQLException {
    return indexes(connection, table).stream()
        .filter(it -> it.isUnique() && it.columns().size() == 1)
        .anyMatch(it -> isSameColumn(it.columns().get(0), column));
  }

  KeyCatalogue keys();

  default boolean isSameColumn(String one, String other) {
    return one.equalsIgnoreCase(other);
  }

  /** Those that an insert must name. */
  List<String> requiredColumns(Connection connection, String table) throws SQLException;
}
