package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import io.fencepost.client.Change;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** No repair drops an update without listing it, on real processes. */
class RepairsTest {
  private static final int UNSETTLED = 3;
  private static final int HELD_BACK = 4;
  private static final int LOST = 5;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(spec -> spec.nodes(1).shards(2).databases("records"));

  @TempDir static Path folder;
  private static DatabaseServer postgres;

  private final Fencepost client = cluster.connect();

  @BeforeAll
  static void startPostgres() {
    postgres = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder);
  }

  @AfterAll
  static void stopPostgres() {
    postgres.close();
  }

  @Test
  void aResyncDeliversTheQueuedChargesAndEveryCommandReportsTheLossUntilItIsAccepted()
      throws Exception {
    addCharges("billing");
    long kept = put("billing", "a", 1);
    awaitDelivery("billing");
    put("billing", "a", 2);
    long lastLost = put("billing", "a", 3);
    awaitDelivery("billing");
    run("pause", "billing").assertSucceeded();
    postgres.execute("DELETE FROM billing WHERE n > 1", "UPDATE billing_fence SET token = " + kept);
    // Until their confirmations are logged, they count as queued.
    eventually().until(() -> run("verify", "billing").out().contains("behind"));
    put("billing", "a", 4);
    put("billing", "a", 5);

    for (String command : List.of("resync", "resync", "verify")) {
      CommandRun run =
          command.equals("resync")
              ? run(command, "billing", "--data-went-back", "--without-rewind")
              : run(command, "billing");
      assertThat(run.exitCode()).as("The exit code after a loss").isEqualTo(LOST);
      assertThat(run.out())
          .containsPattern("a +went_back +%d +%d ".formatted(kept, lastLost))
          .contains("with such a loss: 1.")
          .doesNotContain("agrees");
    }
    run("resume", "billing").assertSucceeded();
    awaitDelivery("billing");
    assertThat(query("SELECT n FROM billing ORDER BY id"))
        .as("Charges after a resync")
        .containsExactly("1", "4", "5");

    assertThat(run("remove", "billing", "--yes").err()).contains("database lost billing");
    assertThat(run("lost", "billing", "--accept", "--yes").out()).contains("went_back");
    assertThat(run("resync", "billing").assertSucceeded().out()).contains("agrees");
  }

  @Test
  void aResyncKeepsABackfillAndBringsBackADeletedRow() throws Exception {
    postgres.execute("CREATE TABLE charts (id text PRIMARY KEY, n int, allergy text)");
    add(
        "charts",
        "\"columns\": {\"table\": \"charts\", \"key_column\": \"id\", \"fields\": {\"n\": \"n\", \"allergy\": \"allergy\"}}");
    putAll("charts", List.of("filled", "gone"), 1);
    awaitDelivery("charts");
    postgres.execute("UPDATE charts SET allergy = 'nuts'", "DELETE FROM charts WHERE id = 'gone'");
    String rows = "SELECT concat_ws(' ', id, allergy) FROM charts ORDER BY id";

    CommandRun resync = run("resync", "charts");

    assertThat(query(rows)).as("Rows after a resync").containsExactly("filled nuts", "gone");
    assertThat(resync.exitCode()).isEqualTo(3);
    assertThat(resync.out()).containsPattern("filled +different");
    run("resync", "charts", "--replace-changed").assertSucceeded();
    assertThat(query(rows)).containsExactly("filled", "gone");
  }

  @Test
  void reconcilingAllDoesNotSucceedWhileARowHasATokenAndNoPart() throws Exception {
    postgres.execute("CREATE TABLE crib (id text PRIMARY KEY, n int)");
    add(
        "crib",
        "\"columns\": {\"table\": \"crib\", \"key_column\": \"id\", \"fields\": {\"n\": \"n\"}}");
    put("crib", "known", 1);
    awaitDelivery("crib");
    postgres.execute(
        "INSERT INTO crib VALUES ('newborn', 5)",
        "INSERT INTO crib_fence (entity, token) VALUES ('newborn', 9)");

    CommandRun first = run("reconcile", "crib", "--all", "--keep=row", "--yes");

    assertThat(first.exitCode()).as("The exit code beside a forgotten entity").isEqualTo(3);
    assertThat(first.err()).contains("fencepost import crib");
    CommandRun.of("import", "crib", "--dir", cluster.processes().directory()).assertSucceeded();
    assertThat(client.get("newborn").part("crib")).contains("{\"n\":5}");
    run("reconcile", "crib", "--all", "--keep=row", "--yes").assertSucceeded();
  }

  @Test
  void oneCommandKeepsAllRowsThatAreAheadBesideUpdatesAndListsWhatItPassesOver() throws Exception {
    postgres.execute("CREATE TABLE beds (id text PRIMARY KEY, n int)");
    add(
        "wards",
        "\"columns\": {\"table\": \"beds\", \"key_column\": \"id\", \"fields\": {\"n\": \"n\"}}");
    List<String> entities = patients(1_200);
    putAll("wards", entities, 1);
    awaitDelivery("wards");
    postgres.execute(
        "UPDATE beds SET n = 7",
        "UPDATE wards_fence SET token = token + (1::bigint << 42)",
        "INSERT INTO beds VALUES ('stranger', 8)");
    putAll("wards", entities.subList(0, 100), 2);
    put("wards", "stranger", 2);

    CommandRun unasked = CommandRun.of(line("reconcile", "wards", "--all", "--keep=row"));
    assertThat(unasked.err()).contains("1200 ahead", "1 unadopted-row", "Nothing was changed");
    FutureTask<CommandRun> deciding =
        new FutureTask<>(
            () -> run("reconcile", "wards", "--all", "--keep=row", "--reason=ahead", "--yes"));
    new Thread(deciding).start();
    String busy = entities.get(500);
    int updates = 0;
    do {
      put("wards", busy, 100 + ++updates);
    } while (!deciding.isDone());
    CommandRun decided = deciding.get().assertSucceeded();
    put("wards", busy, 100);

    assertThat(decided.out().lines())
        .anyMatch(it -> it.contains('"' + busy + '"'))
        .filteredOn(it -> !it.contains('"' + busy + '"'))
        .hasSize(entities.size() - 1);
    assertThat(decided.err()).contains("Reconciled: 1200. Not settled: 0.");
    eventually().until(() -> cluster.completeStatusOf("wards").pending() == 1);
    assertThat(query("SELECT n || ' ' || count(*) FROM beds GROUP BY n ORDER BY n"))
        .containsExactly("7 1199", "8 1", "100 1");
    assertThat(client.get(entities.get(0)).part("wards")).contains("{\"n\":7}");
    assertThat(lost("wards"))
        .as("Updates that were passed over")
        .filteredOn(it -> !it.get("entity").asText().equals(busy))
        .hasSize(100)
        .allMatch(it -> it.get("updates").asInt() == 1);

    postgres.execute("ALTER TABLE beds ADD CONSTRAINT odd CHECK (n <> 2)");
    assertThat(run("reconcile", "wards", "--all", "--keep=part", "--yes").exitCode())
        .isEqualTo(UNSETTLED);
    postgres.execute("ALTER TABLE beds DROP CONSTRAINT odd");
    run("reconcile", "wards", "--all", "--keep=part", "--yes").assertSucceeded();
    awaitDelivery("wards");
    run("verify", "wards").assertSucceeded();
    assertThat(lost("wards")).noneMatch(it -> it.get("entity").asText().equals("stranger"));
  }

  @Test
  void aDecisionThatWasCutShortIsFinishedAndNeverBookedAsACharge() throws Exception {
    addCharges("fees");
    put("fees", "b", 1);
    awaitDelivery("fees");
    postgres.execute(
        "UPDATE fees_fence SET token = token + 1000",
        "ALTER TABLE fees_total ADD CONSTRAINT closed CHECK (n < 0) NOT VALID");
    eventually().until(() -> run("verify", "fees").out().contains("ahead"));

    CommandRun refused = run("reconcile", "fees", "--all", "--keep=part", "--yes");
    assertThat(refused.err()).contains("The decision is saved");
    postgres.execute("ALTER TABLE fees_total DROP CONSTRAINT closed");
    put("fees", "b", 2);
    assertThat(run("reconcile", "fees", "--all", "--bridge", "--yes").exitCode())
        .isEqualTo(UNSETTLED);
    run("reconcile", "fees", "--all", "--keep=part", "--yes").assertSucceeded();

    awaitDelivery("fees");
    assertThat(query("SELECT n FROM fees ORDER BY id"))
        .as("Charges after a decision was finished")
        .containsExactly("1", "2");
    assertThat(lost("fees")).isEmpty();
  }

  @Test
  void keepingThePartsSettlesChangedRowsAndConflictsWhichAResyncOnlyReports() throws Exception {
    postgres.execute("CREATE TABLE cots (id text PRIMARY KEY, n int UNIQUE)");
    add(
        "nursery",
        "\"columns\": {\"table\": \"cots\", \"key_column\": \"id\", \"fields\": {\"n\": \"n\"}}");
    put("nursery", "holder", 1);
    put("nursery", "edited", 10);
    awaitDelivery("nursery");
    postgres.execute("UPDATE cots SET n = 11 WHERE id = 'edited'");
    put("nursery", "edited", 12);
    put("nursery", "edited", 13);
    put("nursery", "rival", 1);
    put("nursery", "rival", 2);
    eventually().until(() -> cluster.completeStatusOf("nursery").parked() == 2);

    assertThat(run("resync", "nursery").exitCode()).isEqualTo(HELD_BACK);
    eventually().until(() -> cluster.completeStatusOf("nursery").parked() == 2);
    assertThat(run("reconcile", "nursery", "--all", "--keep=part", "--yes").assertSucceeded().err())
        .contains("1 conflict, 1 row-changed");

    awaitDelivery("nursery");
    assertThat(query("SELECT id || n FROM cots ORDER BY n"))
        .containsExactly("holder1", "rival2", "edited13");
    assertThat(lost("nursery"))
        .extracting(it -> it.get("entity").asText())
        .containsExactly("rival");
  }

  @Test
  void aChangedRowWhoseUpdateIsOnTheWayIsNotPassedOverInSilence() throws Exception {
    postgres.execute("CREATE TABLE files (id text PRIMARY KEY, n int)");
    add(
        "archive",
        "\"columns\": {\"table\": \"files\", \"key_column\": \"id\", \"fields\": {\"n\": \"n\"}}");
    put("archive", "c", 1);
    awaitDelivery("archive");
    run("pause", "archive").assertSucceeded();
    postgres.execute("UPDATE files SET n = 7");
    put("archive", "c", 2);

    assertThat(run("reconcile", "archive", "--all", "--keep=part", "--yes").err())
        .contains("still on the way, and which may yet be parked: 1.");
  }

  @Test
  void aDecisionThatItsCourierDeliversIsNotBookedAsACharge() throws Exception {
    addCharges("tolls");
    postgres.execute(
        "CREATE UNIQUE INDEX ON tolls (n)",
        "ALTER TABLE tolls_total ADD CONSTRAINT closed CHECK (n < 0)");
    put("tolls", "first", 1);
    awaitDelivery("tolls");
    long version = put("tolls", "second", 1);
    eventually().until(() -> cluster.completeStatusOf("tolls").parked() == 1);

    CommandRun decided =
        run("reconcile", "tolls", "second", "--if-version=" + version, "--value={\"n\":9}");
    assertThat(decided.err()).contains("The decision is saved");
    postgres.execute("ALTER TABLE tolls_total DROP CONSTRAINT closed", "DELETE FROM tolls");
    run("retry", "tolls").assertSucceeded();

    awaitDelivery("tolls");
    assertThat(query("SELECT n FROM tolls ORDER BY id")).as("Charges").containsExactly("1");
    assertThat(query("SELECT n FROM tolls_total")).containsExactly("9");
  }

  private static void addCharges(String name) throws IOException {
    postgres.execute(
        "CREATE TABLE %s (id serial, n int)".formatted(name),
        "CREATE TABLE %s_total (n int)".formatted(name));
    add(
        name,
        """
        "statements": {"unguarded": true, "write": "INSERT INTO %1$s (n) VALUES (:value.n)",
                       "restore": "INSERT INTO %1$s_total VALUES (:value.n)"}
        """
            .formatted(name));
  }

  private static void add(String name, String way) throws IOException {
    String options = "{\"fence_table\": \"%s_fence\", %s}".formatted(name, way);
    Path file = Files.writeString(folder.resolve(name + ".json"), options);
    run("add", name, postgres.url(), "--options=" + file).assertSucceeded();
  }

  private long put(String database, String entity, int n) {
    return client.update(entity, record -> Change.put(database, "{\"n\":" + n + "}")).version();
  }

  private void putAll(String database, List<String> entities, int n) {
    entities.stream()
        .map(it -> client.updateAsync(it, record -> Change.put(database, "{\"n\":" + n + "}")))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static List<JsonNode> lost(String database) throws IOException {
    String lines = run("lost", database, "--json").assertSucceeded().out();
    return new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll();
  }

  private static void awaitDelivery(String database) {
    eventually().until(() -> cluster.completeStatusOf(database).pending() == 0);
  }

  private static List<String> query(String sql) throws SQLException {
    List<String> found = new ArrayList<>();
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        found.add(rows.getString(1));
      }
    }
    return found;
  }

  private static CommandRun run(String verb, String... arguments) {
    return CommandRun.here(line(verb, arguments));
  }

  private static Object[] line(String verb, String... arguments) {
    List<String> line =
        Lists.newArrayList("database", verb, "--dir=" + cluster.processes().directory());
    line.addAll(List.of(arguments));
    return line.toArray();
  }
}
