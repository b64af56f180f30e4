package io.fencepost.cli;

import static io.fencepost.cli.StoredCluster.shell;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.harness.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class UpgradeFromFormat9Test extends FullStopUpgradeTest {
  private static final String RELEASE = "78a614a5";
  private static final String DATABASE = "pharmacy";
  private static final int LOST = 40;

  @Test
  void aRollingUpgradeIsRefusedAndAFailedStartLeavesTheFolderToTheEarlierVersion()
      throws Exception {
    assertThatAStartThatFailsLeavesTheFolderTo(OtherBuild.of(RELEASE));
  }

  @Test
  void aRewindSendsTheUpdatesThatTheEarlierVersionHasKept() throws Exception {
    OtherBuild earlier = OtherBuild.of(RELEASE);
    earlier
        .run(folder, "cluster", "up", "--port=0", "--shards=2", "--databases=" + DATABASE)
        .assertSucceeded();
    LocalCluster cluster = LocalCluster.open(folder);
    Path store = cluster.process(DATABASE).data();
    Path copy = folder.resolve("copy");
    deliver(cluster, "first");
    cluster.stop(DATABASE);
    shell("cp", "-a", store, copy);
    earlier.run(folder, "cluster", "start", DATABASE).assertSucceeded();
    deliver(cluster, "lost");

    stopAll(cluster);
    cluster.stop(DATABASE);
    cluster.up();
    cluster.stop(DATABASE);
    shell("rm", "-r", store);
    shell("mv", copy, store);
    cluster.start(DATABASE);
    eventually().until(() -> !database(cluster).path("restore_alarms").isEmpty());

    assertThat(run("rewind", "--data-went-back").out())
        .contains("queued again for pharmacy: %d.".formatted(LOST));
    awaitDelivery(cluster);
    run("verify", "--json");
  }

  private static void deliver(LocalCluster cluster, String round) {
    HttpNode node = new HttpNode(cluster.process("node-1"));
    for (int patient = 1; patient <= LOST; patient++) {
      String body = "{\"parts\": {\"%s\": [{\"op\": \"add\", \"path\": \"\", \"value\": \"%s\"}]}}";
      StoredCluster.insist(
              node, "PATCH", StoredCluster.pathOf(patient), body.formatted(DATABASE, round), round)
          .ok();
    }
    awaitDelivery(cluster);
  }

  private static void awaitDelivery(LocalCluster cluster) {
    eventually()
        .until(
            () -> database(cluster),
            it -> it.path("complete").asBoolean() && it.path("pending").asLong() == 0);
  }

  private static JsonNode database(LocalCluster cluster) {
    return cluster.status().at("/databases/0");
  }

  private CommandRun run(String command, String option) throws Exception {
    return CommandRun.of("database", command, DATABASE, option, "--dir", folder).assertSucceeded();
  }
}
