package io.fencepost.cli.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.cli.CommandRun;
import io.fencepost.cli.repair.Sides;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class DatabaseChecksTest {
  @Test
  void aChangeOfMappingAtWhichNoNodeHasLookedDoesNotPass() throws InterruptedException {
    DatabaseChecks checks =
        CommandLine.populateCommand(new DatabaseChecks(), "--skip-silent-nodes");
    Member.Builder silent = Member.newBuilder().setName("a").setAddress("127.0.0.1:1");
    Charter charter = Charter.newBuilder().addMembers(silent).build();
    DatabaseCheckRequest.Builder request = DatabaseCheckRequest.newBuilder();

    assertThat(checks.pass(charter, request.build())).isTrue();
    assertThat(checks.pass(charter, request.addNewlyMapped("allergy").build())).isFalse();
  }

  @Test
  void initFoundsNothingOnTwoTablesThatMayBeOne(@TempDir Path folder) throws IOException {
    Path options =
        Files.writeString(
            folder.resolve("options.json"),
            """
            {"columns": {"table": "patients", "key_column": "id", "fields": {"v": "v"}}}
            """);

    CommandRun init =
        CommandRun.here(
            "init",
            "--nodes=127.0.0.1:1",
            "--wait-seconds=0",
            "--databases=beds=jdbc:postgresql://db/ward,allergies=jdbc:postgresql://alias/ward",
            "--options=beds=" + options,
            "--options=allergies=" + options);

    assertThat(init.err()).contains("may be one table");
  }

  @Test
  void reconcileSaysWhatToDoWithASideThatRepeatsAName() {
    assertThatThrownBy(() -> Sides.keepable("{\"dose\":5,\"dose\":50}"))
        .hasMessageContaining("--value");
    assertThat(Sides.keepable("null")).isEqualTo("null");
  }
}
