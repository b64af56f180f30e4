package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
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

/** The whole way on a running cluster. ColumnTypesTest goes through every type. */
final class MappedColumnsTest {
  private static final String MAPPING =
      """
      {"columns": {"table": "patients", "key_column": "id", "key_prefix": "patient/", "fields":
        {"photo": "photo", "notes": "notes", "weight": "weight", "born": "born", "visits": "visits"}}}""";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.databases("records")));

  @TempDir Path folder;

  @Test
  void aRowSurvivesAnImportAndAPatchOfAnotherFieldAndVerifySeesOneChangedByte() throws Exception {
    try (DatabaseServer server = DatabaseServer.start(DatabaseServer.Kind.MARIADB, folder)) {
      server.execute(
          """
          CREATE TABLE patients (id int AUTO_INCREMENT PRIMARY KEY, photo mediumblob, notes json,
            weight float, born year(2), visits int)""",
          "INSERT INTO patients VALUES (41, x'ffd8ffe0', '[ 0.0000001, -0.0 ]', 61.123455, 0, 0)",
          "INSERT INTO patients (id, photo) VALUES (7, repeat('a', 5000000))");
      Path options = Files.writeString(folder.resolve("clinic.json"), MAPPING);
      Object[] add = {"database", "add", "clinic", server.url(), "--options", options, "--import"};
      CommandRun refused = run(add);
      assertThat(refused.exitCode()).isOne();
      assertThat(refused.out() + refused.err()).contains("`born` cannot be mapped", "year(2)");
      server.execute("ALTER TABLE patients MODIFY born year");
      run(add).assertSucceeded();

      assertThat(run("import", "clinic").out()).isEqualTo("patient/7\tIts value is over 1 MiB.\n");
      server.execute("DELETE FROM patients WHERE id = 7");
      run("import", "clinic").assertSucceeded();
      String columns = "SELECT concat_ws('|', hex(photo), notes, weight + 0e0, born) FROM patients";
      String before = text(server, columns + " WHERE id = 41");
      for (String patient : List.of("patient/41", "patient/0")) {
        cluster.connect().patch(patient, Patch.create().increment("clinic", "/visits", 1));
      }
      String visits = "SELECT group_concat(id, '=', visits ORDER BY id) FROM patients";
      eventually().until(() -> text(server, visits).equals("0=1,41=1"));
      assertThat(text(server, columns + " WHERE id = 41")).isEqualTo(before);
      run("database", "verify", "clinic").assertSucceeded();

      server.execute("UPDATE patients SET photo = x'ffd8ffe1' WHERE id = 41");
      assertThat(run("database", "verify", "clinic").out())
          .containsPattern("patient/41 +different");

      aChangedAndANewColumnAreAdoptedWithTheParkedUpdate(server);
      childRowsAreAdoptedGuardedAndRepaired(server);
    }
  }

  private void aChangedAndANewColumnAreAdoptedWithTheParkedUpdate(DatabaseServer server)
      throws Exception {
    cluster.connect().patch("patient/41", Patch.create().increment("clinic", "/visits", 1));
    eventually()
        .until(() -> cluster.status().alarms().toString().contains("someone else has changed"));
    assertThat(run("database", "parked", "clinic").out())
        .containsPattern("patient/41 +ROW_CHANGED");
    String cutShort = "\"half an emoji: \\ud83d\"";
    cluster
        .connect()
        .update("patient/5", record -> Change.put("clinic", "{\"memo\":" + cutShort + "}"));
    eventually().until(() -> text(server, "SELECT count(*) FROM patients").equals("3"));
    server.execute("ALTER TABLE patients ADD allergy text DEFAULT 'nuts'");
    Path wider =
        Files.writeString(
            folder.resolve("wider.json"),
            MAPPING.replace("{\"photo\"", "{\"allergy\": \"allergy\", \"photo\""));

    run("database", "set", "clinic", "--options", wider, "--adopt-columns", "allergy,photo")
        .assertSucceeded();

    cluster.connect().patch("patient/41", Patch.create().increment("clinic", "/visits", 1));
    String row = "SELECT concat_ws(' ', hex(photo), allergy, visits) FROM patients WHERE id = 41";
    eventually().until(() -> text(server, row).equals("FFD8FFE1 nuts 3"));
    assertThat(cluster.connect().get("patient/0").part("clinic").orElseThrow()).contains("nuts");
    assertThat(cluster.connect().get("patient/5").part("clinic").orElseThrow())
        .contains("nuts", cutShort);
    run("database", "verify", "clinic").assertSucceeded();
  }

  private void childRowsAreAdoptedGuardedAndRepaired(DatabaseServer server) throws Exception {
    server.execute(
        "CREATE TABLE doses (patient int, drug varchar(9), mg int, route text, PRIMARY KEY (patient, drug))",
        "INSERT INTO doses VALUES (41, 'aspirin', 75, 'oral'), (41, 'heparin', 5, NULL)");
    String children =
        """
        "children": {"/doses": {"table": "doses", "parent_column": "patient", "key_column": "drug", "fields": {"mg": "mg"}}}, "table"\
        """;
    String mapping = Files.readString(folder.resolve("wider.json")).replace("\"table\"", children);
    Path file = Files.writeString(folder.resolve("children.json"), mapping);
    CommandRun careless = run("database", "set", "clinic", "--options", file);
    assertThat(careless.exitCode()).isOne();
    assertThat(careless.out() + careless.err()).contains("doses.drug", "doses.mg");
    run("database", "set", "clinic", "--options", file, "--adopt-columns", "doses")
        .assertSucceeded();

    Fencepost client = cluster.connect();
    client.patch("patient/41", Patch.create().add("clinic", "/doses/0/by", "\"me\""));
    Files.writeString(
        file, mapping.replace("\"mg\": \"mg\"", "\"mg\": \"mg\", \"route\": \"route\""));
    run("database", "set", "clinic", "--options", file, "--adopt-columns", "doses.route")
        .assertSucceeded();
    run("database", "verify", "clinic").assertSucceeded();

    server.execute(
        "UPDATE doses SET mg = 100 WHERE drug = 'aspirin'", "DELETE FROM doses WHERE mg = 5");
    assertThat(run("database", "verify", "clinic").out()).containsPattern("patient/41 +different");
    run(
            "database",
            "reconcile",
            "clinic",
            "patient/41",
            "--keep",
            "row",
            "--if-version",
            client.get("patient/41").version())
        .assertSucceeded();
    assertThat(client.get("patient/41").part("clinic").orElseThrow())
        .contains("\"doses\":[{\"drug\":\"aspirin\",\"mg\":100,\"by\":\"me\",\"route\":\"oral\"}]");

    run("database", "verify", "clinic").assertSucceeded();
    server.execute("INSERT INTO doses VALUES (41, 'morphine', 9, NULL)");
    run("database", "resync", "clinic", "--replace-changed").assertSucceeded();
    assertThat(text(server, "SELECT group_concat(drug) FROM doses")).isEqualTo("aspirin");
  }

  private static String text(DatabaseServer server, String query) throws SQLException {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getString(1);
    }
  }

  private static CommandRun run(Object... arguments) throws IOException, InterruptedException {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--dir", cluster.processes().directory()));
    return CommandRun.of(all.toArray());
  }
}
