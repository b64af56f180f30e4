package io.fencepost.cli;

import static io.fencepost.cli.CommandRun.SMALL_HEAP;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.harness.cluster.PortBlock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark and torture on PostgreSQL and MariaDB. */
class RealDatabaseRunsTest {
  private static final String WORKLOAD =
      """
      {"name": "real", "seed": 1, "entities": 300, "preload": true, "clients": 3,
       "warmup": 1, "duration": %d,
       "databases": [{"name": "records", "kind": "postgres"},
                     {"name": "lab", "count": 2, "kind": "mariadb"}, {"name": "billing"}],
       "traffic": [{"name": "updates", "op": "update", "rate": 100, "keys": {"zipf": 0.7},
                    "touches": [1, 4], "bytes": [10, 50]}],
       "faults": [%s]}
      """;

  private static final String EVERY_FAULT =
      """
      {"at": 0, "do": "slow", "target": "database:records", "delay_ms": 50, "for": 2},
      {"at": 0, "do": "slow", "target": "database:lab-1", "delay_ms": 50, "for": 2},
      {"at": 1, "do": "pause", "target": "database:lab-2", "for": 2},
      {"at": 2, "do": "pause", "target": "database:records", "for": 1},
      {"at": 3, "do": "power_loss", "target": "database:lab-1", "for": 1},
      {"at": 4, "do": "power_loss", "target": "database:records", "for": 1},
      {"at": 5, "do": "kill", "target": "database:lab-2", "for": 1},
      {"at": 7, "do": "kill", "target": "database:records"}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void benchDoesEveryFaultToRealDatabasesAndReportsTheirLag() throws Exception {
    Path file = folder.resolve("report.json");

    CommandRun.of("bench", workload(8, EVERY_FAULT), SMALL_HEAP, "--dir", folder, "--report", file)
        .assertSucceeded();

    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/verdict/ok").asBoolean()).isTrue();
    assertThat(report.at("/faults")).hasSize(8);
    for (String name : List.of("records", "lab-1")) {
      JsonNode database = report.at("/databases/" + name);
      assertThat(database.at("/windows/0/lag_p99_ms").asDouble()).as("slowed").isGreaterThan(100);
      assertThat(database.path("catch_up_per_second").asLong()).isPositive();
    }
  }

  @Test
  void benchJudgesEveryWayOfWritingAndEventsAtADistance() throws Exception {
    Path file = folder.resolve("report.json");
    String workload =
        """
        {"name": "far", "seed": 1, "entities": 50, "clients": 3, "warmup": 1, "duration": 2,
         "round_trip_ms": {"nodes": 20, "clients": 30.5, "databases": 4},
         "databases": [{"name": "a", "kind": "postgres", "write": "columns"},
                       {"name": "b", "kind": "postgres", "write": "statement"},
                       {"name": "c", "kind": "mariadb", "write": "columns"},
                       {"name": "d", "kind": "mariadb", "write": "statement"}, {"name": "e"}],
         "traffic": [{"name": "updates", "op": "update", "rate": 30, "keys": {"zipf": 0.7},
                      "touches": [3, 5], "bytes": [10, 50], "events": [0, 2]},
                     {"name": "patches", "op": "patch", "rate": 10, "keys": {"zipf": 0.7},
                      "touches": [3, 5], "bytes": [10, 50], "events": [1, 2]}]}
        """;

    CommandRun.of(
            "bench",
            Files.writeString(folder.resolve("far.json"), workload),
            SMALL_HEAP,
            "--dir",
            folder,
            "--report",
            file)
        .assertSucceeded();

    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/verdict/checked_updates").asInt()).isPositive();
    assertThat(report.at("/streams/patches/p50_ms").asDouble()).isGreaterThan(50);
  }

  @Test
  void aLoadMachineHostsThemForGivenNodes() throws Exception {
    Path workload = workload(2, "");
    String withWard =
        "\"databases\": [{\"name\": \"ward\", \"kind\": \"postgres\", \"write\": \"ward\"}, ";
    Files.writeString(workload, Files.readString(workload).replace("\"databases\": [", withWard));
    try (PortBlock ports = PortBlock.claim(0)) {
      String address = "127.0.0.1:" + ports.base();
      Process node =
          CommandRun.builder(
                  "node",
                  "--address",
                  address,
                  "--peers",
                  address,
                  "--data",
                  folder.resolve("node"))
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve("node.log").toFile())
              .start();
      try {
        CommandRun run =
            CommandRun.of(
                "bench",
                workload,
                "--nodes",
                address,
                "--port",
                ports.base() + 20,
                "--dir",
                folder);

        assertThat(run.assertSucceeded().out()).contains("Verdict: clean");
      } finally {
        node.destroyForcibly().onExit().join();
      }
    }
  }

  @Test
  void tortureInMidTransactionBreaksNoPromise() throws Exception {
    tortureBriefly(2);
  }

  /** An odd seed swaps the two kinds of server. This one also wipes a node. */
  @Test
  void norDoesItWithTheServersSwapped() throws Exception {
    tortureBriefly(1);
  }

  private void tortureBriefly(int seed) throws Exception {
    CommandRun run =
        CommandRun.of(
            "torture",
            "--real-databases",
            "--seed=" + seed,
            "--seconds=20",
            "--rate=300",
            "--dir",
            folder);

    assertThat(run.assertSucceeded().out()).contains("is in mid-transaction", "Verdict: clean");
    assertThat(folder).isEmptyDirectory();
  }

  /** Run by {@code ./fencepost test -Dtorture=all}. Rivals meet on existing rows, so it is long. */
  @EnabledIfSystemProperty(named = "torture", matches = "all")
  @Test
  void neitherDoRivalCouriers() throws Exception {
    CommandRun run =
        CommandRun.of("torture", "--real-databases", "--seed=12", "--seconds=120", "--dir", folder);

    assertThat(run.assertSucceeded().out()).contains("Verdict: clean");
  }

  private Path workload(int seconds, String faults) throws Exception {
    return Files.writeString(folder.resolve("workload.json"), WORKLOAD.formatted(seconds, faults));
  }
}
