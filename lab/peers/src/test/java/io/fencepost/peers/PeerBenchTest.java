package io.fencepost.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.cli.Main;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.cluster.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the command on each peer's real servers. */
class PeerBenchTest {
  private static final Duration LIMIT = Duration.ofMinutes(4);

  private static final String CONTENDED =
      """
      {"name": "contended", "seed": 1, "entities": 200, "preload": false, "clients": 4,
       "warmup": 1, "duration": 3, "databases": [{"name": "lab", "count": 8}],
       "traffic": [
         {"name": "first", "op": "update", "burst": 40, "keys": {"hot": 104, "skip": 100},
          "touches": [1, 6], "bytes": [10, 50]},
         {"name": "convoy", "op": "update", "writers": 8, "keys": {"hot": 1},
          "touches": [1, 2], "bytes": [10, 50], "think_ms": [0, 2]},
         {"name": "patches", "op": "patch", "rate": 30, "keys": {"zipf": 0.7},
          "touches": [1, 3], "bytes": [10, 50]},
         {"name": "large", "op": "update", "burst": 2, "keys": {"zipf": 0, "skip": 10},
          "touches": [2, 2], "bytes": [1048576, 1048576], "from": 1},
         {"name": "reads", "op": "read", "rate": 50, "keys": {"zipf": 0.7}}]}
      """;

  private static final String STEADY =
      """
      {"name": "steady", "seed": 1, "entities": 500, "preload": true, "clients": 4,
       "warmup": 1, "duration": 1, "databases": [{"name": "lab", "count": 3}],
       "traffic": [{"name": "updates", "op": "update", "rate": 1500, "keys": {"zipf": 0.7},
                    "touches": [1, 2], "bytes": [10, 50]}]}
      """;

  @TempDir Path folder;
  private final List<Process> started = new ArrayList<>();
  private final Map<String, String> environment = new HashMap<>();

  @BeforeEach
  void letPostgresReachTheFolder() throws IOException {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  @AfterEach
  void stopWhatIsLeft() {
    started.forEach(Process::destroy);
    started.forEach(process -> process.onExit().join());
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "zookeeper", "etcd"})
  void contendedTrafficIsCleanAndLeavesNothingBehind(String peer) throws Exception {
    assertThat(awaitExit(bench(CONTENDED, "--peer", peer))).as(this::output).isZero();

    JsonNode report = report();
    assertThat(report.at("/peer").asText()).containsIgnoringCase(peer);
    assertThat(report.at("/streams/first/completed").asLong()).isEqualTo(40);
    assertThat(report.at("/streams/large/completed").asLong()).isEqualTo(2);
    for (String stream : List.of("convoy", "patches", "reads")) {
      assertThat(report.at("/streams/" + stream + "/completed").asLong()).isPositive();
    }
    assertThat(output()).contains("delivers its outbox to no database");
    assertThat(folder.resolve("data")).isEmptyDirectory();
  }

  @Test
  void aRateIsSearchedForOnServersThatTheOperatorStarted() throws Exception {
    try (PortBlock ports = PortBlock.claim(0)) {
      String nodes =
          String.join(",", ports.storeAddress(0), ports.storeAddress(3), ports.storeAddress(6));
      for (int index = 0; index < 3; index++) {
        start(
            "peer",
            "serve",
            "postgres",
            "--index=" + index,
            "--nodes=" + nodes,
            "--dir=" + folder,
            "--writes=1");
      }

      awaitExit(bench(STEADY, "--peer=postgres", "--nodes=" + nodes, "--find-rate", "--hold=1"));
    }

    // A crowded machine may hold no rate at all, and may refuse operations in trying.
    JsonNode report = report();
    assertThat(report.at("/verdict/violations").findValuesAsText("rule"))
        .isSubsetOf("TOO_MANY_FAILURES");
    assertThat(report.at("/verdict/checked_updates").asLong()).isGreaterThan(500);
    assertThat(report.at("/rate_steps").size()).isGreaterThan(1);
    assertThat(report.at("/highest_rate").isNumber()).isTrue();
  }

  @Test
  void anInterruptedRunLeavesNothingBehind() throws Exception {
    Process bench = bench(STEADY.replace("\"duration\": 1", "\"duration\": 60"), "--peer=postgres");
    assertThat(Polling.until(LIMIT, () -> output().contains("Measuring") || !bench.isAlive()))
        .isTrue();
    List<ProcessHandle> children = bench.descendants().toList();
    bench.destroy();
    awaitExit(bench);

    assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    assertThat(folder.resolve("data")).isEmptyDirectory();
  }

  @Test
  void faultsAreRefusedByName() throws Exception {
    String faults =
        "\"faults\": [{\"at\": 0, \"do\": \"kill\", \"target\": \"leader\"}], \"traffic\"";

    assertThat(awaitExit(bench(STEADY.replace("\"traffic\"", faults), "--peer=etcd"))).isNotZero();
    assertThat(output()).contains("--peer etcd cannot do \"faults\"");
  }

  @Test
  void aMissingServerIsNamedWithItsPackage() throws Exception {
    environment.put("FENCEPOST_PEER_BIN", folder.toString());

    assertThat(awaitExit(bench(STEADY, "--peer=etcd"))).isNotZero();
    assertThat(output()).contains("apt-get install etcd-server");
  }

  private JsonNode report() throws IOException {
    assertThat(folder.resolve("report.json")).as(this::output).exists();
    return new ObjectMapper().readTree(folder.resolve("report.json").toFile());
  }

  private Process bench(String workload, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve("workload.json"), workload);
    Stream<String> usual =
        Stream.of(
            "bench",
            file.toString(),
            "--dir=" + folder.resolve("data"),
            "--report=" + folder.resolve("report.json"));
    return start(Stream.concat(usual, Stream.of(options)).toArray(String[]::new));
  }

  private Process start(String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(Main.class.getName());
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("output").toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(environment);
    Process process = builder.start();
    started.add(process);
    return process;
  }

  private int awaitExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(LIMIT.toSeconds(), TimeUnit.SECONDS)).as(this::output).isTrue();
    return process.exitValue();
  }

  private String output() {
    try {
      return Files.readString(folder.resolve("output"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
