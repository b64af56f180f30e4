package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Findings;
import io.fencepost.targets.Target;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A PostgreSQL, MariaDB or MySQL database. Futures complete on its own threads, or on a timer's.
 */
public final class JdbcTarget implements Target {
  private final Dialect dialect;
  private final Way way;
  private final Calls calls;
  private final Stride stride = new Stride();
  private final Suspects suspects = new Suspects();

  /**
   * Starts no thread and opens no connection until the first call.
   *
   * @throws IllegalArgumentException if no server could make sense of the address or the options
   */
  public JdbcTarget(Database database) {
    dialect = dialectOf(database.getAddress());
    way = wayOf(dialect, database);
    calls = new Calls(dialect, database);
  }

  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    if (writes.isEmpty()) {
      return call(this::touch);
    }
    return call(new Delivery(dialect, way, stride, suspects, calls::describe, writes)::run);
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    return inSnapshot(connection -> way.read(connection, entities, withValues));
  }

  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    return inSnapshot(connection -> way.page(connection, after, mostRows, withValues));
  }

  @Override
  public boolean matches(ByteString part, ByteString held) {
    return way.matches(part, held);
  }

  @Override
  public CompletableFuture<List<Finding>> check() {
    return calls
        .submit(new Checkup(dialect, way, calls::describe)::run)
        .exceptionally(
            failure -> {
              String words = calls.describe(Throwables.getRootCause(failure));
              String advice = " (Start the server, or correct the address, user or password.)";
              return List.of(Findings.problem("connection", words + advice));
            });
  }

  @Override
  public void close() {
    calls.close();
  }

  /** An empty batch shows that the database is there, and makes its tables. */
  private List<Answer> touch(Connection connection) throws SQLException {
    way.fence().read(connection, List.of(""), false);
    return List.of();
  }

  private <T> CompletableFuture<T> inSnapshot(Calls.Work<T> work) {
    return call(
        connection -> {
          dialect.beginSnapshot(connection);
          return work.run(connection);
        });
  }

  /** Tables are made only when one is missed, so a user who is given them needs no right to. */
  private <T> CompletableFuture<T> call(Calls.Work<T> work) {
    return calls.submit(
        connection -> {
          try {
            return work.run(connection);
          } catch (SQLException failure) {
            if (dialect.troubleOf(failure) != Trouble.MISSING_TABLE) {
              throw failure;
            }
            connection.rollback();
            dialect.createTables(connection, way.definition());
            return work.run(connection);
          }
        });
  }

  private static Dialect dialectOf(String url) {
    if (url.startsWith("jdbc:postgresql:")) {
      return new Postgres(url);
    }
    checkArgument(
        url.startsWith("jdbc:mariadb:") || url.startsWith("jdbc:mysql:"),
        "A JDBC URL must begin with jdbc:postgresql:, jdbc:mariadb: or jdbc:mysql:.");
    return new MariaDb(url.replaceFirst("^jdbc:mysql:", "jdbc:mariadb:"));
  }

  private static Way wayOf(Dialect dialect, Database database) {
    JdbcOptions options = database.getJdbc();
    String fence = DatabaseSpec.fenceTable(options);
    return switch (options.getWayCase()) {
      case COLUMNS -> new MappedTable(dialect, fence, options.getColumns());
      case STATEMENTS -> new Statements(dialect, fence, options.getStatements());
      case WAY_NOT_SET -> new PartsTable(dialect.fenceTable(fence, true));
    };
  }
}
