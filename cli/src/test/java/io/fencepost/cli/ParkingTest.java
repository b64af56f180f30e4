package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.cli.cluster.StatusText;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes, and a PostgreSQL table that takes no dose above 100. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ParkingTest {
  private static final String LIMIT =
      "alter table orders add constraint safe_dose check (dose <= 100)";

  private static final String FENCES =
      "select count(*) from pg_tables where tablename = 'fencepost_fence'";

  private static final int SHARDS = 2;

  /** More than one page in at least one of the two shards. */
  private static final int MANY = 410;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          spec -> TestCluster.outlastingStalls(spec.shards(SHARDS).databases("records")));

  @TempDir static Path folder;
  private static DatabaseServer server;
  private static Fencepost client;

  @BeforeAll
  static void addDatabase() throws IOException {
    server = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder);
    server.execute("create table orders (patient text primary key, dose int)", LIMIT);
    Path options =
        Files.writeString(
            folder.resolve("options.json"),
            """
            {"columns": {"table": "orders", "key_column": "patient", "fields": {"dose": "dose"}}}""");
    database("add", "lab", server.url(), "--options=" + options).assertSucceeded();
    client = CLUSTER.connect();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @AfterEach
  void nothingIsLeft() {
    eventually().until(() -> lab().complete() && lab().pending() == 0 && lab().parked() == 0);
    assertThat(CLUSTER.status().alarms()).isEmpty();
  }

  @Test
  void onlyRejectedChainsParkAndAllAreListedAndGoOnAfterTheRepair() throws Exception {
    database("pause", "lab").assertSucceeded();
    IntStream.range(0, MANY).parallel().forEach(number -> order("high-" + number, 777));
    IntStream.range(0, 20).forEach(number -> order("fine-" + number, 5));
    order("high-0", 6);
    database("resume", "lab").assertSucceeded();

    eventually().until(() -> lab().parked() == MANY && lab().pending() == MANY + 1);
    assertThat(query("select count(*) from orders where patient like 'fine-%'")).isEqualTo(20);
    assertThat(query("select count(*) from orders where patient like 'high-%'")).isZero();
    List<JsonNode> parked = lines(database("parked", "lab", "--json"));
    assertThat(parked)
        .extracting(it -> it.get("entity").asText())
        .doesNotHaveDuplicates()
        .hasSize(MANY);
    assertThat(parked).allMatch(it -> it.get("message").asText().contains("safe_dose"));
    assertThat(CLUSTER.processes().status().toString())
        .contains("rejected updates")
        .doesNotContain("safe_dose");
    try (Stream<Path> logs = Files.list(CLUSTER.processes().directory().resolve("logs"))) {
      for (Path log : logs.toList()) {
        assertThat(log).content().doesNotContain("safe_dose");
      }
    }

    server.execute("alter table orders drop constraint safe_dose");
    database("retry", "lab", "high-0").assertSucceeded();
    eventually().until(() -> doseOf("high-0") == 6);
    assertThat(lab().parked()).isEqualTo(MANY - 1);
    database("retry", "lab").assertSucceeded();
    eventually().until(() -> lab().pending() == 0);
    assertThat(query("select count(*) from orders where dose = 777")).isEqualTo(MANY - 1);
    server.execute(LIMIT + " not valid");
  }

  @Test
  void anUpdateThatIsGivenUpArrivesWithoutItsDataAndStaysListed() throws Exception {
    long accepted = order("ada", 10);
    long rejected = order("ada", 5_000);
    eventually().until(() -> lab().parked() == 1);
    assertThat(database("parked", "lab").out())
        .containsPattern("ada +REJECTED +" + rejected + " +" + accepted + " .*safe_dose");
    assertThat(database("give-up", "lab", "ada", "--token=" + rejected, "--reason=Typo").err())
        .contains("--yes");
    assertThat(giveUp("ada", accepted, "Typo").err()).contains("has token " + rejected);
    assertThat(giveUp("nobody", rejected, "Typo").err()).contains("is not parked");
    assertThat(giveUp("ada", rejected, " ").err()).contains("and why");

    // The decision is taken under one set of leaders, and carried out under another.
    database("pause", "lab").assertSucceeded();
    giveUp("ada", rejected, "Wrong unit").assertSucceeded();
    restartAllNodesAfter(() -> {});
    giveUp("ada", rejected, "Said twice").assertSucceeded();
    database("resume", "lab").assertSucceeded();
    eventually().until(() -> lab().pending() == 0);

    assertThat(doseOf("ada")).isEqualTo(10);
    assertThat(query("select token from fencepost_fence where entity = 'ada'")).isEqualTo(rejected);
    assertThat(http().get("ada").ok().at("/parts/lab/dose").asInt()).isEqualTo(5_000);
    assertThat(lines(database("parked", "lab", "--given-up", "--json"))).hasSize(1);
    assertThat(database("parked", "lab", "--given-up").out())
        .containsPattern("ada +" + rejected + " +20\\S+Z +grace +Wrong unit .*safe_dose");
    order("ada", 50);
    eventually().until(() -> doseOf("ada") == 50);
  }

  @Test
  void aDatabaseThatIsKilledOrFrozenParksNothingAndRaisesNoAlarm() {
    order("bea", 1);
    eventually().until(() -> lab().pending() == 0);
    outage(server::kill, server::restart, 2);
    outage(server::freeze, server::thaw, 3);
  }

  @Test
  void aRestoreWhileNoNodeWasUpIsNoticedWithoutAnyWrite() throws InterruptedException {
    Path backup = folder.resolve("backup");
    server.copyTo(backup);
    order("cleo", 7);
    eventually().until(() -> lab().pending() == 0);
    awaitLoggedConfirmation("cleo");
    restartAllNodesAfter(() -> server.restoreFrom(backup));

    eventually().until(() -> !lab().restoreAlarms().isEmpty());
    assertThat(lab().parked()).isZero();
    assertThat(StatusText.of(CLUSTER.status())).contains("ALARM: lab went back in time");
    assertThat(database("list").out()).contains("WENT BACK", "database resync lab");
    assertThat(eventually().until(ParkingTest::alarmSeries, series -> series.size() == SHARDS))
        .anyMatch(series -> series.endsWith("} 1.0"));
    assertThat(database("verify", "lab").exitCode()).isNotZero();
    assertThat(lab().restoreAlarms()).isNotEmpty();

    resyncAndAcceptLosses();
    assertThat(doseOf("cleo")).isEqualTo(7);
  }

  @Test
  void aMissingFenceTableRaisesAnAlarmAndIsMadeAnewOnlyByAnOperator() throws InterruptedException {
    order("dora", 1);
    eventually().until(() -> lab().pending() == 0);
    awaitLoggedConfirmation("dora");
    restartAllNodesAfter(() -> server.execute("alter table fencepost_fence rename to hidden"));

    eventually().until(() -> isFenceMissed() || query(FENCES) > 0);
    IntStream.range(0, 10).forEach(number -> order("unfenced-" + number, 2));
    assertThat(query(FENCES)).as("Fence tables made anew").isZero();
    eventually().until(() -> lab().state().equals("down"));
    assertThat(database("check", "lab").out()).containsPattern("PROBLEM.*is missing");

    server.execute("alter table hidden rename to fencepost_fence");
    eventually().until(() -> lab().pending() == 0 && CLUSTER.status().alarms().isEmpty());

    // This is how a backup from before the first update looks.
    server.execute("drop table fencepost_fence, fencepost_fence_deleted; truncate orders");
    order("dora", 3);
    eventually().until(ParkingTest::isFenceMissed);
    assertThat(lab().parked()).isZero();
    assertThat(query(FENCES)).isZero();
    database("create-tables", "lab", "--yes").assertSucceeded();
    eventually().until(() -> lab().parked() == 1 && !lab().restoreAlarms().isEmpty());
    // Another test may have left doses that the table would no longer take.
    server.execute("alter table orders drop constraint safe_dose");
    resyncAndAcceptLosses();
    server.execute(LIMIT + " not valid");
    assertThat(doseOf("dora")).isEqualTo(3);
    eventually().until(() -> !isFenceMissed());
  }

  private void resyncAndAcceptLosses() {
    CommandRun resync = database("resync", "lab", "--data-went-back", "--without-rewind");
    assertThat(resync.exitCode()).as(resync.out() + resync.err()).isEqualTo(5);
    database("lost", "lab", "--accept", "--yes").assertSucceeded();
    database("verify", "lab").assertSucceeded();
  }

  /**
   * Until then the update would be delivered again. A confirmation is proposed within 100 ms, and a
   * later entry of the same shard is saved only after it, however slow the disks are.
   */
  private static void awaitLoggedConfirmation(String patient) throws InterruptedException {
    Thread.sleep(2_000);
    client.patch(patient, Patch.create().increment("records", "/visits", 1));
  }

  /** Only its leader has a shard's series. */
  private static List<String> alarmSeries() {
    return CLUSTER.processes().nodes().stream()
        .flatMap(node -> new HttpNode(node).send("GET", "/metrics", "").response().body().lines())
        .filter(line -> line.startsWith("fencepost_queue_restore_alarm{database=\"lab\""))
        .distinct()
        .toList();
  }

  private static boolean isFenceMissed() {
    return CLUSTER.status().alarms().stream().anyMatch(it -> it.contains("create-tables lab"));
  }

  private static void outage(Runnable begin, Runnable end, int dose) {
    begin.run();
    IntStream.range(0, 10).forEach(number -> order("outage-" + number, dose));
    eventually().until(() -> lab().state().equals("down"));
    assertThat(lab().parked()).isZero();
    end.run();
    eventually().until(() -> lab().pending() == 0);
    assertThat(query("select sum(dose) from orders where patient like 'outage-%'"))
        .isEqualTo(10L * dose);
  }

  private static void restartAllNodesAfter(Runnable meanwhile) {
    LocalCluster processes = CLUSTER.processes();
    processes.kill(processes.nodes());
    meanwhile.run();
    processes.up();
    // Whoever is elected first may yet hand its shard to the node that should lead it.
    processes.operator().awaitRest(TestCluster.PATIENCE);
    eventually().ignoreExceptions().until(() -> CLUSTER.status().complete());
  }

  private static long order(String patient, int dose) {
    return client.patch(patient, Patch.create().add("lab", "/dose", "" + dose)).version();
  }

  private static CommandRun giveUp(String entity, long token, String reason) {
    return database(
        "give-up", "lab", entity, "--token=" + token, "--reason=" + reason, "--by=grace", "--yes");
  }

  private static long doseOf(String patient) {
    return query("select max(dose) from orders where patient = '" + patient + "'");
  }

  private static long query(String sql) {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static List<JsonNode> lines(CommandRun run) throws JsonProcessingException {
    ObjectMapper json = new ObjectMapper();
    List<JsonNode> objects = new ArrayList<>();
    for (String line : run.assertSucceeded().out().lines().toList()) {
      objects.add(json.readTree(line));
    }
    return objects;
  }

  private static ClusterStatus.Database lab() {
    return CLUSTER.completeStatusOf("lab");
  }

  private static HttpNode http() {
    return new HttpNode(CLUSTER.processes().nodes().get(0));
  }

  private static CommandRun database(String... arguments) {
    List<String> all = new ArrayList<>(List.of("database"));
    all.addAll(List.of(arguments));
    all.add("--dir=" + CLUSTER.processes().directory());
    return CommandRun.here(all.toArray());
  }
}
