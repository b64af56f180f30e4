package io.fencepost.cli;

import static io.fencepost.cli.Erasing.nodeFilesWith;
import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.cluster.LocalCluster;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The kept updates of a paused database do not expire, so an erasure lasts until it is resumed. */
class EraseBesideAPauseTest {
  private static final String SECRET = "\"a-rare-diagnosis\"";

  @RegisterExtension final TestCluster cluster = new TestCluster(Erasing::withShortTimes);

  private LocalCluster processes;
  private Fencepost client;

  @BeforeEach
  void connect() {
    processes = cluster.processes();
    client = cluster.connect();
  }

  @Test
  void aDatabaseThatHasGoneBackCanStillBeRewoundHoweverLongTheErasureHasWaited() throws Exception {
    client.update("first", record -> Change.put("pharmacy", "1"));
    eventually().until(() -> cluster.completeStatusOf("pharmacy").pending() == 0);
    processes.stop("pharmacy");
    cluster.backUp("pharmacy");
    processes.start("pharmacy");
    client.update("ada", record -> Change.put("pharmacy", SECRET));
    patients(10).forEach(it -> client.update(it, record -> Change.put("pharmacy", "2")));
    long deletion = client.update("ada", record -> Change.delete("pharmacy")).version();
    assertThat(client.awaitDelivery("ada", deletion, "pharmacy").delivered()).isTrue();
    eventually().until(() -> cluster.completeStatusOf("pharmacy").pending() == 0);
    cluster.command("database", "pause", "pharmacy");

    try (Erasing erasing = new Erasing(processes, "ada")) {
      erasing.awaitWaitingFor("kept updates have yet to expire");
      Thread.sleep(10_000); // Longer than updates are kept.
      erasing.awaitWaitingFor("Those of a database that is paused");
      processes.stop("pharmacy");
      cluster.restore("pharmacy");
      processes.start("pharmacy");
      cluster.command("database", "resume", "pharmacy");
      eventually().until(() -> cluster.statusOf("pharmacy").wentBack());
      assertThat(cluster.command("database", "rewind", "pharmacy", "--data-went-back"))
          .contains("queued again for pharmacy: 12.");
      erasing.awaitSuccess();
    }

    assertThat(nodeFilesWith(processes, SECRET)).isEmpty();
    cluster.command("database", "verify", "pharmacy");
  }

  @Test
  void itFailsIfTheEntityIsWrittenMeanwhileAndItsNodesThenLetGoOfTheirOldFiles() throws Exception {
    client.update("ada", record -> Change.put("records", SECRET));
    client.update("bob", record -> Change.put("pharmacy", "1"));
    eventually().until(() -> cluster.completeStatusOf("pharmacy").pending() == 0);
    cluster.command("database", "pause", "pharmacy");
    try (Erasing erasing = new Erasing(processes, "ada")) {
      erasing.awaitWaitingFor("kept updates have yet to expire");
      client.update("ada", record -> Change.put("records", SECRET));

      assertThat(erasing.awaitEnd()).isEqualTo(1);
      assertThat(erasing.said()).contains("ada has been written since its deletion");
    }
    assertThat(client.get("ada").part("records")).contains(SECRET);
    eventually()
        .until(
            () ->
                processes.nodes().stream()
                    .allMatch(node -> Files.notExists(node.data().resolve("shards/erasing"))));
  }
}
