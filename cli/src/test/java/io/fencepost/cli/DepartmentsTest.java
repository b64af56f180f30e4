package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tables that only grow, on real processes: from each way in, to a stand-in store and PostgreSQL.
 */
class DepartmentsTest {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.databases("records")));

  @TempDir static Path folder;

  private static DatabaseServer postgres;

  private final Fencepost client = cluster.connect();

  @BeforeAll
  static void addBilling() throws IOException {
    postgres = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder);
    postgres.execute(
        "CREATE TABLE accounts (patient text PRIMARY KEY, insurer text)",
        "CREATE TABLE charges (patient text REFERENCES accounts, token bigint, place int, cents int CHECK (cents > 0), PRIMARY KEY (patient, token, place))");
    String options =
        """
        {"columns": {"table": "accounts", "key_column": "patient", "fields": {"insurer": "insurer"}},
         "events": {"charge": "INSERT INTO charges VALUES (:entity, :token, :index, :value)"}}
        """;
    Path file = Files.writeString(folder.resolve("billing.json"), options);
    run("add", postgres.url(), "--options=" + file).assertSucceeded();
  }

  @AfterAll
  static void stopPostgres() {
    postgres.close();
  }

  @Test
  void anyNodeTakesEventsOverHttpAndTheStoreShowsThem() throws Exception {
    String events =
        "\"events\": [{\"database\": \"records\", \"type\": \"note\", \"value\": [1.50]}]";
    for (int i = 0; i < 3; i++) {
      node(i)
          .send("PATCH", "/v1/entities/noted", "{" + events + "}", "Idempotency-Key", "once")
          .ok();
      node(i)
          .post(
              "noted",
              "commit",
              "{\"token\": %d, \"parts\": {\"records\": 7}, %s}"
                  .formatted(node(i).lock("noted"), events))
          .ok();
    }
    eventually().until(() -> cluster.completeStatusOf("records").pending() == 0);

    String history =
        CommandRun.of(
                "store", "history", "--address", cluster.processes().process("records").address())
            .assertSucceeded()
            .out();

    String alone = "\"events\":[{\"type\":\"note\",\"value\":[1.50]}]}";
    String withPart = "\"value\":7," + alone;
    assertThat(history.lines().filter(it -> it.contains("noted")).map(it -> it.split(",", 3)[2]))
        .containsExactly(alone, withPart, withPart, withPart);
  }

  @Test
  void changingTheInsurerChargesNobodyAgain() throws SQLException {
    client.update(
        "ada",
        record -> insurer("A").event("billing", "charge", "1").event("billing", "charge", "2"));
    client.patch("ada", Patch.create().replace("billing", "/insurer", "\"B\""));
    client.patch("ada", Patch.create().event("billing", "charge", "3"));
    assertThatThrownBy(
            () -> client.update("ada", record -> insurer("C").event("billing", "refund", "1")))
        .hasMessageContaining("INVALID")
        .hasMessageContaining("refund");
    awaitBilling();

    assertThat(accountOf("ada")).containsExactly("B 1", "B 2", "B 3");
    assertThat(client.get("ada").part("billing")).contains("{\"insurer\":\"B\"}");
    run("verify").assertSucceeded();
  }

  @Test
  void keepingARowThatSomeoneChangedStillBooksTheChargesThatWereParked() throws SQLException {
    client.update("bo", record -> insurer("A"));
    awaitBilling();
    postgres.execute(
        "UPDATE accounts SET insurer = 'kept' WHERE patient = 'bo'",
        "INSERT INTO accounts VALUES ('cy', 'kept')");
    client.update("bo", record -> insurer("B").event("billing", "charge", "1"));
    client.update("bo", record -> Change.event("billing", "charge", "2"));
    client.update("cy", record -> Change.event("billing", "charge", "3"));
    eventually().until(() -> cluster.completeStatusOf("billing").parked() == 2);

    run("reconcile", "--all", "--keep=row", "--yes").assertSucceeded();
    awaitBilling();

    assertThat(accountOf("bo")).containsExactly("kept 1", "kept 2");
    assertThat(accountOf("cy")).containsExactly("kept 3");
    run("verify").assertSucceeded();
  }

  private static HttpNode node(int index) {
    return new HttpNode(cluster.processes().nodes().get(index));
  }

  private static Change.Parts insurer(String name) {
    return Change.put("billing", "{\"insurer\":\"" + name + "\"}");
  }

  private static void awaitBilling() {
    eventually().until(() -> cluster.completeStatusOf("billing").pending() == 0);
  }

  /** Each charge, with the patient's present insurer. */
  private static List<String> accountOf(String patient) throws SQLException {
    String sql =
        "SELECT insurer || ' ' || cents FROM accounts JOIN charges USING (patient) WHERE patient = '%s' ORDER BY token, place";
    List<String> found = new ArrayList<>();
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql.formatted(patient))) {
      while (rows.next()) {
        found.add(rows.getString(1));
      }
    }
    return found;
  }

  private static CommandRun run(String verb, String... arguments) {
    List<String> line =
        Lists.newArrayList("database", verb, "billing", "--dir=" + cluster.processes().directory());
    line.addAll(List.of(arguments));
    return CommandRun.here(line.toArray());
  }
}
