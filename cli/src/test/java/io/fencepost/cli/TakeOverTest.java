package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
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

/** Every disk is lost, and a new cluster is founded on the same databases. */
final class TakeOverTest {
  private static final String STATEMENTS =
      """
      {"fence_table": "orders_fence", "statements": {
        "write": "INSERT INTO orders VALUES (:entity, :value.drug)",
        "delete": "DELETE FROM orders WHERE patient = :entity"%s}}
      """;
  private static final String READS =
      """
      , "read": "SELECT json_build_object('drug', max(drug)) FROM orders WHERE patient = :entity GROUP BY patient",
      "keys": "SELECT DISTINCT patient FROM orders WHERE patient > :after ORDER BY 1"
      """;
  private static final String MORPHINE = "{\"drug\":\"morphine\"}";

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> spec.nodes(1).databases("records"));

  @TempDir Path folder;

  @Test
  void noPartPassesForAbsentAndAllComeBack() throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      server.execute(
          "CREATE TABLE orders (patient text, drug text)",
          "INSERT INTO orders VALUES ('earlier', 'zinc')");
      run("database", "add", "pharmacy", server.url(), "--options", options("")).assertSucceeded();
      long oldVersion;
      try (Fencepost old = Fencepost.connect(cluster.processes().endpoints())) {
        old.update("deleted", record -> Change.put("pharmacy", MORPHINE));
        old.update("deleted", record -> Change.delete("pharmacy"));
        old.update("treated", record -> Change.put("pharmacy", MORPHINE).put("records", "1"));
        old.update("elsewhere", record -> Change.put("records", "1"));
        oldVersion = old.get("elsewhere").version();
      }
      eventually().until(() -> cluster.completeStatusOf("pharmacy").pending() == 0);
      eventually().until(() -> cluster.completeStatusOf("records").pending() == 0);

      foundAnew(server);
      Fencepost client = cluster.connect();
      assertThat(client.get("treated").unknownParts())
          .as("Before the take-over")
          .containsExactlyInAnyOrder("records", "pharmacy", "silent");
      assertThat(run("database", "set", "pharmacy", "--fence-table", "fresh").err())
          .contains("would pass for absent");

      run("database", "take-over", "pharmacy", "--yes").assertSucceeded();
      eventually().until(() -> !client.get("new").unknownParts().contains("pharmacy"));
      client.update("elsewhere", record -> Change.put("pharmacy", MORPHINE));
      assertThat(client.get("elsewhere").version())
          .as("Beside a fence that is not taken over")
          .isGreaterThan(oldVersion);
      assertThat(client.get("treated").unknownParts()).as("Without read").contains("pharmacy");
      CommandRun blind = run("import", "pharmacy");
      assertThat(blind.exitCode()).isOne();
      assertThat(blind.out()).contains("treated\t", "no read and keys");

      run("database", "set", "pharmacy", "--options", options(READS)).assertSucceeded();
      run("import", "pharmacy").assertSucceeded();
      assertThat(partOf(client.get("treated"))).isEqualTo(MORPHINE);
      assertThat(partOf(client.get("earlier"))).isEqualTo("{\"drug\":\"zinc\"}");
      client.update("deleted", record -> Change.put("pharmacy", MORPHINE));
      eventually().until(() -> orders(server).contains("deleted"));

      server.execute(
          "UPDATE orders SET drug = 'iron' WHERE patient = 'treated'",
          "INSERT INTO orders VALUES ('stray', 'zinc')");
      assertThat(run("database", "verify", "pharmacy").out())
          .containsPattern("treated +different")
          .containsPattern("stray +unknown")
          .containsPattern("in_step +3 ");
    }
  }

  private void foundAnew(DatabaseServer server) throws Exception {
    String id = cluster.processes().charter().getClusterId();
    cluster.processes().kill("node-1");
    cluster.wipe("node-1");
    cluster.processes().launch("node-1");
    String databases =
        "records=%s,pharmacy=%s,new=%2$s,silent=%s,vouched=%s"
            .formatted(
                cluster.processes().process("records").address(),
                server.url(),
                server.url().replace("/hospital", "/missing"),
                server.url().replace("/hospital", "/later"));
    for (String said : List.of("Founded", "Already founded")) {
      CommandRun init =
          CommandRun.of(
              "init",
              "--cluster-id=" + id,
              "--nodes=" + cluster.processes().endpoints(),
              "--databases=" + databases,
              "--options=pharmacy=" + options(""),
              "--empty=vouched");
      assertThat(init.assertSucceeded().out()).startsWith(said);
    }
  }

  private static String partOf(EntityRecord record) {
    return record.part("pharmacy").orElseThrow().replace(" ", "");
  }

  private static List<String> orders(DatabaseServer server) throws SQLException {
    List<String> patients = new ArrayList<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT patient FROM orders")) {
      while (rows.next()) {
        patients.add(rows.getString(1));
      }
    }
    return patients;
  }

  private Path options(String reads) throws IOException {
    return Files.writeString(
        folder.resolve("pharmacy.json"),
        STATEMENTS.formatted(reads.isEmpty() ? ", \"unguarded\": true" : reads));
  }

  private CommandRun run(Object... arguments) throws IOException, InterruptedException {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.add("--endpoints=" + cluster.processes().endpoints());
    return CommandRun.of(all.toArray());
  }
}
