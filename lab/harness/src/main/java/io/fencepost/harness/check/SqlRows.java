package io.fencepost.harness.check;

import io.fencepost.harness.cluster.Polling;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A query's rows, however many, on a connection of its own to a server that may be recovering. */
final class SqlRows<T> implements AutoCloseable {
  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);
  private static final int ROWS_FETCHED_AT_ONCE = 1_000;

  interface Reader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final String url;
  private final Reader<T> reader;
  private final Connection connection;
  private final ResultSet rows;

  SqlRows(String url, String sql, Reader<T> reader) {
    this.url = url;
    this.reader = reader;
    try {
      connection = connectOnceRecovered(url);
      connection.setAutoCommit(false); // Otherwise PostgreSQL's driver fetches every row first.
      Statement statement = connection.createStatement();
      statement.setFetchSize(ROWS_FETCHED_AT_ONCE);
      rows = statement.executeQuery(sql);
    } catch (SQLException e) {
      throw noVerdict(e);
    }
  }

  static <T> void forEach(String url, String sql, Reader<T> reader, Consumer<T> visitor) {
    try (SqlRows<T> rows = new SqlRows<>(url, sql, reader)) {
      for (T row = rows.next(); row != null; row = rows.next()) {
        visitor.accept(row);
      }
    }
  }

  /** Null after the last. */
  @Nullable T next() {
    try {
      return rows.next() ? reader.read(rows) : null;
    } catch (SQLException e) {
      throw noVerdict(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw noVerdict(e);
    }
  }

  private IllegalStateException noVerdict(SQLException cause) {
    return new IllegalStateException(
        "Cannot read %s, so there is no verdict: %s".formatted(url, cause.getMessage()), cause);
  }

  private static Connection connectOnceRecovered(String url) throws SQLException {
    Optional<Connection> connection = Polling.first(RECOVERY_LIMIT, () -> tryConnect(url));
    return connection.isPresent() ? connection.get() : DriverManager.getConnection(url);
  }

  private static Optional<Connection> tryConnect(String url) {
    try {
      return Optional.of(DriverManager.getConnection(url));
    } catch (SQLException notYet) {
      return Optional.empty();
    }
  }
}
