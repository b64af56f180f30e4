package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static io.fencepost.targets.jdbc.OnEachServer.problemsOf;
import static io.fencepost.targets.jdbc.OnEachServer.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.testbed.DatabaseServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A MariaDB logs the statements of one of its databases, which then takes no delivery. */
class StatementLogTest {
  @TempDir static Path folder;
  private static DatabaseServer server;

  @BeforeAll
  static void start() {
    server = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder);
    server.restartWith(
        "--innodb-force-primary-key",
        "--log-bin=log",
        "--sync-binlog=1",
        "--binlog-format=STATEMENT",
        "--binlog-do-db=hospital");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void thatIsAProblemBeforeAnyTableIsMade() {
    try (Target target = Server.connect(server.url(), "{}")) {
      assertThat(problemsOf(target)).as("the problems of a new table").contains("InnoDB refuses");
    }
  }

  @Test
  void andForAMappedTable() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, v int)");
    String mapping = "{columns: {table: t, key_column: id, fields: {v: v}}}";
    try (Target target = Server.connect(server.url(), mapping)) {
      assertThat(problemsOf(target)).contains("InnoDB refuses writes to `t`");
    }
  }

  @Test
  void butNotForADatabaseThatTheLogLeavesOut() {
    server.execute("CREATE DATABASE hospital2");
    try (Target target = Server.connect(server.url().replace("/hospital", "/hospital2"), "{}")) {
      assertThat(problemsOf(target)).isEmpty();
      assertThat(problemsOf(target)).isEmpty();
      assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
      assertThat(problemsOf(target)).isEmpty();
    }
  }

  @Test
  void anAccountThatCannotTryIsToldWhatToDo() throws SQLException {
    try (Connection admin = server.connectAsAdmin()) {
      Sql.run(admin, "CREATE USER plain");
      Sql.run(admin, "GRANT SELECT, INSERT, UPDATE, DELETE, CREATE ON hospital.* TO plain");
    }
    try (Target target = Server.connect(server.url("plain"), "{}")) {
      assertThat(problemsOf(target)).contains("binlog_format", "CREATE TEMPORARY TABLES");
    }
  }
}
