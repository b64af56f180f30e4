package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.ServerFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerEpochTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String RECEIVED = "SELECT pg_last_wal_receive_lsn()";
  private static final String POSITION = "SELECT @@gtid_slave_pos";
  private static final String LOGGED = "SELECT @@gtid_binlog_pos";

  @TempDir Path folder;

  @Test
  void aPromotionShowsButACrashDoesNot() throws IOException, SQLException {
    ServerFolder files = new ServerFolder(folder.resolve("pg/data"), folder.resolve("pg/log"));
    try (DatabaseServer server = DatabaseServer.install(DatabaseServer.Kind.POSTGRES, files)) {
      server.restart();
      ServerEpoch first = epochOf(server);
      server.restart();
      ServerEpoch restarted = epochOf(server);
      assertThat(restarted.getSystem()).isEqualTo(first.getSystem());
      assertThat(restarted.getTimeline()).isEqualTo(1);
      assertThat(restarted.getWasStandby()).isFalse();

      Files.createFile(files.data().resolve("standby.signal"));
      server.restart();
      try (Connection admin = server.connectAsAdmin()) {
        Sql.text(admin, "SELECT pg_promote()");
      }
      ServerEpoch promoted = epochOf(server);
      assertThat(promoted.getSystem()).isEqualTo(first.getSystem());
      assertThat(promoted.getTimeline()).isEqualTo(2);
      assertThat(promoted.getMayBeMeant()).isFalse();

      Path pidFile = files.data().resolve("postmaster.pid");
      long pid = Long.parseLong(Files.readAllLines(pidFile).get(0));
      ProcessHandle.of(pid).orElseThrow().destroy();
      await().atMost(PATIENCE).until(() -> Files.notExists(pidFile));
      server.restart();
      assertThat(epochOf(server).getTimeline()).isEqualTo(2);
      assertThat(epochOf(server).getMayBeMeant()).as("after a clean restart").isFalse();
    }
  }

  @Test
  void twoStandbysOfOnePrimaryDifferAndARecoveryToAChosenPointShows() throws SQLException {
    try (DatabaseServer primary = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder)) {
      run(
          primary,
          "DO $$ BEGIN EXECUTE format('COPY (VALUES (%L), (%L)) TO %L', 'host all all all trust', 'host replication all all trust', current_setting('hba_file')); END $$");
      primary.restart();
      try (DatabaseServer first = primary.startStandby(folder);
          DatabaseServer second = primary.startStandby(folder)) {
        second.restartWith("--recovery_target_name=chosen", "--recovery_target_action=promote");
        for (DatabaseServer standby : List.of(first, second)) {
          await().atMost(PATIENCE).until(() -> !run(standby, RECEIVED).isEmpty());
        }
        first.promote();
        run(primary, "SELECT pg_create_restore_point('chosen'), txid_current(), pg_switch_wal()");
        await().atMost(PATIENCE).until(() -> run(second, "SELECT pg_is_in_recovery()").equals("f"));

        ServerEpoch one = epochOf(first);
        ServerEpoch other = epochOf(second);
        assertThat(one.getTimeline()).isEqualTo(other.getTimeline());
        assertThat(one.getServer()).isNotEqualTo(other.getServer());
        assertThat(List.of(one, other)).allMatch(ServerEpoch::getWasStandby);
        assertThat(one.getMayBeMeant()).isFalse();
        assertThat(other.getMayBeMeant()).isTrue();
      }
    }
  }

  @Test
  void aReplicaOfMariaDbNamesItsPrimaryOnceItHasStoppedFollowing() throws SQLException {
    try (DatabaseServer primary = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder);
        DatabaseServer replica = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder)) {
      primary.restartWith("--log-bin=log", "--server-id=2", "--sync-binlog=1");
      run(primary, "CREATE USER copier");
      run(primary, "GRANT REPLICATION SLAVE ON *.* TO copier");
      assertThat(epochOf(primary).getServer()).isEqualTo(2);
      run(replica, "SET GLOBAL gtid_slave_pos = '0-2-1'");
      assertThat(epochOf(replica).getWasStandby()).as("with the position of a dump").isFalse();

      run(
          replica,
          "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_USER = 'copier', MASTER_USE_GTID = no, MASTER_PORT = "
              + primary.port());
      run(replica, "START SLAVE");
      await().atMost(PATIENCE).until(() -> run(replica, POSITION).equals(run(primary, LOGGED)));
      assertThat(epochOf(replica).getWasStandby()).as("while it follows").isFalse();
      run(replica, "STOP SLAVE");

      ServerEpoch promoted = epochOf(replica);
      assertThat(promoted.getWasStandby()).isTrue();
      assertThat(promoted.getFollowedList()).containsExactly(2L);
    }
  }

  @Test
  void aTargetThatFollowsItsAddressUsesNoEarlierConnection() throws SQLException {
    String sessions =
        "SELECT string_agg(pid::text, ',') FROM pg_stat_activity WHERE backend_type = 'client backend' AND usename <> session_user";
    try (DatabaseServer server = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder);
        Target target = Server.connect(server.url(), "{}")) {
      target.epoch().join();
      List<String> earlier = Splitter.on(',').splitToList(run(server, sessions));

      target.followAddress();
      target.epoch().join();

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(Splitter.on(',').split(run(server, sessions)))
                      .doesNotContainAnyElementsOf(earlier));
    }
  }

  private static String run(DatabaseServer server, String sql) throws SQLException {
    try (Connection admin = server.connectAsAdmin()) {
      return Sql.ask(admin, sql);
    }
  }

  private static ServerEpoch epochOf(DatabaseServer server) {
    try (Target target = Server.connect(server.url(), "{}")) {
      return target.epoch().join().orElseThrow();
    }
  }
}
