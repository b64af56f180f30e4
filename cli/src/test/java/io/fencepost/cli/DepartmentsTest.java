package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.client.Patch;
import io.fencepost.protocol.KeyHash;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @Test
  void aWriteHearsOfItsRejectionAlsoWhenItIsRepeatedAndLocksWaitUntilTheLossIsAccepted() {
    long opened = client.update("di", record -> insurer("A")).version();
    assertThat(client.awaitDelivery("di", opened, "billing").delivered()).isTrue();
    String refund =
        """
        {"events": [{"database": "billing", "type": "charge", "value": -1}], "wait_for": ["billing"], "wait_ms": 100000}
        """;
    IntFunction<JsonNode> send =
        at -> node(at).send("PATCH", "/v1/entities/di", refund, "Idempotency-Key", "refund").ok();

    JsonNode parked = send.apply(0);

    long version = parked.path("version").asLong();
    assertThat(parked.toString())
        .endsWith(
            "\"delivered\":false,\"deliveries\":[{\"database\":\"billing\",\"state\":\"parked\",\"reason\":\"REJECTED\",\"parked_token\":"
                + version
                + "}]}");
    assertThat(send.apply(1)).isEqualTo(parked);
    node(0)
        .send("PATCH", "/v1/entities/di", refund.replace("[\"billing\"]", "[\"biling\"]"))
        .assertRefused(400, "UNKNOWN_DATABASE");

    run("give-up", "di", "--token=" + version, "--reason=typo", "--yes").assertSucceeded();
    awaitBilling();
    node(1)
        .post("di", "lock", "{\"wait_for\": [\"billing\"], \"wait_ms\": 50}")
        .assertRefused(409, "LOCK_TIMEOUT");
    assertThat(run("lost", "--accept", "--yes").assertSucceeded().out())
        .containsPattern("di +given_up");
    assertThat(client.update("di", afterBilling(), record -> Change.none()).version())
        .isEqualTo(version);
    assertThat(send.apply(2).at("/deliveries/0/state").asText()).isEqualTo("given_up");
  }

  @Test
  void racersWhoCountTheChargesUnderTheLockNeverBookOneTwice() throws SQLException {
    client.update("eve", record -> insurer("A"));

    Stream.generate(cluster::connect)
        .limit(4)
        .flatMap(
            racer ->
                Stream.generate(
                        () -> racer.updateAsync("eve", afterBilling(), record -> nextCharge("eve")))
                    .limit(5))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(client.awaitDelivery("eve", client.get("eve").version(), "billing").delivered())
        .isTrue();
    assertThat(accountOf("eve"))
        .isEqualTo(IntStream.rangeClosed(1, 20).mapToObj(cents -> "A " + cents).toList());
  }

  @Test
  void aWritesWaitGoesOnUnderTheNextLeader() throws Exception {
    long hash = KeyHash.of("fay");
    String leader =
        requireNonNull(
            cluster.status().shards().stream()
                .filter(it -> it.range().from() <= hash && hash < it.range().until())
                .findFirst()
                .orElseThrow()
                .leader());
    HttpNode other = node(leader.equals(node(0).node().name()) ? 1 : 0);
    String patch =
        """
        {"parts": {"billing": [{"op": "add", "path": "/insurer", "value": "A"}]}, "wait_for": ["billing"],
         "events": [{"database": "billing", "type": "charge", "value": 1}], "wait_ms": 110000}
        """;
    run("pause").assertSucceeded();
    FutureTask<JsonNode> answer =
        new FutureTask<>(() -> other.send("PATCH", "/v1/entities/fay", patch).ok());
    new Thread(answer).start();
    eventually().until(() -> client.get("fay").version() > 0);

    cluster.processes().kill(leader);
    cluster.processes().start(leader);
    cluster.processes().operator().awaitRest(TestCluster.PATIENCE);
    assertThat(answer).isNotDone();
    run("resume").assertSucceeded();

    assertThat(answer.get().path("delivered").asBoolean()).isTrue();
    assertThat(accountOf("fay")).containsExactly("A 1");
  }

  private Options afterBilling() {
    return client.options().withLockAfterDelivery("billing");
  }

  private static Change nextCharge(String patient) {
    try {
      return Change.event("billing", "charge", String.valueOf(accountOf(patient).size() + 1));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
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
