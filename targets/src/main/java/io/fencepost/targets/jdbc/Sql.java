package io.fencepost.targets.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Runs one statement with its parameters bound. */
final class Sql {
  /** A power of two. MariaDB plans a list of a thousand or more as a join, in no sure order. */
  private static final int MAX_LIST_ROWS = 512;

  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private Sql() {}

  static void run(Connection connection, String sql) throws SQLException {
    ask(connection, sql);
  }

  /**
   * Like {@link #text}, for SQL without parameters, of whose statements the last gives the answer.
   * As the first of a transaction, it spares that a round trip.
   */
  static String ask(Connection connection, String sql) throws SQLException {
    Optional<String> asFirst = Transactions.beginWith(connection, sql);
    if (asFirst.isPresent()) {
      return asFirst.get();
    }
    try (Statement statement = connection.createStatement()) {
      String answer = "";
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        answer = hasRows ? firstOf(statement.getResultSet()) : "";
      }
      return answer;
    }
  }

  static String firstOf(ResultSet rows) throws SQLException {
    boolean hasValue = rows.next() && rows.getMetaData().getColumnCount() > 0;
    return hasValue ? Objects.toString(rows.getString(1), "") : "";
  }

  /** Returns how many rows it changed. */
  static int update(Connection connection, String sql, List<?> parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      return statement.executeUpdate();
    }
  }

  /** Runs it once for each list of parameters, in order, without waiting in between. */
  static int[] updateEach(Connection connection, String sql, List<? extends List<?>> runs)
      throws SQLException {
    if (runs.isEmpty()) {
      return new int[0];
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<?> parameters : runs) {
        bind(statement, parameters);
        statement.addBatch();
      }
      return statement.executeBatch();
    }
  }

  static <T> List<T> query(
      Connection connection, String sql, List<?> parameters, RowReader<T> reader)
      throws SQLException {
    return query(connection, sql, parameters, 0, reader);
  }

  /** The driver fetches that many rows at once, or all if it is 0. */
  static <T> List<T> query(
      Connection connection, String sql, List<?> parameters, int rowsAtOnce, RowReader<T> reader)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setFetchSize(rowsAtOnce);
      bind(statement, parameters);
      List<T> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          rows.add(reader.read(result));
        }
      }
      return rows;
    }
  }

  /** Runs it, and passes over whatever rows it returns, a few at a time. */
  static void drain(PreparedStatement statement) throws SQLException {
    statement.setFetchSize(MAX_LIST_ROWS);
    if (statement.execute()) {
      try (ResultSet result = statement.getResultSet()) {
        while (result.next()) {
          // Only its effects are wanted.
        }
      }
    }
  }

  /** The first column of the first row, or "" if there is none. */
  static String text(Connection connection, String sql, Object... parameters) throws SQLException {
    return query(
            connection, sql, List.of(parameters), row -> Objects.toString(row.getString(1), ""))
        .stream()
        .findFirst()
        .orElse("");
  }

  /** Cuts a list into powers of two, so that few different statements are ever prepared. */
  static <T> List<List<T>> pieces(List<T> rows) {
    List<List<T>> pieces = new ArrayList<>();
    for (int from = 0; from < rows.size(); ) {
      int size = Math.min(MAX_LIST_ROWS, Integer.highestOneBit(rows.size() - from));
      pieces.add(rows.subList(from, from + size));
      from += size;
    }
    return pieces;
  }

  static String repeat(String item, int times) {
    return String.join(",", Collections.nCopies(times, item));
  }

  private static void bind(PreparedStatement statement, List<?> parameters) throws SQLException {
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
  }
}
