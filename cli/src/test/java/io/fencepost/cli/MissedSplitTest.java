package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Operator;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.SplitWish;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MissedSplitTest {
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec -> TestCluster.suspendingNobody(spec).shards(3).setting("snapshot_bytes", 5_000));

  @Test
  void aNodeThatMissedASplitDoesNotCountAsALostDisk() throws Exception {
    LocalCluster processes = cluster.processes();
    Operator operator = processes.operator();
    try (Writers writers = cluster.writers(patients(200)).add(4, cluster.connect())) {
      writers.awaitMore(200);
      processes.kill("node-3");
      operator.change(PlacementChange.newBuilder().setSplit(SplitWish.newBuilder().setShard(0)));
      eventually().until(() -> operator.describe().getCharter().getShardsCount() == 4);
      // A leader keeps its log for a follower only until that has been silent for a while.
      Polling.sleep(Duration.ofSeconds(3));
      for (int i = 0; i < 10; i++) {
        writers.awaitMore(300);
        Polling.sleep(Duration.ofMillis(200));
      }
    }
    processes.kill("node-1");
    cluster.wipe("node-1");

    List.of("node-1", "node-3").forEach(processes::launch);

    // The disk of node-3 may be old. Its replica of the child opens only once the parent has gone
    // on.
    cluster.overrideTheWaitForTheDiskOf("node-1");
    eventually()
        .until(
            () -> {
              if (operator.disksLostBesideARestart().contains("node-1")) {
                CommandRun.of("nodes", "override-guard", "--yes", "--dir=" + processes.directory());
              }
              return operator.unrest().isEmpty();
            });
    assertThat(processes.process("node-3").log())
        .content()
        .doesNotContain("has split off", "[node-1, node-3] are lost");
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  @Test
  void aChildThatIsLostWithTwoDisksIsFoundedAgainByTheNodeThatMissedTheSplit() throws Exception {
    LocalCluster processes = cluster.processes();
    HttpNode http = new HttpNode(processes.process("node-3"));
    List<String> entities = IntStream.range(0, 60).mapToObj(number -> "bed-" + number).toList();
    entities.forEach(entity -> http.increment(entity).ok());
    processes.awaitCaughtUp();
    cluster.awaitLogAt("node-3");
    processes.kill("node-3");
    Operator operator = processes.operator();
    operator.change(PlacementChange.newBuilder().setSplit(SplitWish.newBuilder().setShard(0)));
    eventually().until(() -> operator.describe().getCharter().getShardsCount() == 4);
    processes.kill(processes.nodes());
    for (String node : List.of("node-1", "node-2")) {
      MoreFiles.deleteDirectoryContents(processes.process(node).data().resolve("shards"));
    }
    processes.nodes().forEach(node -> processes.launch(node.name()));

    // The first lets the parent go on and found the child, which may then wait for a second.
    eventually()
        .until(
            () -> {
              CommandRun.of("nodes", "override-guard", "--yes", "--dir=" + processes.directory());
              return processes.tryStatus().isPresent() && hasFourLeaders();
            });

    processes.awaitReady();
    for (String entity : entities) {
      assertThat(http.increment(entity).ok().path("version").asLong()).isGreaterThan(1L << 40);
      assertThat(http.get(entity).ok().at("/parts/records/n").asInt()).isEqualTo(2);
    }
  }

  private boolean hasFourLeaders() {
    return cluster.status().shards().stream().filter(it -> it.leader() != null).count() == 4;
  }
}
