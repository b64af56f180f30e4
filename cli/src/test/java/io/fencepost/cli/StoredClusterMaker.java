package io.fencepost.cli;

import static io.fencepost.cli.StoredCluster.DATABASES;
import static io.fencepost.cli.StoredCluster.ORIGIN;
import static io.fencepost.cli.StoredCluster.PATIENTS;
import static io.fencepost.cli.StoredCluster.shell;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.DatabaseServer.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Has an earlier version make a {@link StoredCluster}. {@code lab/fixtures/README.md} says how. */
final class StoredClusterMaker {
  private static final String TABLE =
      "CREATE TABLE %s (id int PRIMARY KEY, n int, note varchar(40), CONSTRAINT sane CHECK (n < 100))";
  private static final String MAPPING =
      """
      {"columns": {"table": "%s", "key_column": "id", "key_prefix": "patient/",
                   "fields": {"n": "n", "note": "note"}}}""";
  private static final String STATEMENT =
      """
      {"statements": {"write": "INSERT INTO charges VALUES (:entity, :value.n)"%s}%s}""";
  private static final String RESTORE =
      """
      , "restore": "INSERT INTO restores VALUES (:entity, :value.n)"\
      """;
  private static final String EVENTS =
      """
      , "events": {"order": "INSERT INTO orders VALUES (:entity, :token, :value.round)"}""";

  private final StoredCluster stored;
  private final OtherBuild earlier;
  private final DatabaseServer postgres;
  private final DatabaseServer mariadb;
  private final LocalCluster cluster;
  private final HttpNode node;
  private final ObjectNode told = JsonNodeFactory.instance.objectNode();

  private StoredClusterMaker(StoredCluster stored, DatabaseServer postgres, DatabaseServer mariadb)
      throws Exception {
    this.stored = stored;
    this.postgres = postgres;
    this.mariadb = mariadb;
    OtherBuild version = OtherBuild.of(stored.commit);
    earlier = stored == StoredCluster.FORMAT_8_WITH_ONE_LOG ? version.withOneLog() : version;
    run("cluster", "up", "--port=" + stored.basePort, "--shards=2", "--databases=records,billing");
    cluster = LocalCluster.open(ORIGIN);
    node = new HttpNode(cluster.process("node-1"));
  }

  public static void main(String[] arguments) throws Exception {
    StoredCluster stored = StoredCluster.valueOf(arguments[0]);
    Path servers = Files.createTempDirectory("fencepost-servers");
    try (DatabaseServer postgres = stored.startServer(Kind.POSTGRES, servers);
        DatabaseServer mariadb = stored.startServer(Kind.MARIADB, servers)) {
      new StoredClusterMaker(stored, postgres, mariadb).make();
      shell("tar", "-czf", stored.archive(), "--exclude=./logs/*", "-C", ORIGIN, ".");
    } finally {
      if (LocalCluster.existsIn(ORIGIN)) {
        LocalCluster.open(ORIGIN).close();
      }
      shell("rm", "-rf", ORIGIN, servers);
    }
  }

  private void make() throws Exception {
    takeSnapshotsOften();
    addRealDatabases();
    updateAll("first");
    awaitPending(0, DATABASES);
    if (stored.hasLosses()) {
      loseOrders();
    }
    giveOneUpAndParkAnother("clinic");
    giveOneUpAndParkAnother("ward");
    commit(PATIENTS, "{\"records\": null, \"clinic\": null, \"ward\": null, \"lab\": null}");
    awaitPending(0, List.of("records", "lab"));
    eventually().until(() -> figure("clinic", "pending") == 2 && figure("ward", "pending") == 2);

    cluster.kill("billing");
    run("shards", "split", "0", "--yes", "--wait");
    overrideWithoutNode3();
    updateAll("second");
    updateAll("third");
    awaitPending(0, List.of("records", "charges"));
    postgres.kill();
    updateAll("last");
    awaitPending(0, List.of("records"));
    // Long enough for most backlogs to leave memory. The very last updates stay there.
    Thread.sleep(4_000);
    StoredCluster.increment(node, 1, DATABASES, "very-last").ok();

    for (int patient = 1; patient <= PATIENTS + 1; patient++) {
      told.withObject("/records").set("" + patient, StoredCluster.read(node, patient).ok());
    }
    if (stored.hasOneLog()) {
      run("backup", "create", "--to=" + ORIGIN.resolve("backup"));
    }
    run("cluster", "down");
    Files.writeString(ORIGIN.resolve("told.json"), told.toPrettyString());
    dumpTables();
  }

  private void takeSnapshotsOften() throws Exception {
    run("cluster", "down");
    StoredCluster.takeSnapshotsOften(cluster);
    run("cluster", "up");
  }

  /** The last patient's rows are adopted, and never updated. */
  private void addRealDatabases() throws Exception {
    postgres.execute("CREATE TABLE charges (entity text, n int)");
    postgres.execute("CREATE TABLE restores (entity text, n int)");
    postgres.execute("CREATE TABLE orders (entity text, token bigint, round text)");
    add(
        "charges",
        postgres,
        STATEMENT.formatted(stored.hasLosses() ? RESTORE : "", stored.hasEvents() ? EVENTS : ""),
        "--fence-table=charges_fence");
    addMapped("clinic", postgres);
    addMapped("ward", mariadb);
    run("database", "add", "lab", mariadb.url());
  }

  private void addMapped(String name, DatabaseServer server) throws Exception {
    server.execute(
        TABLE.formatted(name),
        "INSERT INTO %s VALUES (1, 0, 'allergic to nuts'), (%d, 7, 'only adopted')"
            .formatted(name, PATIENTS + 1));
    add(name, server, MAPPING.formatted(name), "--import");
    run("import", name);
  }

  private void add(String name, DatabaseServer server, String options, String flag)
      throws Exception {
    Path file = Files.writeString(ORIGIN.resolve(name + ".json"), options);
    run("database", "add", name, server.url(), "--options=" + file, flag);
  }

  /** The last patient has only the first round, and then loses most parts. */
  private void updateAll(String round) {
    int last = round.equals("first") ? PATIENTS : PATIENTS - 1;
    for (int patient = 1; patient <= last; patient++) {
      if (stored.hasEvents() && patient % 3 == 0) {
        told.withObject("/orders/" + round)
            .set("" + patient, StoredCluster.order(node, patient, round).ok());
      }
      JsonNode answer = StoredCluster.increment(node, patient, DATABASES, round).ok();
      told.withObject("/receipts/" + round).set("" + patient, answer);
    }
  }

  /** Patient 2 has an update given up. Patient 3 stays parked, with a later one behind it. */
  private void giveOneUpAndParkAnother(String database) throws Exception {
    String rejected = "{\"%s\": {\"n\": 500}}".formatted(database);
    String sane = "{\"%s\": {\"n\": 1}}".formatted(database);
    long token = commit(2, rejected);
    eventually().until(() -> figure(database, "parked") == 1);
    run("database", "give-up", database, "patient/2", "--token=" + token, "--reason=typo", "--yes");
    commit(2, sane);
    awaitPending(0, List.of(database));
    commit(3, rejected);
    commit(3, sane);
    eventually().until(() -> figure(database, "parked") == 1);
  }

  /** Patients 4 and 5 each have an order given up, and 7 and 8 lose one. 4 and 7 are accepted. */
  private void loseOrders() throws Exception {
    postgres.execute("ALTER TABLE orders ADD CHECK (round <> 'refused')");
    giveOrderUp(4);
    takeOrderBack(7);
    run("database", "lost", "charges", "--accept", "--yes");
    giveOrderUp(5);
    takeOrderBack(8);
  }

  private void giveOrderUp(int patient) throws Exception {
    long token = orderInVain(patient, "refused");
    eventually().until(() -> figure("charges", "parked") == 1);
    run(
        "database",
        "give-up",
        "charges",
        "patient/" + patient,
        "--token=" + token,
        "--reason=typo",
        "--yes");
    awaitPending(0, List.of("charges"));
  }

  /** As a restore of the database from a backup would. */
  private void takeOrderBack(int patient) throws Exception {
    long before = StoredCluster.read(node, patient).ok().path("version").asLong();
    long token = orderInVain(patient, "lost");
    awaitPending(0, List.of("charges"));
    postgres.execute(
        "DELETE FROM orders WHERE round = 'lost'",
        "UPDATE charges_fence SET token = %d WHERE entity = 'patient/%d' AND token = %d"
            .formatted(before, patient, token));
    assertThat(earlier.run(ORIGIN, "database", "resync", "charges").exitCode()).isEqualTo(5);
  }

  private long orderInVain(int patient, String round) {
    long token = StoredCluster.order(node, patient, round).ok().path("version").asLong();
    told.withObject("/losses").put("" + patient, token);
    return token;
  }

  private long commit(int patient, String parts) {
    String key = "patient%2F" + patient;
    return node.commit(key, node.lock(key), parts).ok().path("version").asLong();
  }

  private void overrideWithoutNode3() throws Exception {
    cluster.kill("node-3");
    cluster.kill("node-2");
    run("cluster", "start", "node-2");
    eventually().until(() -> cluster.status().at("/nodes/1/state").asText().equals("waiting"));
    // A version that reads the databases' tokens first needs each of them.
    run("cluster", "start", "billing");
    run("nodes", "override-guard", "--yes");
    cluster.kill("billing");
    // No sooner, since the override imports every database.
    run("database", "pause", "lab", "--stopped=node-3");
    updateAll("overridden");
    run("cluster", "start", "node-3");
    eventually().until(() -> cluster.status().at("/nodes/2/state").asText().equals("up"));
  }

  private void dumpTables() throws Exception {
    postgres.restart();
    String url = "postgresql://fencepost@127.0.0.1:" + postgres.port() + "/hospital";
    String statements =
        shell("pg_dump", "--inserts", "--no-owner", url)
            .lines()
            .filter(line -> !line.startsWith("\\"))
            .collect(Collectors.joining("\n"));
    Files.writeString(ORIGIN.resolve("POSTGRES.sql"), statements);
    Files.writeString(
        ORIGIN.resolve("MARIADB.sql"),
        shell(
            "mariadb-dump",
            "--no-defaults",
            "--compact",
            "--hex-blob",
            "--host=127.0.0.1",
            "--port=" + mariadb.port(),
            "--user=fencepost",
            "hospital"));
  }

  private void awaitPending(int updates, List<String> databases) {
    eventually().until(() -> databases.stream().allMatch(it -> figure(it, "pending") == updates));
  }

  /** It is -1 while some shard does not answer. */
  private long figure(String database, String name) {
    return cluster
        .status()
        .path("databases")
        .valueStream()
        .filter(it -> it.path("name").asText().equals(database) && it.path("complete").asBoolean())
        .mapToLong(it -> it.path(name).asLong())
        .findFirst()
        .orElse(-1);
  }

  private void run(Object... arguments) throws Exception {
    earlier.run(ORIGIN, arguments).assertSucceeded();
  }
}
