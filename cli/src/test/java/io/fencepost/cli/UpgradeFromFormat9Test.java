package io.fencepost.cli;

import static io.fencepost.cli.StoredCluster.shell;
import static io.fencepost.cli.TestCluster.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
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
    String databases = "--databases=" + DATABASE + ",records";
    earlier
        .run(folder, "cluster", "up", "--port=0", "--nodes=1", "--shards=1", databases)
        .assertSucceeded();
    LocalCluster cluster = LocalCluster.open(folder);
    Path store = cluster.process(DATABASE).data();
    Path copy = folder.resolve("copy");
    deliver(cluster, "first");
    cluster.stop(DATABASE);
    shell("cp", "-a", store, copy);
    stopAll(cluster);
    StoredCluster.takeSnapshotsOften(cluster);
    earlier.run(folder, "cluster", "up").assertSucceeded();
    deliver(cluster, "lost");
    awaitASnapshot(cluster);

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
    for (int patient = 1; patient <= LOST; patient++) {
      put(cluster, patient, DATABASE, round);
    }
    awaitDelivery(cluster);
  }

  /** What a start replays is kept anew, whatever becomes of the files. */
  private static void awaitASnapshot(LocalCluster cluster) {
    long delivered = cluster.status().at("/nodes/0/replicas/0/committed_index").asLong();
    AtomicInteger patient = new AtomicInteger();
    eventually()
        .until(
            () -> {
              put(cluster, patient.incrementAndGet(), "records", "x".repeat(20_000));
              return snapshotIndex(cluster) > delivered;
            });
  }

  private static long snapshotIndex(LocalCluster cluster) {
    Path replica = cluster.process("node-1").data().resolve("shards/shard-0/replica/snapshots");
    return Stream.of(requireNonNull(replica.toFile().list()))
        .filter(name -> name.matches("snapshot(_\\d+)+"))
        .mapToLong(name -> Long.parseLong(name.substring(name.lastIndexOf('_') + 1)))
        .reduce(0, Math::max);
  }

  private static void put(LocalCluster cluster, int patient, String database, String text) {
    String body = "{\"parts\": {\"%s\": [{\"op\": \"add\", \"path\": \"\", \"value\": \"%s\"}]}}";
    HttpNode node = new HttpNode(cluster.process("node-1"));
    StoredCluster.insist(
            node,
            "PATCH",
            StoredCluster.pathOf(patient),
            body.formatted(database, text),
            database + text.hashCode())
        .ok();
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
