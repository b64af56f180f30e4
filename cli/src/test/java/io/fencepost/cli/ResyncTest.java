package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.audit.Audit;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.testbed.DatabaseServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Verify and resync on real processes. */
class ResyncTest {
  private static final int DIFFERS = 3;
  private static final int LOST = 5;
  private static final List<String> PATIENTS = patients(1_200);
  private static final List<String> BUSY = PATIENTS.subList(0, 200);
  private static final List<String> DELETED = PATIENTS.subList(200, 500);
  private static final List<String> CHANGED = PATIENTS.subList(500, 800);
  private static final List<String> NEW = PATIENTS.subList(1_000, 1_200);

  @RegisterExtension
  static final TestCluster cluster = new TestCluster(TestCluster::outlastingStalls);

  @TempDir static Path folder;
  private static DatabaseServer postgres;

  private final LocalCluster processes = cluster.processes();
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
  void aRestoredPostgresIsPutRightUnderTrafficThoughALeaderIsKilled() throws Exception {
    run("add", "lab", postgres.url()).assertSucceeded();
    put("lab", PATIENTS.subList(0, 1_000), "{\"count\": 1}");
    try (Writers writers = busyWriters("lab")) {
      postgres.copyTo(folder.resolve("backup"));
      goOnAfterTheBackup("lab", writers);
      postgres.restoreFrom(folder.resolve("backup"));
      assertFoundBehind("lab");

      resyncWhileALeaderIsKilled("lab");
      writers.awaitMore(500);
    }
    assertEveryRowIsCurrent("lab", postgres.url());

    assertDamageIsToldApart();
    assertAGivenUpUpdateIsLeftAlone();
  }

  private void assertAGivenUpUpdateIsLeftAlone() throws Exception {
    String entity = PATIENTS.get(902);
    client.update(entity, record -> Change.delete("lab"));
    eventually().until(() -> cluster.statusOf("lab").parked() == 1);
    String token = "--token=" + client.get(entity).version();
    run("give-up", "lab", entity, token, "--reason=test", "--yes").assertSucceeded();
    awaitDelivery("lab");
    postgres.execute("ALTER TABLE fencepost_parts DROP CONSTRAINT kept");

    assertThat(run("resync", "lab", "--replace-changed").out())
        .containsPattern(entity + " +given_up")
        .containsPattern("restored +1 ");
  }

  private void assertDamageIsToldApart() throws Exception {
    postgres.execute(
        "UPDATE fencepost_parts SET value = '7' WHERE entity IN ('patient/900', 'patient/200')",
        "UPDATE fencepost_parts SET token = 1000000000000 WHERE entity = 'patient/901'",
        "INSERT INTO fencepost_parts (entity, token, value) VALUES ('stranger', 0, '1')");
    CommandRun meddled = run("verify", "lab");
    assertThat(meddled.exitCode()).isEqualTo(DIFFERS);
    assertThat(meddled.out())
        .containsPattern("patient/900 +different")
        .containsPattern("patient/200 +different")
        .containsPattern("patient/901 +ahead")
        .containsPattern("stranger +unknown");

    postgres.execute(
        "ALTER TABLE fencepost_parts ADD CONSTRAINT kept CHECK (value IS NOT NULL) NOT VALID");
    CommandRun refused = run("resync", "lab", "--messages", "--replace-changed");
    assertThat(refused.exitCode()).isEqualTo(DIFFERS);
    assertThat(refused.out())
        .containsPattern("patient/900 +restored")
        .containsPattern("patient/200 +rejected .*kept")
        .containsPattern("patient/901 +ahead .* 1000000000000");
  }

  @Test
  void aRestoredStandInIsPutRightUnderTraffic() throws Exception {
    put("pharmacy", PATIENTS.subList(0, 1_000), "{\"count\": 1}");
    try (Writers writers = busyWriters("pharmacy")) {
      processes.stop("pharmacy");
      cluster.backUp("pharmacy");
      processes.start("pharmacy");
      goOnAfterTheBackup("pharmacy", writers);
      processes.stop("pharmacy");
      cluster.restore("pharmacy");
      processes.start("pharmacy");
      assertFoundBehind("pharmacy");

      assertThat(count(resyncWithLoss("pharmacy", "--json"), "restored"))
          .isGreaterThanOrEqualTo(DELETED.size() + CHANGED.size() + NEW.size());
      writers.awaitMore(500);
    }
    assertEveryRowIsCurrent("pharmacy", processes.process("pharmacy").address());
  }

  @Test
  void aDatabaseThatMerelyLagsGetsEveryStepAlsoWithTheLargestParts() throws Exception {
    List<String> entities = patients(12);
    String largest = "\"" + "x".repeat((1 << 20) - 2) + "\"";
    put("records", entities, largest);
    run("pause", "records").assertSucceeded();
    for (String value : List.of("1", "2")) {
      client.update(entities.get(0), record -> Change.put("records", value));
    }

    CommandRun resync = run("resync", "records", "--json").assertSucceeded();
    assertThat(count(resync, "restored")).isZero();
    assertThat(count(resync, "lagging")).isEqualTo(1);
    assertThat(count(resync, "in_step")).isEqualTo(11);

    run("resume", "records").assertSucceeded();
    awaitDelivery("records");
    assertThat(cluster.store("records").get(entities.get(0)).getCount()).isEqualTo(3);
  }

  @Test
  void aDatabaseWithoutARestoreStatementCanBeVerifiedButNotResynced() throws Exception {
    postgres.execute("CREATE TABLE charges (entity text, charge text)");
    Path options =
        Files.writeString(
            folder.resolve("billing.json"),
            """
            {"fence_table": "billing_fence",
             "statements": {"unguarded": true, "write": "INSERT INTO charges VALUES (:entity, :value)"}}
            """);
    run("add", "billing", postgres.url(), "--options=" + options).assertSucceeded();
    put("billing", patients(3), "1");

    assertThat(run("verify", "billing").assertSucceeded().out()).contains("Only tokens");
    CommandRun resync = run("resync", "billing", "--without-rewind");
    assertThat(resync.exitCode()).isEqualTo(1);
    assertThat(resync.err()).contains("billing cannot be resynced");
  }

  @Test
  void aDeletionWithoutATokenIsLeftToTheOperator() throws Exception {
    postgres.execute("CREATE TABLE closed (entity text)");
    add(
        "accounts",
        """
        {"fence_table": "accounts_fence",
         "statements": {"unguarded": true, "write": "SELECT CAST(:entity AS text)", "restore": "SELECT CAST(:entity AS text)",
                        "delete": "INSERT INTO closed VALUES (:entity)"}}
        """);
    List<String> entities = patients(2);
    put("accounts", entities, "1");
    change(entities.subList(0, 1), Change.delete("accounts"));
    awaitDelivery("accounts");
    run("verify", "accounts").assertSucceeded();
    postgres.execute("DROP TABLE accounts_fence", "DELETE FROM closed");
    change(entities.subList(1, 2), Change.delete("accounts"));
    run("pause", "accounts").assertSucceeded();
    run("create-tables", "accounts", "--yes").assertSucceeded();

    CommandRun undecided = run("resync", "accounts", "--without-rewind");
    assertThat(undecided.exitCode()).as("A resync that cannot tell").isEqualTo(DIFFERS);
    assertThat(undecided.out())
        .containsPattern(entities.get(0) + " +undecided")
        .containsPattern(entities.get(1) + " +undecided");
    assertThat(run("resync", "accounts", "--only-fence-lost", "--deletions=skip").err())
        .contains("Give either");
    assertThat(query("SELECT entity FROM closed")).isEmpty();

    run("resync", "accounts", "--only-fence-lost").assertSucceeded();
    run("resume", "accounts").assertSucceeded();
    awaitDelivery("accounts");
    run("pause", "accounts").assertSucceeded();
    assertThat(query("SELECT entity FROM closed"))
        .as("Deletions after a lost fence")
        .containsExactly(entities.get(1));

    postgres.execute("DELETE FROM accounts_fence WHERE entity = 'patient/0'");
    resyncWithLoss("accounts", "--deletions=run");
    assertThat(query("SELECT entity FROM closed ORDER BY 1")).isEqualTo(entities);

    postgres.execute("DELETE FROM accounts_fence WHERE entity = 'patient/0'", "DELETE FROM closed");
    CommandRun skipped = resyncWithLoss("accounts", "--deletions=skip", "--json");
    assertThat(count(skipped, "restored")).isOne();
    assertThat(query("SELECT entity FROM closed")).isEmpty();
  }

  @Test
  void aLostFenceIsRepairedUnderQueuedUpdatesAndStrangersRowsAreKept() throws Exception {
    postgres.execute("CREATE TABLE beds (id text PRIMARY KEY, n int)");
    add(
        "wards",
        """
        {"fence_table": "beds_fence",
         "columns": {"table": "beds", "key_column": "id", "fields": {"n": ""}}}
        """);
    put("wards", List.of("own", "deleted", "idle", "early"), "1");
    change(List.of("deleted"), Change.delete("wards"));
    awaitDelivery("wards");
    postgres.execute(
        "DROP TABLE beds_fence",
        "UPDATE beds SET n = 7 WHERE id IN ('idle', 'early')",
        "INSERT INTO beds VALUES ('deleted', 7), ('new', 7)");
    change(List.of("own", "deleted", "new"), Change.put("wards", "2"));
    run("pause", "wards").assertSucceeded();
    run("create-tables", "wards", "--yes").assertSucceeded();

    CommandRun unaided = run("resync", "wards", "--without-rewind");
    assertThat(unaided.exitCode()).isEqualTo(DIFFERS);
    assertThat(unaided.out()).containsPattern("own +unadopted");

    run("resync", "wards", "--only-fence-lost");
    assertThatTheRowIsKept("early", "A decision for the row during a pause");
    run("resume", "wards").assertSucceeded();
    eventually().until(() -> cluster.completeStatusOf("wards"), it -> it.pending() == it.parked());

    assertThat(query("SELECT id || n FROM beds"))
        .as("Rows after a lost fence")
        .containsExactlyInAnyOrder("own2", "deleted7", "idle7", "early7", "new7");
    assertThatTheRowIsKept("idle", "A decision for the row");
  }

  private void assertThatTheRowIsKept(String entity, String description) throws Exception {
    String version = "--if-version=" + client.get(entity).version();
    CommandRun decision =
        run("reconcile", "wards", entity, version, "--keep=row", "--without-rewind");
    assertThat(decision.exitCode()).as("%s: %s", description, decision.err()).isZero();
    assertThat(query("SELECT token FROM beds_fence WHERE entity = '%s'".formatted(entity)))
        .containsExactly(Long.toString(client.get(entity).version()));
  }

  @Test
  void aBackupFromJustAfterTheRepairOfAFenceDoesNotPassForALostFence() throws Exception {
    postgres.execute(
        "CREATE TABLE cancelled (entity text)", "CREATE TABLE cots (id text PRIMARY KEY, n int)");
    add(
        "visits",
        """
        {"fence_table": "visits_fence",
         "statements": {"unguarded": true, "write": "SELECT CAST(:entity AS text)", "restore": "SELECT CAST(:entity AS text)",
                        "delete": "INSERT INTO cancelled VALUES (:entity)"}}
        """);
    add(
        "nursery",
        """
        {"fence_table": "nursery_fence",
         "columns": {"table": "cots", "key_column": "id", "fields": {"n": ""}}}
        """);
    List<String> databases = List.of("visits", "nursery");
    for (String database : databases) {
      put(database, List.of("early"), "1");
      run("pause", database).assertSucceeded();
      postgres.execute("DROP TABLE " + database + "_fence");
      run("create-tables", database, "--yes").assertSucceeded();
      resyncWithLoss(database);
      run("resume", database).assertSucceeded();
    }
    postgres.copyTo(folder.resolve("repaired"));
    for (String database : databases) {
      put(database, List.of("late"), "1");
      run("pause", database).assertSucceeded();
    }
    change(List.of("late"), Change.delete("visits"));
    change(List.of("late"), Change.put("nursery", "2"));
    postgres.restoreFrom(folder.resolve("repaired"));
    postgres.execute("INSERT INTO cots VALUES ('late', 7)");

    CommandRun visits = run("resync", "visits", "--without-rewind");
    CommandRun nursery = run("resync", "nursery", "--without-rewind");

    assertThat(query("SELECT entity FROM cancelled")).as("Deletions run unasked").isEmpty();
    assertThat(visits.out()).containsPattern("late +undecided");
    assertThat(query("SELECT n FROM cots WHERE id = 'late'")).containsExactly("7");
    assertThat(nursery.out()).containsPattern("late +unadopted");
  }

  @Test
  void givingUpExplainsAMissingRowOnlyIfThereNeverWasOne() throws Exception {
    postgres.execute(
        "CREATE TABLE doses (id text PRIMARY KEY, n int CONSTRAINT low CHECK (n < 9))");
    add(
        "drugs",
        """
        {"fence_table": "doses_fence",
         "columns": {"table": "doses", "key_column": "id", "fields": {"n": ""}}}
        """);
    put("drugs", List.of("had"), "1");
    for (String entity : List.of("had", "had", "never", "never")) {
      change(List.of(entity), Change.put("drugs", "11"));
      eventually().until(() -> cluster.statusOf("drugs").parked() == 1);
      String token = "--token=" + client.get(entity).version();
      run("give-up", "drugs", entity, token, "--reason=test", "--yes").assertSucceeded();
      awaitDelivery("drugs");
    }
    assertThat(count(run("verify", "drugs", "--json").assertSucceeded(), "given_up")).isEqualTo(2);

    postgres.execute("ALTER TABLE doses DROP CONSTRAINT low", "TRUNCATE doses");

    assertThat(run("verify", "drugs").exitCode()).as("A verify of a lost row").isEqualTo(DIFFERS);
    run("resync", "drugs").assertSucceeded();
    assertThat(query("SELECT id || n FROM doses"))
        .as("Rows after giving up")
        .containsExactly("had11");
  }

  @Test
  void aDeletionThatWasGivenUpLeavesARowThatMustNotBeLostEither() throws Exception {
    postgres.execute("CREATE TABLE cribs (id text PRIMARY KEY, n int CHECK (n < 9))");
    add(
        "maternity",
        """
        {"fence_table": "cribs_fence",
         "columns": {"table": "cribs", "key_column": "id", "fields": {"n": ""}}}
        """);
    put("maternity", List.of("kept"), "1");
    postgres.execute(
        "CREATE TABLE stays (crib text REFERENCES cribs)", "INSERT INTO stays VALUES ('kept')");
    for (Change refused : List.of(Change.delete("maternity"), Change.put("maternity", "11"))) {
      change(List.of("kept"), refused);
      eventually().until(() -> cluster.statusOf("maternity").parked() == 1);
      String token = "--token=" + client.get("kept").version();
      run("give-up", "maternity", "kept", token, "--reason=test", "--yes").assertSucceeded();
      awaitDelivery("maternity");
    }
    run("verify", "maternity").assertSucceeded();
    assertThat(run("remove", "maternity", "--yes", "--wait-seconds=120").err())
        .as("The answer to the removal")
        .contains("given_up", "listed as before");

    postgres.execute("TRUNCATE stays, cribs");

    assertThat(run("verify", "maternity").exitCode())
        .as("A verify of a lost row")
        .isEqualTo(DIFFERS);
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

  private void add(String database, String options) throws Exception {
    Path file = Files.writeString(folder.resolve(database + ".json"), options);
    run("add", database, postgres.url(), "--options=" + file).assertSucceeded();
  }

  private Writers busyWriters(String database) {
    return new Writers(new Audit(), BUSY, List.of(database)).add(2, client);
  }

  private void goOnAfterTheBackup(String database, Writers writers) {
    change(DELETED, Change.delete(database));
    change(CHANGED, Change.put(database, "{\"count\": 2}"));
    change(NEW, Change.put(database, "{\"count\": 3}"));
    writers.awaitMore(500);
    eventually().until(() -> cluster.statusOf(database).oldestMs() < 1_000);
    writers.awaitMore(500);
  }

  private void assertFoundBehind(String database) throws Exception {
    eventually()
        .until(
            () -> cluster.statusOf(database),
            it -> it.parked() > 0 && !it.restoreAlarms().isEmpty());
    CommandRun verify = run("verify", database, "--json");
    assertThat(verify.exitCode()).as(verify.err()).isEqualTo(DIFFERS);
    assertThat(count(verify, "behind")).isGreaterThan(DELETED.size() + CHANGED.size() + NEW.size());
    assertThat(count(verify, "ahead") + count(verify, "different") + count(verify, "unknown"))
        .isZero();
    assertThat(cluster.statusOf(database).restoreAlarms()).isNotEmpty();
  }

  /** The command knows only of the node that is killed. */
  private void resyncWhileALeaderIsKilled(String database) throws Exception {
    String victim = processes.leaderOf(NEW.get(0));
    Path output = folder.resolve("resync.out");
    String endpoint = "--endpoints=" + processes.process(victim).address();
    Process resync =
        CommandRun.builder(
                "database", "resync", database, "--rate=600", "--without-rewind", endpoint)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try (Target lab = connect(postgres.url())) {
      eventually()
          .pollInterval(20, TimeUnit.MILLISECONDS)
          .until(() -> lab.read(NEW, false).join().stream().anyMatch(row -> row.getToken() > 0));
      processes.kill(victim);
      assertThat(resync.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
      assertThat(resync.exitValue()).as(Files.readString(output)).isEqualTo(LOST);
    } finally {
      resync.destroyForcibly();
      processes.start(victim);
    }
    processes.awaitCaughtUp();
    assertThat(run("lost", database, "--accept", "--yes").assertSucceeded().out())
        .contains(NEW.stream().map(entity -> entity + " ").toList());
  }

  /** It must end with nothing wrong but a loss, which is then accepted. */
  private CommandRun resyncWithLoss(String... arguments) throws Exception {
    CommandRun resync = run("resync", ObjectArrays.concat(arguments, "--without-rewind"));
    assertThat(resync.exitCode()).as(resync.out() + resync.err()).isEqualTo(LOST);
    run("lost", arguments[0], "--accept", "--yes").assertSucceeded();
    return resync;
  }

  private void assertEveryRowIsCurrent(String database, String address) {
    awaitDelivery(database);
    try (Target target = connect(address)) {
      for (HeldRow row : target.read(PATIENTS, true).join()) {
        String part = client.get(row.getEntity()).part(database).orElse("");
        assertThat(row.getValue().toStringUtf8().replace(" ", ""))
            .as(row.getEntity())
            .isEqualTo(part.replace(" ", ""));
        assertThat(row.getToken()).isPositive();
      }
    }
    assertThat(cluster.status().alarms()).noneMatch(alarm -> alarm.contains(database));
  }

  private void put(String database, List<String> entities, String value) {
    change(entities, Change.put(database, value));
    awaitDelivery(database);
  }

  private void change(List<String> entities, Change change) {
    for (List<String> some : Lists.partition(entities, 100)) {
      some.stream()
          .map(entity -> client.updateAsync(entity, record -> change))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void awaitDelivery(String database) {
    eventually().until(() -> cluster.statusOf(database), it -> it.complete() && it.pending() == 0);
  }

  private static Target connect(String address) {
    return Targets.connect(Database.newBuilder().setName("test").setAddress(address).build());
  }

  private static int count(CommandRun run, String standing) throws Exception {
    JsonNode counts = new ObjectMapper().readTree(run.out()).required("counts");
    return counts.required(standing).asInt();
  }

  private CommandRun run(String verb, String... arguments) throws Exception {
    List<String> line = Lists.newArrayList("database", verb, "--dir=" + processes.directory());
    line.addAll(List.of(arguments));
    return CommandRun.of(line.toArray());
  }
}
