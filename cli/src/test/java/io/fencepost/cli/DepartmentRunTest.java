package io.fencepost.cli;

import static io.fencepost.cli.CommandRun.SMALL_HEAP;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DepartmentRunTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /** A history that is not valid would be parked, and so leave the verdict unclean. */
  @Test
  void benchJudgesADepartmentsSchemasAndTimesPlainJdbc() throws Exception {
    Path file = folder.resolve("report.json");
    String workload =
        """
        {"name": "ward", "seed": 1, "entities": 200, "clients": 3, "duration": 3,
         "databases": [{"name": "a", "kind": "postgres", "write": "ward",
                        "options": {"independent_entities": true}},
                       {"name": "b", "kind": "mariadb", "write": "procedure"}, {"name": "c"}],
         "traffic": [{"name": "updates", "op": "update", "rate": 300, "keys": {"zipf": 0.7},
                      "touches": [2, 3], "bytes": [10, 50]}]}
        """;

    CommandRun.of(
            "bench",
            Files.writeString(folder.resolve("ward.json"), workload),
            SMALL_HEAP,
            "--dir",
            folder,
            "--report",
            file)
        .assertSucceeded();

    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/verdict/checked_updates").asInt()).isPositive();
    assertThat(report.at("/plain_jdbc/a/1").asLong()).isPositive();
    assertThat(report.at("/plain_jdbc/b/16").asLong()).isPositive();
  }
}
