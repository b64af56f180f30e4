package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Finding;
import io.fencepost.targets.Target;
import io.fencepost.testbed.DatabaseServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The account that checks has no right beyond its own database. */
class AsynchronousStandbyTest {
  @TempDir Path folder;

  @Test
  void postgresNamesAStandbyThatCommitsDoNotWaitFor() throws SQLException {
    try (DatabaseServer primary = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder)) {
      assertThat(warningsOf(primary)).isEmpty();

      asAdmin(
          primary,
          "CREATE ROLE copier LOGIN REPLICATION",
          "DO $$ BEGIN EXECUTE format('COPY (VALUES (%L), (%L)) TO %L', 'host all all all trust', 'host replication all all trust', current_setting('hba_file')); END $$",
          "SELECT pg_reload_conf()",
          "SELECT pg_create_physical_replication_slot('away')");
      assertThat(warningsOf(primary)).singleElement().asString().contains("(away)");

      String sender = "&replication=true&assumeMinServerVersion=10&preferQueryMode=simple";
      try (Connection standby =
          DriverManager.getConnection(primary.url("copier") + sender + "&ApplicationName=west")) {
        assertThat(standby.isClosed()).isFalse();
        assertThat(warningsOf(primary)).singleElement().asString().contains("(west, away)");

        asAdmin(primary, "SELECT pg_drop_replication_slot('away')");
        set(primary, "synchronous_standby_names", "ANY 1 (east, \"West\")");
        assertThat(warningsOf(primary)).isEmpty();

        set(primary, "synchronous_commit", "local");
        assertThat(warningsOf(primary)).singleElement().asString().contains("(west)");
      }
    }
  }

  @Test
  void mariaDbCountsTheReplicasThatCommitsDoNotWaitFor() throws SQLException {
    try (DatabaseServer primary = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder);
        DatabaseServer replica = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder)) {
      primary.restartWith("--log-bin=log", "--server-id=2", "--sync-binlog=1");
      assertThat(warningsOf(primary)).isEmpty();

      asAdmin(primary, "CREATE USER copier", "GRANT REPLICATION SLAVE ON *.* TO copier");
      asAdmin(
          replica,
          "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_USER = 'copier', MASTER_PORT = "
              + primary.port(),
          "START SLAVE");
      await().atMost(Duration.ofSeconds(30)).until(() -> warningsOf(primary).size() == 1);

      asAdmin(primary, "SET GLOBAL rpl_semi_sync_master_enabled = 1");
      assertThat(warningsOf(primary)).hasSize(1);
      asAdmin(replica, "STOP SLAVE", "SET GLOBAL rpl_semi_sync_slave_enabled = 1", "START SLAVE");
      await().atMost(Duration.ofSeconds(30)).until(() -> isSemiSynchronous(primary));
      await().atMost(Duration.ofSeconds(30)).until(() -> warningsOf(primary).isEmpty());
    }
  }

  private static boolean isSemiSynchronous(DatabaseServer primary) throws SQLException {
    try (Connection connection = primary.connect();
        Statement statement = connection.createStatement();
        var row =
            statement.executeQuery("SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_master_clients'")) {
      return row.next() && row.getInt(2) == 1;
    }
  }

  private static void set(DatabaseServer server, String setting, String value) throws SQLException {
    asAdmin(
        server, "ALTER SYSTEM SET %s = '%s'".formatted(setting, value), "SELECT pg_reload_conf()");
    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              try (Connection connection = server.connect();
                  Statement statement = connection.createStatement();
                  var row = statement.executeQuery("SHOW " + setting)) {
                return row.next() && row.getString(1).equals(value);
              }
            });
  }

  private static void asAdmin(DatabaseServer server, String... statements) throws SQLException {
    try (Connection connection = server.connectAsAdmin();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  private static List<String> warningsOf(DatabaseServer server) {
    try (Target target = Server.connect(server.url(), "{}")) {
      List<Finding> findings = target.check().join();
      assertThat(findings).noneMatch(it -> it.getLevel() == Finding.Level.PROBLEM);
      return findings.stream()
          .filter(it -> it.getSubject().equals("standby"))
          .map(Finding::getDetail)
          .toList();
    }
  }
}
