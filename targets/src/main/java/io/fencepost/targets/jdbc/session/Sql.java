package io.fencepost.targets.jdbc.session;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Runs statements with their parameters bound, at once or with the next round trip. */
public final class Sql {
  /** A power of two. MariaDB plans a list of a thousand or more as a join, in no sure order. */
  private static final int MAX_LIST_ROWS = 512;

  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  public interface Action {
    void run() throws SQLException;
  }

  /** What a statement that was queued will give. Asking for it sends all that is queued. */
  public interface Reply<T> {
    T get() throws SQLException;
  }

  private Sql() {}

  /** It goes with the next round trip. See {@link Transactions}. */
  public static void queue(Connection connection, Step step) {
    Transactions.of(connection).queue(step);
  }

  /** The action must not use the connection. */
  public static void afterQueued(Connection connection, Action action) throws SQLException {
    Transactions.of(connection).afterQueued(action);
  }

  public static void flush(Connection connection) throws SQLException {
    Transactions.of(connection).flush();
  }

  /** Runs them now, in one round trip. */
  public static void await(Connection connection, List<Step> steps) throws SQLException {
    Transactions.of(connection).await(steps);
  }

  /** Takes something that the statements which are queued will fill. */
  public static <T> Reply<T> onceAnswered(Connection connection, T filled) {
    return () -> {
      flush(connection);
      return filled;
    };
  }

  public static <T> Reply<List<T>> queryLater(
      Connection connection, String sql, List<?> parameters, RowReader<T> reader) {
    List<T> rows = new ArrayList<>();
    queue(connection, Step.of(sql, parameters).eachRow(row -> rows.add(reader.read(row))));
    return onceAnswered(connection, rows);
  }

  public static void run(Connection connection, String sql) throws SQLException {
    ask(connection, sql);
  }

  /**
   * Like {@link #text}, for SQL without parameters, of whose statements the last gives the answer.
   */
  public static String ask(Connection connection, String sql) throws SQLException {
    if (Transactions.hasUnsent(connection)) {
      StringBuilder answer = new StringBuilder();
      Step.Outcome keep = (rows, rowsMet) -> answer.append(rows == null ? "" : firstOf(rows));
      await(connection, List.of(Step.of(sql).then(keep)));
      return answer.toString();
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

  private static String firstOf(ResultSet rows) throws SQLException {
    boolean hasValue = rows.next() && rows.getMetaData().getColumnCount() > 0;
    return hasValue ? Objects.toString(rows.getString(1), "") : "";
  }

  /** Returns how many rows it changed. */
  public static int update(Connection connection, String sql, List<?> parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      return statement.executeUpdate();
    }
  }

  /** Runs it once for each list of parameters, in order, without waiting in between. */
  public static int[] updateEach(Connection connection, String sql, List<? extends List<?>> runs)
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

  /** The reader must not use the connection. */
  public static <T> List<T> query(
      Connection connection, String sql, List<?> parameters, RowReader<T> reader)
      throws SQLException {
    List<T> rows = new ArrayList<>();
    Step step = Step.of(sql, parameters).eachRow(row -> rows.add(reader.read(row)));
    if (Transactions.hasUnsent(connection)) {
      await(connection, List.of(step));
      return rows;
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      step.outcome().take(statement.executeQuery(), 0);
      return rows;
    }
  }

  /** The first column of the first row, or "" if there is none. */
  public static String text(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return query(
            connection, sql, List.of(parameters), row -> Objects.toString(row.getString(1), ""))
        .stream()
        .findFirst()
        .orElse("");
  }

  /** Cuts a list into powers of two, so that few different statements are ever prepared. */
  public static <T> List<List<T>> pieces(List<T> rows) {
    List<List<T>> pieces = new ArrayList<>();
    for (int from = 0; from < rows.size(); ) {
      int size = Math.min(MAX_LIST_ROWS, Integer.highestOneBit(rows.size() - from));
      pieces.add(rows.subList(from, from + size));
      from += size;
    }
    return pieces;
  }

  public static String repeat(String item, int times) {
    return String.join(",", Collections.nCopies(times, item));
  }

  private static void bind(PreparedStatement statement, List<?> parameters) throws SQLException {
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
  }
}
