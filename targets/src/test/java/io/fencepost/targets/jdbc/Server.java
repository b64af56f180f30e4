package io.fencepost.targets.jdbc;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.postgres.Postgres;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;

/** One real server of each kind, which all the tests of this package share. */
public enum Server {
  POSTGRES("DROP SCHEMA public CASCADE", "CREATE SCHEMA public"),
  MARIADB("DROP DATABASE hospital", "CREATE DATABASE hospital CHARACTER SET utf8mb4");

  private final String[] emptying;
  private @Nullable DatabaseServer process;

  Server(String... emptying) {
    this.emptying = emptying;
  }

  public synchronized DatabaseServer process() {
    if (process == null) {
      try {
        Path folder = Files.createTempDirectory("fencepost-jdbc");
        DatabaseServer started = DatabaseServer.start(DatabaseServer.Kind.valueOf(name()), folder);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(started, folder)));
        process = started;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return process;
  }

  void start() {
    process().thaw();
    if (!process().isRunning()) {
      process().restart();
    }
  }

  public void empty() {
    start();
    ConditionFactory soon =
        await().pollInSameThread().pollDelay(Duration.ZERO).atMost(Duration.ofMinutes(1));
    soon.until(() -> !isAnyCallUnderWay());
    // The server may still be running what a session sent before it was cut.
    soon.ignoreExceptionsMatching(Server::isDeadlock).untilAsserted(() -> execute(emptying));
  }

  private static boolean isDeadlock(Throwable failure) {
    return failure.getCause() instanceof SQLException sql && "40P01".equals(sql.getSQLState());
  }

  /**
   * A target that is closed does not wait for its calls. One that is left could deadlock with the
   * emptying, or make its tables anew and write into the next test's database.
   */
  private static boolean isAnyCallUnderWay() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().startsWith(DatabaseCalls.class.getName()));
  }

  public void execute(String... statements) {
    process().execute(statements);
  }

  public void executeAsAdmin(String... statements) throws SQLException {
    try (Connection connection = process().connectAsAdmin()) {
      for (String statement : statements) {
        Sql.run(connection, statement);
      }
    }
  }

  /** The first column of each row, with "" for null. */
  public List<String> query(String sql, Object... parameters) {
    try (Connection connection = process().connect()) {
      return Sql.query(
          connection, sql, List.of(parameters), row -> Objects.toString(row.getString(1), ""));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  Target connect(String options) {
    return connect(process().url(), options);
  }

  public static Target connect(String url, String options) {
    return Targets.connect(database(url, options));
  }

  /** The tests' statements are unguarded wherever they have no read. */
  static Database database(String url, String options) {
    JdbcOptions.Builder jdbc = DatabaseSpec.options(options).toBuilder();
    if (jdbc.hasStatements() && jdbc.getStatements().getRead().isBlank()) {
      jdbc.getStatementsBuilder().setUnguarded(true);
    }
    return Database.newBuilder().setName("test").setAddress(url).setJdbc(jdbc).build();
  }

  public Dialect dialect(String url) {
    return this == POSTGRES ? new Postgres(url, "") : MariaDb.at(url);
  }

  /**
   * PostgreSQL's setting counts only once the checkpointer has read it, which a restart ensures.
   */
  void requireStandby(String name) throws SQLException {
    executeAsAdmin("ALTER SYSTEM SET synchronous_standby_names = '" + name + "'");
    process().kill();
    start();
    executeAsAdmin("CHECKPOINT");
  }

  public <T> T either(T postgres, T mariaDb) {
    return this == POSTGRES ? postgres : mariaDb;
  }

  private static void remove(DatabaseServer server, Path folder) {
    server.close();
    try {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
