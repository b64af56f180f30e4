package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.testbed.DatabaseServer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class HistoryRewindTest {
  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(2)));

  @Test
  void aHistoryThatHasGoneBackGetsEachLostRowAgainJustAsItWas(@TempDir Path folder)
      throws Exception {
    try (DatabaseServer audit = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder)) {
      Path options = Files.writeString(folder.resolve("audit.json"), "{\"receives\": \"all\"}");
      cluster.command("database", "add", "audit", audit.url(), "--options=" + options);
      Fencepost client = cluster.connect();
      client.update("ada", record -> Change.put("records", "0"));
      assertThat(cluster.command("history", "ada").lines()).hasSize(1);
      audit.copyTo(folder.resolve("earlier"));
      for (int i = 1; i <= 5; i++) {
        Change change = Change.put("records", "" + i).event("pharmacy", "order", "[" + i + "]");
        client.update("ada", client.options().withActor("nurse-" + i), record -> change);
      }
      client.update("ada", record -> Change.delete("records"));
      eventually().until(() -> cluster.completeStatusOf("audit").pending() == 0);
      String whole = cluster.command("history", "ada");
      assertThat(whole).hasLineCount(7).contains("nurse-5", "[5]");

      audit.restoreFrom(folder.resolve("earlier"));
      eventually().until(() -> cluster.statusOf("audit").wentBack());
      client.update("ada", record -> Change.put("records", "\"meanwhile\""));
      assertThat(cluster.command("database", "rewind", "audit", "--data-went-back"))
          .contains("queued again for audit: 6.");

      eventually().until(() -> cluster.completeStatusOf("audit").pending() == 0);
      assertThat(cluster.command("history", "ada"))
          .startsWith(whole)
          .hasLineCount(8)
          .contains("meanwhile");
    }
  }
}
