package io.fencepost.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private static final String VALID =
      """
      {"name": "w", "seed": 1, "entities": 1000, "clients": 10, "warmup": 5, "duration": 20,
       "databases": [{"name": "records", "count": 1, "weight": 3},
                     {"name": "lab", "count": 2, "weight": 1}],
       "traffic": [{"name": "s", "op": "update", "rate": 100, "keys": {"hot": 200},
                    "touches": [1, 2], "bytes": [10, 20]}],
       "faults": [{"at": 1, "do": "kill", "target": "database:lab-2"}]}
      """;

  @Test
  void readsEveryWorkloadOfTheProject() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../workloads"))) {
      List<Path> workloads = files.filter(file -> file.toString().endsWith(".json")).toList();
      assertThat(workloads).isNotEmpty();
      for (Path file : workloads) {
        assertThat(Workload.read(file).traffic()).isNotEmpty();
      }
    }
  }

  @Test
  void numbersDatabasesAndRunsAStreamWithoutFromInTheWarmUpToo() {
    Workload workload = Workload.parse(VALID);

    assertThat(workload.databaseNames()).containsExactly("records", "lab-1", "lab-2");
    assertThat(workload.traffic().get(0).fromSeconds()).isEqualTo(-5);
    assertThat(workload.traffic().get(0).untilSeconds()).isEqualTo(20);
  }

  @Test
  void scalingKeepsTheRanksThatStreamsName() {
    Workload scaled = Workload.parse(VALID).scaled(0.01);

    assertThat(scaled.traffic().get(0).rate()).isEqualTo(1);
    assertThat(scaled.clients()).isEqualTo(1);
    assertThat(scaled.entities()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "warmup"       | "warm_up"                       | warm_up is not a known key
          "hot"          | "hots"                          | traffic[0].keys.hots is not a known key
          "seed": 1      | "seed": 1, "seed": 2            | 'seed'
          "clients": 10  | "clients": "10"                 | clients must be a whole number
          "update"       | "upsert"                        | traffic[0].op must be update, patch or read
          "update"       | "read"                          | traffic[0].touches is not for a read
          "update"       | "patch", "abandon": 0.1         | traffic[0].abandon is only for an update
          "update"       | "patch", "unchanged": 0.1       | traffic[0].unchanged is only for an update
          "rate": 100    | "rate": 1, "unchanged": 0.6, "throws": 0.6 | traffic[0].throws must be
          "rate": 100    | "rate": 100, "burst": 5         | only one of them
          "rate": 100    | "rate": 100, "lease_ms": 1      | traffic[0].lease_ms must be
          "hot": 200     | "hot": 200, "skip": 200         | traffic[0].keys.skip must be
          [10, 20]       | [10, 1048577]                   | traffic[0].bytes[1] must be
          [1, 2]         | [4, 5]                          | traffic[0].touches asks for more
          "weight": 3    | "weight": 3, "kind": "oracle"   | "oracle" is not postgres or mariadb
          "weight": 3    | "weight": 3, "options": {}      | databases[0].options needs a department's schema
          "weight": 1    | "weight": 1, "kind": "mariadb", "write": "ward" | for only one database
          "seed": 1      | "seed": 1, "limits": [{"until": 21}] | limits[0].until must be
          "kill"         | "add_node"                      | "add_node" takes no "target"
          "kill"         | "explode"                       | explode
          database:lab-2 | database:lab                    | faults[0] names lab,
          """)
  void refusesByName(String valid, String wrong, String complaint) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.parse(VALID.replace(valid, wrong)))
        .withMessageContaining(complaint);
  }
}
