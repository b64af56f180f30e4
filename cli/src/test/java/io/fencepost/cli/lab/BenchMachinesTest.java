package io.fencepost.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.cli.CommandRun;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each process here stands for a machine. They share nothing but addresses. */
class BenchMachinesTest {
  private static final String WORKLOAD =
      """
      {"name": "spread", "seed": 1, "entities": 300, "preload": true, "clients": 4,
       "warmup": 2, "duration": 4,
       "databases": [{"name": "records"}, {"name": "lab"}],
       "traffic": [{"name": "updates", "op": "update", "rate": 100, "keys": {"zipf": 0.7},
                    "touches": [1, 2], "bytes": [10, 50]}],
       "faults": [%s]}
      """;

  @TempDir Path folder;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopThem() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void twoMachinesShareTheLoadTheStoresAndTheirFaultsAndReachOneVerdict() throws Exception {
    Path workload =
        workload(
            """
            {"at": 1, "do": "kill", "target": "database:lab", "for": 1},
            {"at": 2, "do": "pause", "target": "database:records", "for": 1}
            """);
    // Each machine claims its own ports, inside a block that stays claimed against other tests.
    try (PortBlock ports = PortBlock.claim(0)) {
      int port = ports.base();
      String nodes = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 2, port + 4);
      for (String node : nodes.split(",", -1)) {
        start("node", "--address", node, "--peers", nodes, "--data", folder.resolve(node));
      }
      int leaderPort = port + 20;
      Process joiner =
          start("bench", "--join", "127.0.0.1:" + leaderPort, "--port", port + 40, "--dir", folder);

      JsonNode report =
          cleanReport(workload, "--nodes", nodes, "--load-machines", 2, "--port", leaderPort);

      assertThat(joiner.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(joiner.exitValue()).isZero();
      JsonNode updates = report.at("/streams/updates");
      assertThat(updates.path("completed").asLong() + updates.path("failed").asLong())
          .isBetween(340L, 460L);
      assertThat(report.at("/faults")).hasSize(2);
      assertThat(report.at("/databases/lab/catch_up_s").isNumber()).isTrue();
      assertThat(report.at("/network/clock_skew_ms").asDouble()).isPositive();
      assertThat(report.at("/nodes/cpu_us_per_op").asDouble()).isPositive();
      assertThat(report.at("/nodes/peak_rss_mb").asLong()).isPositive();
      assertThat(folder.resolve("report.html"))
          .content()
          .contains("<svg", "kill database:lab")
          .doesNotContain("http", "NaN");
      assertThat(bench(workload, "--nodes", nodes, "--port", leaderPort).err())
          .contains("empty data folders");
    }
  }

  @Test
  void threeMachinesCheckADatabaseInSeveralStores() throws Exception {
    Path workload = workload("");
    try (PortBlock ports = PortBlock.claim(0)) {
      int port = ports.base();
      String node = "127.0.0.1:" + port;
      String leader = "127.0.0.1:" + (port + 20);
      start("node", "--address", node, "--peers", node, "--data", folder.resolve("node"));
      start("bench", "--join", leader, "--port", port + 40, "--dir", folder);
      start("bench", "--join", leader, "--port", port + 60, "--dir", folder, "--no-load");

      JsonNode report =
          cleanReport(
              workload,
              "--nodes",
              node,
              "--load-machines",
              3,
              "--port",
              port + 20,
              "--stores",
              "records=3");
      long timed = report.at("/streams/updates/completed").asLong();
      assertThat(timed).isBetween(340L, 460L);
      assertThat(report.at("/verdict/checked_updates").asLong()).isGreaterThan(300 + timed);
      assertThat(report.at("/databases/records/lag_p99_ms").asDouble()).isPositive();
    }
  }

  @Test
  void aFoundedClusterIsMeasuredOnceAndItsFaultsAreLeftToTheOperator() throws Exception {
    Path workload = workload("{\"at\": 1, \"do\": \"kill\", \"target\": \"leader\", \"for\": 1}");
    ClusterSpec spec = ClusterSpec.builder().nodes(1).databases("lab", "records").build();
    try (LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), spec)) {
      String nodes = cluster.endpoints();
      assertThat(bench(workload, "--endpoints", nodes).err())
          .contains("cannot do \"kill\" to leader");

      JsonNode report = cleanReport(workload, "--endpoints", nodes, "--faults-by-hand");

      assertThat(report.at("/faults/0/victims/0").asText()).isEqualTo("by hand");
      assertThat(bench(workload, "--endpoints", nodes, "--faults-by-hand").err())
          .contains("has been written to");
    }
  }

  private Path workload(String faults) throws IOException {
    return Files.writeString(folder.resolve("workload.json"), WORKLOAD.formatted(faults));
  }

  private Process start(Object... arguments) throws IOException {
    Process process =
        CommandRun.builder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(arguments[0] + "-" + processes.size() + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }

  private CommandRun bench(Path workload, Object... options) throws Exception {
    List<Object> arguments =
        new ArrayList<>(
            List.of("bench", workload, "--dir", folder, "--report", folder.resolve("report.json")));
    arguments.addAll(List.of(options));
    return CommandRun.of(arguments.toArray());
  }

  private JsonNode cleanReport(Path workload, Object... options) throws Exception {
    assertThat(bench(workload, options).assertSucceeded().out()).contains("Verdict: clean");
    return new ObjectMapper().readTree(folder.resolve("report.json").toFile());
  }
}
