package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Before each message that a command makes the node send to the database, the department writes
 * another entity's row. Every such value must end in the row, the part or the command's output.
 */
class RepairBesideWritersTest {
  private static final List<String> ENTITIES =
      IntStream.range(0, 120).mapToObj(Integer::toString).toList();

  enum Way {
    READY_MADE,
    MAPPED,
    OWN_STATEMENTS
  }

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(spec -> spec.nodes(1).shards(1).databases("records"));

  @TempDir static Path folder;
  private static DatabaseServer postgres;
  private static int databases;

  private final Fencepost client = cluster.connect();
  private MeddlingRelay relay;
  private Connection department;

  /** Of the database, and of the table that has its rows. */
  private final String name = "ward" + ++databases;

  /** The department's latest value for each entity. */
  private final Map<String, String> corrections = new HashMap<>();

  private String fence = name + "_fence";
  private int messages;

  @BeforeAll
  static void startServer() {
    postgres = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder);
  }

  @BeforeEach
  void connect() throws IOException, SQLException {
    relay = new MeddlingRelay(postgres);
    department = postgres.connect();
  }

  @AfterEach
  void disconnect() throws IOException, SQLException {
    department.close();
    relay.close();
  }

  @AfterAll
  static void stopServer() {
    postgres.close();
  }

  @ParameterizedTest
  @EnumSource
  void resyncOfDeletedRows(Way way) throws Exception {
    fill(way);
    postgres.execute("DELETE FROM " + name + " WHERE entity <> '0'");

    assertNothingIsLost(3, "database resync NAME --without-rewind");
  }

  @ParameterizedTest
  @EnumSource(names = {"READY_MADE", "MAPPED"})
  void resyncAfterARestore(Way way) throws Exception {
    fill(way);
    List<String> tables = List.of(name, way == Way.MAPPED ? fence : name + "_applied");
    tables.forEach(it -> postgres.execute("CREATE TABLE %s_copy AS TABLE %<s".formatted(it)));
    putAll("lost");
    awaitRest();
    run("database pause NAME").assertSucceeded();
    tables.forEach(
        it -> postgres.execute("TRUNCATE %s; INSERT INTO %<s TABLE %<s_copy".formatted(it)));

    assertThat(assertNothingIsLost(3, "database resync NAME --without-rewind"))
        .contains("restored", "left");
  }

  @ParameterizedTest
  @CsvSource({
    "READY_MADE, row",
    "READY_MADE, part",
    "MAPPED, row",
    "MAPPED, part",
    "OWN_STATEMENTS, row",
    "OWN_STATEMENTS, part"
  })
  void reconcilingChangedRows(Way way, String side) throws Exception {
    fill(way);
    changeAllRows();
    if (way != Way.OWN_STATEMENTS) {
      putAll("parked");
      awaitRest();
    }

    assertNothingIsLost(0, "database reconcile NAME --all --yes --keep " + side);

    for (String entity : side.equals("row") ? corrections.keySet() : List.<String>of()) {
      assertThat(rowOf(entity)).as("A row that was kept").contains(corrections.get(entity));
    }
  }

  @Test
  void bridging() throws Exception {
    fill(Way.MAPPED);
    long foreign = client.update("other", record -> Change.put("records", "1")).version();
    postgres.execute("UPDATE %s SET token = %d".formatted(fence, foreign));
    putAll("parked");
    awaitRest();

    assertNothingIsLost(0, "database reconcile NAME --all --yes --bridge");
  }

  @Test
  void importing() throws Exception {
    add(Way.MAPPED);
    postgres.execute(
        "INSERT INTO %s SELECT n, 0, '{}' FROM generate_series(0, 119) n".formatted(name));

    assertNothingIsLost(0, "import NAME");
  }

  @Test
  void adoptingAColumn() throws Exception {
    fill(Way.MAPPED);
    changeAllRows();

    assertNothingIsLost(0, "database set NAME --adopt-columns value");
  }

  @Test
  void anUpdateThatIsSavedAfterItsEntityWasPrintedIsPrintedToo() throws Exception {
    fill(Way.MAPPED);
    changeAllRows();
    CompletableFuture<CommandRun> command;
    try (Grant held = client.lock("0", client.options().withLease(Duration.ofMinutes(1)))) {
      command =
          CompletableFuture.supplyAsync(
              () -> run("database reconcile NAME --all --yes --keep row"));
      eventually().until(() -> partOf("1").contains("changed"));
      held.commit(Change.put(name, "{\"note\":\"penicillin\"}"));
    }

    assertThat(command.join().assertSucceeded().out()).contains("penicillin");
  }

  @Test
  void aDecisionForOneEntityEndsAtARowThatItWasNotMadeFor() throws Exception {
    fill(Way.MAPPED);
    changeAllRows();
    department.setAutoCommit(false);
    correctNextRow();
    String line = "database reconcile NAME 0 --value {} --if-version " + client.get("0").version();

    CompletableFuture<CommandRun> command = CompletableFuture.supplyAsync(() -> run(line));
    eventually().until(() -> partOf("0").equals("{}"));
    department.commit();

    assertThat(command.join().exitCode()).isOne();
    assertThat(command.join().err()).contains("changed the row meanwhile");
    assertThat(rowOf("0")).contains(corrections.get("0"));
  }

  /** Returns the command's output. */
  private String assertNothingIsLost(int exitCode, String line) throws SQLException {
    execute("SET lock_timeout = '5ms'; SET synchronous_commit = off");
    relay.beforeEachMessage(this::correctNextRow);
    CommandRun command = run(line);
    relay.beforeEachMessage(() -> {});
    awaitRest();

    assertThat(corrections).isNotEmpty();
    List<String> lost = new ArrayList<>();
    for (String entity : corrections.keySet()) {
      if (!(rowOf(entity) + partOf(entity) + command.out()).contains(corrections.get(entity))) {
        lost.add(corrections.get(entity));
      }
    }
    assertThat(lost).as("Values that are nowhere").isEmpty();
    assertThat(command.exitCode()).as(command.err()).isEqualTo(exitCode);
    return command.out();
  }

  private void correctNextRow() {
    if (messages == ENTITIES.size()) {
      return;
    }
    String entity = ENTITIES.get(messages++);
    String value = "\"correction " + entity + "\"";
    try {
      execute(
          "INSERT INTO %s (entity, token, value) VALUES ('%s', 0, '{\"note\":%s}') ON CONFLICT (entity) DO UPDATE SET value = excluded.value"
              .formatted(name, entity, value));
      corrections.put(entity, value);
    } catch (SQLException locked) {
      assertThat(locked.getSQLState()).as("The node holds the row").isEqualTo("55P03");
    }
  }

  private void add(Way way) throws IOException {
    if (way == Way.READY_MADE) {
      fence = name;
    } else {
      postgres.execute(
          "CREATE TABLE " + name + " (entity text PRIMARY KEY, token int, value json)");
    }
    String upsert =
        "INSERT INTO NAME VALUES (:entity, 0, :value) ON CONFLICT (entity) DO UPDATE SET value = excluded.value";
    String writing =
        switch (way) {
          case READY_MADE -> "";
          case MAPPED ->
              ", 'columns': {'table': 'NAME', 'key_column': 'entity', 'fields': {'value': ''}}";
          case OWN_STATEMENTS ->
              """
              , 'statements': {'write': '%s', 'restore': '%<s',
                'read': 'SELECT value FROM NAME WHERE entity = :entity',
                'keys': 'SELECT entity FROM NAME WHERE entity > :after ORDER BY entity LIMIT :limit'}
              """
                  .formatted(upsert);
        };
    String options = "{'fence_table': '%s'%s}".formatted(fence, writing.replace("NAME", name));
    Path file = Files.writeString(folder.resolve(name + ".json"), options.replace('\'', '"'));
    run("database add NAME " + relay.url() + " --options " + file).assertSucceeded();
  }

  private void fill(Way way) throws IOException {
    add(way);
    putAll("first");
    awaitRest();
  }

  private void changeAllRows() {
    postgres.execute("UPDATE " + name + " SET value = '{\"note\":\"changed\"}'");
  }

  private void putAll(String note) {
    Change change = Change.put(name, "{\"note\":\"" + note + "\"}");
    ENTITIES.stream()
        .map(it -> client.updateAsync(it, record -> change))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** No entity has more than one update queued by then. */
  private void awaitRest() {
    eventually()
        .until(() -> cluster.completeStatusOf(name), queue -> queue.pending() == queue.parked());
  }

  private String partOf(String entity) {
    return client.get(entity).part(name).orElse("");
  }

  private String rowOf(String entity) throws SQLException {
    try (Statement query = department.createStatement();
        ResultSet row =
            query.executeQuery(
                "SELECT value FROM %s WHERE entity = '%s'".formatted(name, entity))) {
      return row.next() ? row.getString(1) : "";
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = department.createStatement()) {
      statement.execute(sql);
    }
  }

  private CommandRun run(String line) {
    String whole = line.replace("NAME", name) + " --dir " + cluster.processes().directory();
    return CommandRun.here((Object[]) whole.split(" "));
  }
}
