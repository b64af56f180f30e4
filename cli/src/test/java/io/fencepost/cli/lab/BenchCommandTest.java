package io.fencepost.cli.lab;

import static io.fencepost.cli.CommandRun.SMALL_HEAP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.cli.CommandRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandTest {
  private static final String SMOKE = "../workloads/smoke.json";
  private static final String TROUBLED =
      """
      {"name": "troubled", "seed": 1, "entities": 200, "preload": true, "clients": 4,
       "warmup": 2, "duration": 8,
       "databases": [{"name": "records"}, {"name": "lab"}],
       "traffic": [
         {"name": "frozen", "op": "update", "rate": 20, "keys": {"hot": 4, "skip": 1},
          "touches": [1, 2], "bytes": [10, 50], "lease_ms": 300,
          "stall": {"share": 0.05, "seconds": 1}, "abandon": 0.05},
         {"name": "convoy", "op": "update", "writers": 12, "keys": {"hot": 1},
          "touches": [1, 2], "bytes": [10, 50], "think_ms": [0, 2], "from": 0},
         {"name": "large", "op": "patch", "burst": 2, "keys": {"zipf": 0, "skip": 10},
          "touches": [2, 2], "bytes": [1048576, 1048576], "from": 1}],
       "faults": [{"at": 1, "do": "kill", "target": "database:records", "for": 3},
                  {"at": 4, "do": "kill", "target": "leader", "for": 2}]}
      """;

  /** Its callers think while they hold the only lock, so no machine gets far above its rate. */
  private static final String ONE_LOCK =
      """
      {"name": "one-lock", "seed": 1, "entities": 10, "clients": 4, "warmup": 3, "duration": 5,
       "databases": [{"name": "records"}],
       "traffic": [{"name": "updates", "op": "update", "rate": 60, "keys": {"hot": 1},
                    "touches": [1, 1], "bytes": [10, 50], "think_ms": [2, 2]}]}
      """;

  @TempDir Path folder;
  private Path data;

  @BeforeEach
  void nameTheDataFolder() {
    data = folder.resolve("data");
  }

  @Test
  void theSmokeWorkloadIsCleanAndLeavesNothingBehind() throws Exception {
    JsonNode report = cleanReport(SMOKE, 0.1);

    assertThat(report.at("/verdict/checked_updates").asLong()).isGreaterThan(1_000);
    for (String stream : List.of("updates", "patches", "reads")) {
      assertThat(report.at("/streams/" + stream + "/completed").asLong()).isPositive();
      assertThat(report.at("/streams/" + stream + "/p999_ms").asDouble()).isPositive();
    }
    assertThat(report.at("/streams/updates/windows")).hasSize(100);
    assertThat(report.at("/databases/records/lag_p99_ms").isNumber()).isTrue();
    assertThat(report.at("/machine/stolen_cores").isNumber()).isTrue();
    assertThat(report.at("/machine/comparable").isBoolean()).isTrue();
    assertThat(report.at("/nodes/peak_heap_mb").asLong()).isPositive();
    assertThat(data).isEmptyDirectory();
  }

  @Test
  void frozenWritersConvoysAndFaultsAreCheckedAndReported() throws Exception {
    JsonNode report = cleanReport(Files.writeString(folder.resolve("w.json"), TROUBLED), 1);

    assertThat(report.at("/streams/frozen/stalled").asLong()).isPositive();
    assertThat(report.at("/streams/frozen/abandoned").asLong()).isPositive();
    assertThat(report.at("/streams/convoy/handoff_p99_ms").isNumber()).isTrue();
    assertThat(report.at("/streams/large/completed").asLong()).isEqualTo(2);
    assertThat(report.at("/databases/records/catch_up_s").isNumber()).isTrue();
    assertThat(report.at("/faults/1/do").asText()).isEqualTo("kill");
    assertThat(report.at("/faults/1/unavailable_ms").asLong()).isPositive();
  }

  @Test
  void aRateSearchEndsWithAHoldAndEveryStepIsChecked() throws Exception {
    Path workload = Files.writeString(folder.resolve("w.json"), ONE_LOCK);
    Path file = folder.resolve("report.json");

    CommandRun.of(
            "bench",
            workload,
            SMALL_HEAP,
            "--find-rate",
            "--hold",
            3,
            "--dir",
            data,
            "--report",
            file)
        .assertSucceeded();

    JsonNode report = new ObjectMapper().readTree(file.toFile());
    JsonNode steps = report.path("rate_steps");
    JsonNode last = steps.get(steps.size() - 1);
    assertThat(last.path("seconds").asDouble()).isEqualTo(3);
    assertThat(report.path("highest_rate").asLong())
        .isEqualTo(last.path("held").asBoolean() ? last.path("rate").asLong() : 0);
    assertThat(report.at("/streams/updates/completed")).isEqualTo(last.at("/outcome/completed"));
    assertThat(report.at("/databases/records/lag_p99_ms").asDouble())
        .isEqualTo(last.at("/outcome/lag_p99_ms").asDouble());
    assertThat(report.at("/verdict/checked_updates").asLong())
        .isGreaterThan(
            steps.valueStream().mapToLong(it -> it.at("/outcome/completed").asLong()).sum());
  }

  @Test
  void anInterruptedRunLeavesNothingBehind() throws Exception {
    Path log = folder.resolve("log");
    Process bench =
        CommandRun.builder("bench", SMOKE, SMALL_HEAP, "--scale", 0.1, "--dir", data)
            .redirectError(log.toFile())
            .start();
    try {
      await().atMost(Duration.ofMinutes(3)).until(() -> Files.readString(log).contains("Warming"));
      List<ProcessHandle> children = bench.descendants().toList();
      bench.destroy();

      assertThat(bench.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);
      assertThat(data).isEmptyDirectory();
    } finally {
      bench.destroyForcibly();
    }
  }

  @Test
  void aNodeThatDiesByItselfSpoilsTheVerdict() throws Exception {
    Path workload = Files.writeString(folder.resolve("w.json"), ONE_LOCK);
    Path log = folder.resolve("log");
    Process bench =
        CommandRun.builder("bench", workload, "--heap", "512m", "--dir", data)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      await().atMost(Duration.ofMinutes(3)).until(() -> Files.readString(log).contains("Warming"));
      bench
          .children()
          .filter(child -> child.info().commandLine().orElse("").contains("node-3.args"))
          .findAny()
          .orElseThrow()
          .destroyForcibly();

      assertThat(bench.waitFor()).isNotZero();
      assertThat(log).content().contains("stopped_by_itself: node-3 ended with exit code 137");
    } finally {
      bench.destroyForcibly();
    }
  }

  @Test
  void aPeerNeedsItsModuleOnTheClassPath() throws Exception {
    CommandRun run = CommandRun.of("bench", SMOKE, "--peer", "etcd");

    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains("run this through ./fencepost");
  }

  private JsonNode cleanReport(Object workload, double scale) throws Exception {
    Path file = folder.resolve("report.json");
    CommandRun run =
        CommandRun.of(
            "bench", workload, SMALL_HEAP, "--scale", scale, "--dir", data, "--report", file);
    assertThat(run.assertSucceeded().out()).contains("Verdict: clean");
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/verdict/ok").asBoolean()).isTrue();
    return report;
  }
}
