package io.fencepost.cli.calls;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.cli.CommandRun;
import io.fencepost.cli.HttpNode;
import io.fencepost.cli.TestCluster;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.audit.Audit;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.targets.store.HistoryMode;
import io.fencepost.targets.store.StoreClient;
import io.fencepost.targets.store.StoreServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DatabaseListTest {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(TestCluster::outlastingStalls);

  @TempDir Path folder;

  private final LocalCluster nodes = CLUSTER.processes();
  private final HttpNode http = new HttpNode(nodes.nodes().get(0));

  @Test
  void theListChangesUnderTrafficWhileANodeIsDownAndOutlivesARestartOfAll() throws Exception {
    Fencepost client = CLUSTER.connect();
    Audit labAudit = new Audit();
    List<String> samples = patients(60).stream().map(key -> "sample/" + key).toList();
    String down = nodes.nodes().get(2).name();
    StoreServer lab = store("lab");
    try (Writers others = CLUSTER.writers(patients(100)).add(8, client)) {
      others.awaitMore(200);
      nodes.kill(down);
      assertRefused(database("add", "lab", lab.address()), down + " .*It made no check");
      database("add", "lab", lab.address(), "--skip-silent-nodes").assertSucceeded();

      try (Writers writers = new Writers(labAudit, samples, List.of("lab")).add(4, client)) {
        writers.awaitMore(200);
        lab.close();
        writers.awaitMore(200);
        lab = store("lab");
        database("set", "lab", lab.address(), "--skip-silent-nodes").assertSucceeded();
        command("shards", "split", "0", "--yes").assertSucceeded();

        nodes.start(down);
        eventually()
            .until(
                () -> CLUSTER.status().shards().stream().anyMatch(it -> down.equals(it.leader())));
        writers.awaitMore(200);
        nodes.kill(nodes.nodes());
        nodes.nodes().forEach(node -> nodes.launch(node.name()));
        nodes.awaitReady();
        writers.awaitMore(200);
      }
      assertThat(database("describe", "lab").assertSucceeded().out()).contains(lab.address());
      eventually().until(() -> CLUSTER.completeStatusOf("lab").pending() == 0);
      assertThat(labAudit.checkNoUpdateWasLost()).isEmpty();
      assertThat(labAudit.checkHistory(processOf(lab))).isEmpty();

      database("remove", "lab", "--yes").assertSucceeded();
      others.awaitMore(200);
    } finally {
      lab.close();
    }
    assertThat(names()).doesNotContain("lab");
    assertThat(labAudit.checkReads(client)).isEmpty();
    assertThat(CLUSTER.audit().checkNoUpdateWasLost()).isEmpty();
    for (ClusterProcess database : nodes.databases()) {
      assertThat(CLUSTER.audit().checkHistory(database)).isEmpty();
    }
  }

  @Test
  void aBacklogIsLostOnlyWithConsentAndALaterDatabaseOfThatNameStartsEmpty() throws Exception {
    try (StoreServer first = store("first");
        StoreServer second = store("second")) {
      database("add", "wards", first.address()).assertSucceeded();
      increment("wards", "bed").ok();
      eventually().until(() -> CLUSTER.completeStatusOf("wards").pending() == 0);
      database("pause", "wards").assertSucceeded();
      increment("wards", "bed").ok();

      assertRefused(database("remove", "wards", "--yes"), "backlog of 1.*--discard-backlog");
      increment("wards", "bed").ok();
      database("remove", "wards", "--yes", "--discard-backlog").assertSucceeded();

      increment("wards", "bed").assertRefused(400, "UNKNOWN_DATABASE");
      assertThat(http.get("bed").ok().path("parts")).isEmpty();
      assertRefused(database("add", "wards", first.address()), "already holds rows or tokens");
      database("add", "wards", second.address()).assertSucceeded();
      assertThat(increment("wards", "bed").ok().at("/parts/wards/n").asInt()).isOne();
      assertThat(CLUSTER.statusOf("wards").state()).isNotEqualTo("paused");
      database("remove", "wards", "--yes").assertSucceeded();
    }
  }

  @Test
  void aBacklogThatArrivesWhileTheOperatorIsAskedIsNotLost() throws Exception {
    try (StoreServer store = store("late")) {
      database("add", "late", store.address()).assertSucceeded();
      database("pause", "late").assertSucceeded();
      Process remove =
          CommandRun.builder("database", "remove", "late", "--wait-seconds=1", directory())
              .redirectInput(ProcessBuilder.Redirect.PIPE)
              .start();
      try {
        // A library may warn of something first.
        Scanner said = new Scanner(remove.errorReader());
        assertThat(said.findWithinHorizon("The parts of late", 0)).as("the question").isNotNull();
        increment("late", "chart").ok();
        remove.outputWriter().append("y\n").close();
        assertThat(said.nextLine()).contains("backlog of 1", "was not removed");
        assertThat(remove.waitFor()).isOne();
      } finally {
        remove.destroyForcibly();
      }

      eventually().until(() -> increment("late", "chart").status() == 200);
      database("resume", "late").assertSucceeded();
      // A queue that is catching up is not waited for.
      eventually().until(() -> CLUSTER.statusOf("late").state().equals("up"));
      database("remove", "late", "--yes", "--wait-seconds=120").assertSucceeded();
      try (StoreClient rows = new StoreClient(store.address())) {
        assertThat(rows.get("chart").getValue().toStringUtf8()).isEqualTo("{\"n\":2}");
      }
    }
  }

  @Test
  void aDatabaseThatIsRemovedUnderTrafficGetsEveryUpdateThatWasSaved() throws Exception {
    try (StoreServer store = store("busy");
        StoreClient rows = new StoreClient(store.address())) {
      database("add", "busy", store.address()).assertSucceeded();
      List<String> keys = IntStream.range(0, 8).mapToObj(number -> "busy" + number).toList();
      keys.forEach(key -> increment("busy", key).ok());
      ExecutorService threads = Executors.newFixedThreadPool(keys.size());
      List<Future<Long>> versions =
          keys.stream().map(key -> threads.submit(() -> writeUntilRefused(key))).toList();
      threads.shutdown();

      database("remove", "busy", "--yes", "--wait-seconds=120").assertSucceeded();

      for (int i = 0; i < keys.size(); i++) {
        assertThat(versions.get(i).get()).isEqualTo(rows.get(keys.get(i)).getToken());
      }
    }
  }

  /** Returns the entity's last version, which counts also an update whose answer was lost. */
  private long writeUntilRefused(String key) {
    eventually()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> increment("busy", key).status() == 400);
    return eventually()
        .until(() -> http.get(key), read -> read.status() == 200)
        .json()
        .path("version")
        .asLong();
  }

  @Test
  void whatCouldNotWorkIsRefusedWithTheReason() {
    String records = nodes.process("records").address();

    assertRefused(database("add", "records", "127.0.0.1:1"), "already called records");
    assertRefused(database("add", "twin", records, "--force"), "each other's tokens");
    assertRefused(database("add", "nowhere", "127.0.0.1:1"), "PROBLEM +connection");
    assertRefused(database("add", "nowhere", "127.0.0.1:1", "--force"), "may hold rows");
    assertRefused(database("check", "records", "127.0.0.1:1"), "PROBLEM +connection");
    assertRefused(database("set", "records", "--user", "me"), "takes no options");
    assertThat(database("check", "records").assertSucceeded().out())
        .containsPattern("GOOD .* all ");
    assertThat(database("list").assertSucceeded().out())
        .contains(records)
        .doesNotContain("twin", "nowhere");
  }

  private HttpNode.Answer increment(String database, String key) {
    return http.send(
        "PATCH",
        "/v1/entities/" + key,
        "{\"parts\": {\"%s\": [{\"op\": \"increment\", \"path\": \"/n\", \"value\": 1}]}}"
            .formatted(database));
  }

  private List<String> names() {
    return CLUSTER.status().databases().stream().map(ClusterStatus.Database::name).toList();
  }

  private StoreServer store(String name) throws IOException {
    return StoreServer.start(folder.resolve(name), "127.0.0.1:0", HistoryMode.FULL);
  }

  private ClusterProcess processOf(StoreServer lab) {
    return new ClusterProcess("lab", 0, 0, lab.address(), null, folder, folder);
  }

  private static void assertRefused(CommandRun run, String reason) {
    assertThat(run.out() + run.err()).containsPattern(reason);
    assertThat(run.exitCode()).isOne();
  }

  private CommandRun database(String... arguments) {
    return command(
        Stream.concat(Stream.of("database"), Stream.of(arguments)).toArray(String[]::new));
  }

  private CommandRun command(String... arguments) {
    return CommandRun.here(Stream.concat(Stream.of(arguments), Stream.of(directory())).toArray());
  }

  private String directory() {
    return "--dir=" + nodes.directory();
  }
}
