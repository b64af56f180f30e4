package io.fencepost.cli.database;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.cli.CommandRun;
import io.fencepost.cli.TestCluster;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.store.StoreClient;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ImportCommandTest {
  private static final int ROWS = 20_000;
  private static final int FIRST_VISITS = 1_000;
  private static final Pattern ROWS_DONE = Pattern.compile("(?:clinic|ward): ([0-9,]+) rows");
  private static final Pattern VISITS = Pattern.compile("(?<=\"visits\":)[0-9]+");
  private static final String MAPPING =
      """
      {"columns": {"table": "patients", "key_column": "id", "key_prefix": "patient/",
                   "fields": {"name": "name", "visits": "visits"}}}
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.databases("records")));

  @TempDir Path folder;

  private final Map<Integer, Integer> visits = new ConcurrentHashMap<>();
  private final AtomicBoolean visiting = new AtomicBoolean(true);

  @Test
  void aRealTableIsAdoptedUnderTrafficThoughALeaderTheDatabaseAndTheCommandAreKilled()
      throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      server.execute(
          "CREATE TABLE patients (id bigint PRIMARY KEY, name text, visits int)",
          "INSERT INTO patients SELECT i, 'name ' || i, %d FROM generate_series(1, %d) i"
              .formatted(FIRST_VISITS, ROWS));
      Path mapping = Files.writeString(folder.resolve("clinic.json"), MAPPING);
      run("database", "add", "clinic", server.url(), "--options", mapping, "--import")
          .assertSucceeded();
      Fencepost client = cluster.connect();
      List<CompletableFuture<Void>> visitors =
          IntStream.range(0, 4).mapToObj(seed -> visitor(client, seed)).toList();

      try {
        importAndKillEverything(server);
        assertThat(isImporting("clinic")).isTrue();
        assertThat(run("import", "clinic").assertSucceeded().err())
            .contains("goes on after", "clinic: 20,000 rows", "has ended");
      } finally {
        visiting.set(false);
      }
      visitors.forEach(CompletableFuture::join);

      assertThat(isImporting("clinic")).isFalse();
      eventually().until(() -> visitsAddedIn(server).equals(visits));
      assertThat(number(server, "SELECT count(*) FROM patients WHERE name = 'name ' || id"))
          .isEqualTo(ROWS);
      assertThat(number(server, "SELECT count(*) FROM fencepost_fence WHERE token > 0"))
          .as("only what was updated is delivered")
          .isEqualTo(visits.size());
      assertEveryRowIsARecord(client);
    }
  }

  @Test
  void anUnfitRowKeepsTheImportOpenAndAnotherClustersTokensAreFollowed() throws Exception {
    long foreign = 1L << 44;
    StoreClient store = cluster.store("records");
    store
        .apply(List.of(write("good", foreign, 0, "{\"n\":1}"), write("bad", 5, 0, "secret")))
        .get();

    CommandRun first = run("import", "records");
    assertThat(first.exitCode()).isOne();
    assertThat(first.out()).isEqualTo("bad\tIts value is not JSON in UTF-8.\n");
    assertThat(first.err()).contains("has not ended").doesNotContain("secret");
    assertThat(isImporting("records")).isTrue();
    assertThat(cluster.status().warnings()).anyMatch(it -> it.startsWith("records is importing"));

    store.apply(List.of(write("bad", 6, 5, "{}"))).get();
    run("import", "records").assertSucceeded();

    Fencepost client = cluster.connect();
    long version = client.patch("good", Patch.create().increment("records", "/n", 1)).version();
    assertThat(version).isGreaterThan(foreign);
    assertThat(client.get("bad").part("records")).contains("{}");
    eventually().until(() -> store.read(List.of("good"), true).get().get(0).getToken() == version);
    HeldRow row = store.read(List.of("good"), true).get().get(0);
    assertThat(row.getValue().toStringUtf8()).isEqualTo("{\"n\":2}");
  }

  @Test
  void theSlowerOfTwoRunsSeesThatTheOtherHasEndedTheImport() throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      server.execute(
          "CREATE TABLE letters (id int PRIMARY KEY, n int)",
          "INSERT INTO letters SELECT i, 1 FROM generate_series(1, 2000) i");
      Path mapping =
          Files.writeString(
              folder.resolve("post.json"),
              """
          {"columns": {"table": "letters", "key_column": "id", "key_prefix": "letter/", "fields": {"n": "n"}}}
          """);
      run("database", "add", "post", server.url(), "--options", mapping, "--import")
          .assertSucceeded();
      Path progress = folder.resolve("progress");
      Process slow =
          CommandRun.builder(
                  "import", "post", "--rate", 2, "--dir", cluster.processes().directory())
              .redirectErrorStream(true)
              .redirectOutput(progress.toFile())
              .start();
      try {
        eventually().until(() -> Files.readString(progress).contains("post: "));
        run("import", "post").assertSucceeded();

        eventually().until(() -> !slow.isAlive());
        assertThat(progress).content().contains("has ended");
        assertThat(slow.exitValue()).isZero();
      } finally {
        slow.destroyForcibly().waitFor();
      }
      run("database", "remove", "post", "--discard-backlog", "--yes").assertSucceeded();
    }
  }

  @ParameterizedTest
  @EnumSource(DatabaseServer.Kind.class)
  void aReadyMadeRowWithAnEmptyKeyKeepsTheImportOpen(DatabaseServer.Kind kind) throws Exception {
    try (DatabaseServer server = DatabaseServer.start(kind, folder.resolve("server"))) {
      run("database", "add", "lab", server.url()).assertSucceeded();
      try {
        run("import", "lab").assertSucceeded();
        server.execute("INSERT INTO fencepost_parts VALUES ('', 0, '{}')");
        assertThat(run("import", "lab", "--wait", 0).exitCode()).as("the import's exit").isOne();

        server.execute("INSERT INTO fencepost_parts VALUES ('sample/%s', 0, '{}')".formatted(kind));
        CommandRun listing = run("import", "lab");
        assertThat(listing.exitCode()).isOne();
        assertThat(listing.out()).startsWith("\t").hasLineCount(1);

        server.execute("DELETE FROM fencepost_parts WHERE entity = ''");
        run("import", "lab").assertSucceeded();
        assertThat(cluster.connect().get("sample/" + kind).part("lab")).contains("{}");
      } finally {
        run("database", "remove", "lab", "--discard-backlog", "--yes").assertSucceeded();
      }
    }
  }

  @Test
  void aRowWithoutAKeyKeepsTheImportOpen() throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      server.execute(
          "CREATE TABLE arrivals (id bigint UNIQUE, name text, visits int)",
          "INSERT INTO arrivals VALUES (NULL, 'Al', 1)");
      Path mapping =
          Files.writeString(folder.resolve("gate.json"), MAPPING.replace("patients", "arrivals"));
      run("database", "add", "gate", server.url(), "--options", mapping, "--import")
          .assertSucceeded();
      try {
        CommandRun first = run("import", "gate");
        assertThat(first.out()).as("The row without a key").contains("key is NULL");
        assertThat(first.exitCode()).isOne();

        server.execute("UPDATE arrivals SET id = 0");
        run("import", "gate").assertSucceeded();
        assertThat(cluster.connect().get("patient/0").part("gate")).isPresent();
      } finally {
        run("database", "remove", "gate", "--discard-backlog", "--yes").assertSucceeded();
      }
    }
  }

  @Test
  void aRowThatIsRepairedWithAnEarlierKeyIsAdopted() throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      server.execute(
          "CREATE TABLE notes (id text PRIMARY KEY, n int)",
          "INSERT INTO notes SELECT 'b' || i, 1 FROM generate_series(1, 1000) i",
          "INSERT INTO notes VALUES (repeat('z', 600), 7)");
      Path mapping =
          Files.writeString(
              folder.resolve("desk.json"),
              """
          {"columns": {"table": "notes", "key_column": "id", "key_prefix": "note/", "fields": {"n": "n"}}}
          """);
      run("database", "add", "desk", server.url(), "--options", mapping, "--import")
          .assertSucceeded();
      try {
        // The rate makes the pages small, so that the bookmark moves.
        assertThat(run("import", "desk", "--rate", 1000).exitCode()).isOne();
        server.execute("UPDATE notes SET id = 'a' WHERE n = 7");

        assertThat(run("import", "desk").assertSucceeded().err()).contains("has ended");
        assertThat(cluster.connect().get("note/a").part("desk"))
            .as("The repaired row")
            .contains("{\"n\":7}");
      } finally {
        run("database", "remove", "desk", "--discard-backlog", "--yes").assertSucceeded();
      }
    }
  }

  @Test
  void noRowIsPassedOverThoughTheKeysGetAnotherOrder() throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      server.execute(
          "CREATE TABLE beds (id text PRIMARY KEY, n int)",
          "INSERT INTO beds SELECT i, i FROM generate_series(1, 9000) i");
      Path mapping =
          Files.writeString(
              folder.resolve("ward.json"),
              """
          {"columns": {"table": "beds", "key_column": "id", "key_prefix": "bed/", "fields": {"n": "n"}}}
          """);
      run("database", "add", "ward", server.url(), "--options", mapping, "--import")
          .assertSucceeded();
      Path progress = folder.resolve("progress");
      Process command =
          CommandRun.builder(
                  "import", "ward", "--rate", 100, "--dir", cluster.processes().directory())
              .redirectErrorStream(true)
              .redirectOutput(progress.toFile())
              .start();
      try {
        awaitMoreRows(progress);
        awaitMoreRows(progress);
        command.destroyForcibly().waitFor();
        server.execute("ALTER TABLE beds ALTER id TYPE int USING id::int");

        assertThat(run("import", "ward").assertSucceeded().err()).contains("has ended");
        assertThat(cluster.connect().get("bed/9").part("ward"))
            .as("A row that now comes earlier")
            .contains("{\"n\":9}");
      } finally {
        command.destroyForcibly().waitFor();
        run("database", "remove", "ward", "--discard-backlog", "--yes").assertSucceeded();
      }
    }
  }

  /** Slowly, so that the import cannot end before its command does. */
  private void importAndKillEverything(DatabaseServer server) throws Exception {
    Path progress = folder.resolve("progress");
    Process command =
        CommandRun.builder(
                "import", "clinic", "--rate", 200, "--dir", cluster.processes().directory())
            .redirectErrorStream(true)
            .redirectOutput(progress.toFile())
            .start();
    try {
      awaitMoreRows(progress);
      String leader = cluster.processes().leaderOf("patient/1");
      cluster.processes().kill(leader);
      awaitMoreRows(progress);
      cluster.processes().start(leader);
      server.kill();
      eventually().until(() -> Files.readString(progress).contains("Waiting"));
      server.restart();
      awaitMoreRows(progress);
    } finally {
      command.destroyForcibly().waitFor();
    }
  }

  /** More than can have been under way. */
  private static void awaitMoreRows(Path progress) throws IOException {
    long before = rowsDone(progress);
    eventually().until(() -> rowsDone(progress) > before + 100);
  }

  private static long rowsDone(Path progress) throws IOException {
    long rows = 0;
    for (Matcher line = ROWS_DONE.matcher(Files.readString(progress)); line.find(); ) {
      rows = Long.parseLong(line.group(1).replace(",", ""));
    }
    return rows;
  }

  /** Counts visits of random patients, by patch and by lock in turn. Every call must succeed. */
  private CompletableFuture<Void> visitor(Fencepost client, int seed) {
    Random random = new Random(seed);
    return CompletableFuture.runAsync(
        () -> {
          while (visiting.get()) {
            int id = 1 + random.nextInt(ROWS / 4) * 4;
            if (random.nextBoolean()) {
              client.patch("patient/" + id, Patch.create().increment("clinic", "/visits", 1));
            } else {
              client.update("patient/" + id, ImportCommandTest::withOneMoreVisit);
            }
            visits.merge(id, 1, Integer::sum);
          }
        },
        task -> new Thread(task).start());
  }

  private static Change withOneMoreVisit(EntityRecord record) {
    Matcher count = VISITS.matcher(record.part("clinic").orElse("{\"visits\":0}"));
    return Change.put(
        "clinic", count.replaceFirst(found -> String.valueOf(Integer.parseInt(found.group()) + 1)));
  }

  private void assertEveryRowIsARecord(Fencepost client) throws IOException {
    for (int first = 1; first <= ROWS; first += 500) {
      List<CompletableFuture<EntityRecord>> reads = new ArrayList<>();
      for (int id = first; id < first + 500; id++) {
        reads.add(client.getAsync("patient/" + id));
      }
      for (int id = first; id < first + 500; id++) {
        String expected =
            "{\"name\":\"name %d\",\"visits\":%d}"
                .formatted(id, FIRST_VISITS + visits.getOrDefault(id, 0));
        ByteString part = reads.get(id - first).join().partBytes("clinic").orElseThrow();
        assertThat(Json.parse(part)).isEqualTo(Json.parse(ByteString.copyFromUtf8(expected)));
      }
    }
  }

  private static Map<Integer, Integer> visitsAddedIn(DatabaseServer server) throws SQLException {
    Map<Integer, Integer> added = new HashMap<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT id, visits FROM patients")) {
      while (rows.next()) {
        added.put(rows.getInt(1), rows.getInt(2) - FIRST_VISITS);
      }
    }
    added.values().removeIf(count -> count == 0);
    return added;
  }

  private static int number(DatabaseServer server, String query) throws SQLException {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getInt(1);
    }
  }

  private static boolean isImporting(String name) {
    return cluster.processes().charter().getDatabasesList().stream()
        .filter(database -> database.getName().equals(name))
        .anyMatch(Database::getImporting);
  }

  private static Write write(String entity, long token, long previous, String value) {
    return Write.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setPrevious(previous)
        .setValue(ByteString.copyFromUtf8(value))
        .build();
  }

  private static CommandRun run(Object... arguments) throws IOException, InterruptedException {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--dir", cluster.processes().directory()));
    return CommandRun.of(all.toArray());
  }
}
