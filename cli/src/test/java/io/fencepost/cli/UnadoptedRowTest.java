package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * One node misses a whole import, and the two others then lose their disks. Later, rows are
 * inserted behind the cluster's back.
 */
final class UnadoptedRowTest {
  private static final long FOREIGN_TOKEN = 1L << 45;
  private static final String MAPPING =
      """
      {"columns": {"table": "patients", "key_column": "id", "key_prefix": "patient/",
                   "fields": {"allergy": "allergy", "visits": "visits"}}}
      """;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(1).databases("records")));

  @TempDir Path folder;

  @Test
  void anOverrideAdoptsRowsAgainAndOthersAreKeptUntilAnOperatorDecides() throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      long lostToken = importAndLoseTheImport(server);
      Fencepost client = cluster.connect();
      assertThat(client.patch("other", Patch.create().increment("records", "/n", 1)).version())
          .as("tokens do not go back")
          .isGreaterThan(lostToken + (1L << 39));
      client.patch("patient/5", oneMoreVisit());
      eventually().until(() -> rows(server).contains("5 wasps 9 A"));
      client.update("patient/5", record -> Change.delete("clinic"));
      eventually().until(() -> rows(server).isEmpty());
      run("import", "clinic").assertSucceeded();
      server.execute(
          "INSERT INTO patients VALUES (1, 'nuts', 7, 'A'), (2, 'latex', 7, 'A'),"
              + " (3, 'bees', 8, 'A'), (4, 'none', 7, 'A')",
          "INSERT INTO fencepost_fence VALUES ('patient/3', %d)".formatted(FOREIGN_TOKEN));

      long token = client.patch("patient/1", oneMoreVisit()).version();
      client.update("patient/2", record -> Change.delete("clinic"));
      client.patch("patient/3", oneMoreVisit());
      client.patch("patient/9", oneMoreVisit());
      eventually().until(() -> rows(server).contains("9 1 B"));

      List<String> kept = List.of("1 nuts 7 A", "2 latex 7 A", "3 bees 8 A", "4 none 7 A", "9 1 B");
      assertThat(rows(server)).isEqualTo(kept);

      eventually().until(() -> cluster.statusOf("clinic").parked() == 3);
      assertThat(cluster.status().alarms()).anyMatch(it -> it.contains("never adopted"));
      assertThat(run("database", "parked", "clinic").out())
          .containsPattern("patient/1 +UNADOPTED_ROW")
          .containsPattern("patient/2 +UNADOPTED_ROW")
          .containsPattern("patient/3 +DATABASE_AHEAD");

      CommandRun giveUp =
          run(
              "database",
              "give-up",
              "clinic",
              "patient/1",
              "--token",
              token,
              "--reason=x",
              "--yes");
      assertThat(giveUp.exitCode()).isOne();
      run("import", "clinic").assertSucceeded();
      CommandRun resync = run("database", "resync", "clinic");
      assertThat(resync.exitCode()).isEqualTo(3);
      assertThat(resync.out()).containsPattern("unadopted +2");
      assertThat(rows(server)).isEqualTo(kept);

      reconcile(client, token);
      assertThat(rows(server))
          .containsExactly("1 nuts 8 A", "2 latex 7 A", "3 bees 8 A", "4 none 7 A", "9 1 B");
      client.patch("patient/1", oneMoreVisit());
      client.patch("patient/4", oneMoreVisit());
      eventually().until(() -> rows(server).containsAll(List.of("1 nuts 9 A", "4 none 8 A")));
      eventually().until(() -> cluster.completeStatusOf("clinic").pending() == 0);
      assertThat(cluster.status().alarms()).isEmpty();
      run("database", "verify", "clinic").assertSucceeded();

      // As in a backup from before their first updates. Only the first was adopted.
      server.execute(
          "UPDATE patients SET visits = 7 WHERE id IN (4, 9)",
          "DELETE FROM fencepost_fence WHERE entity IN ('patient/4', 'patient/9')");
      assertThat(run("database", "resync", "clinic", "--without-rewind").exitCode()).isEqualTo(3);
      assertThat(rows(server)).as("Rows without digests").contains("4 none 7 A", "9 7 B");
      assertThat(
              run("database", "resync", "clinic", "--without-rewind", "--replace-changed")
                  .exitCode())
          .isEqualTo(3);
      assertThat(rows(server)).contains("4 none 8 A", "9 7 B");
      CommandRun replaced =
          run("database", "resync", "clinic", "--without-rewind", "--replace-unadopted");
      assertThat(replaced.exitCode()).isEqualTo(5);
      assertThat(replaced.out()).contains("with such a loss: 2.", "passed over: 3.");
      assertThat(rows(server)).contains("9 1 B");
    }
  }

  /** Returns the last token from before the override. */
  private long importAndLoseTheImport(DatabaseServer server) throws Exception {
    LocalCluster nodes = cluster.processes();
    server.execute(
        "CREATE TABLE patients (id int PRIMARY KEY, allergy text, visits int, ward text DEFAULT 'B')");
    Path mapping = Files.writeString(folder.resolve("clinic.json"), MAPPING);
    run("database", "add", "clinic", server.url(), "--options", mapping).assertSucceeded();
    nodes.awaitCaughtUp();
    cluster.awaitLogAt("node-3");
    nodes.kill("node-3");

    server.execute(
        "INSERT INTO patients VALUES (5, 'wasps', 7, 'A')",
        "INSERT INTO fencepost_fence VALUES ('patient/5', %d)".formatted(FOREIGN_TOKEN));
    run("import", "clinic").assertSucceeded();
    Fencepost client = cluster.connect();
    client.patch("patient/5", oneMoreVisit());
    eventually().until(() -> rows(server).contains("5 wasps 8 A"));
    long lastToken = client.patch("other", Patch.create().increment("records", "/n", 1)).version();

    nodes.kill(nodes.nodes());
    cluster.wipe("node-1");
    cluster.wipe("node-2");
    nodes.nodes().forEach(node -> nodes.launch(node.name()));
    eventually()
        .until(() -> run("status").out().lines().filter(it -> it.contains("lost its")).count() > 2);
    TestCluster.awaitReadinessForAnOverride(nodes);
    run("nodes", "override-guard", "--yes").assertSucceeded();
    nodes.awaitReady();
    return lastToken;
  }

  private void reconcile(Fencepost client, long version) throws Exception {
    assertThat(run("database", "reconcile", "clinic", "patient/1").assertSucceeded().out())
        .contains("\"version\":" + version, "\"part\":{\"visits\":1}", "\"allergy\":\"nuts\"");
    String merged = "--value={\"allergy\":\"nuts\",\"visits\":8}";
    assertThat(decide("patient/1", version - 1, merged).exitCode()).isOne();
    decide("patient/1", version, merged).assertSucceeded();
    for (String entity : List.of("patient/2", "patient/3")) {
      decide(entity, client.get(entity).version(), "--keep=row").assertSucceeded();
    }
  }

  private CommandRun decide(String entity, long version, String decision) throws Exception {
    return run("database", "reconcile", "clinic", entity, "--if-version", version, decision);
  }

  private static Patch oneMoreVisit() {
    return Patch.create().increment("clinic", "/visits", 1);
  }

  private static List<String> rows(DatabaseServer server) throws SQLException {
    List<String> found = new ArrayList<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT concat_ws(' ', id, allergy, visits, ward) FROM patients ORDER BY id")) {
      while (rows.next()) {
        found.add(rows.getString(1));
      }
    }
    return found;
  }

  private CommandRun run(Object... arguments) throws IOException, InterruptedException {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--dir", cluster.processes().directory()));
    return CommandRun.of(all.toArray());
  }
}
