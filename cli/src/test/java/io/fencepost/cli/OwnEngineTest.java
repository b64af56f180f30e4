package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Keeps our own engine working in real processes for as long as it is not the default. */
class OwnEngineTest {
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec ->
              TestCluster.forManyNodes(
                  spec.shards(3)
                      .setting("snapshot_bytes", 32 << 10)
                      .environment(name -> Map.of("FENCEPOST_ENGINE", "own"))));

  @Test
  void everyUpdateOutlivesADeadLeaderAnEmptyDiskAndARestartOfAll() throws IOException {
    LocalCluster nodes = cluster.processes();
    try (Writers writers = cluster.writers(patients(200)).add(8, cluster.connect())) {
      writers.awaitMore(1_000);
      String leader = nodes.leaderOf("patient/0");
      assertThat(nodes.process(leader).data().resolve("shards/log")).isNotEmptyDirectory();

      nodes.kill(leader);
      writers.awaitMore(200);
      cluster.wipe(leader);
      nodes.start(leader);
      nodes.awaitCaughtUp();
      writers.awaitMore(200);

      nodes.kill(nodes.nodes());
      nodes.nodes().forEach(node -> nodes.launch(node.name()));
      nodes.awaitReady();
      writers.awaitMore(200);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }
}
