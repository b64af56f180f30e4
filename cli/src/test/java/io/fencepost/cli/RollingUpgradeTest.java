package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.core.state.Formats;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The next release takes this one's folders over, node by node. Writers throw if an update fails.
 */
class RollingUpgradeTest {
  private static final int NEXT_FORMAT = Formats.NEWEST + 1;

  @RegisterExtension final TestCluster cluster = new TestCluster(spec -> spec.shards(3));

  @Test
  void noUpdateFailsAndANodeCanGoBackUntilTheLastIsUpgraded() throws Exception {
    OtherBuild next = OtherBuild.next();
    LocalCluster processes = cluster.processes();
    try (Writers writers = cluster.writers(patients(200)).add(8, cluster.connect())) {
      writers.awaitMore(500);

      upgrade("node-1", next, writers);
      upgrade("node-2", next, writers);
      awaitFormats(NEXT_FORMAT, NEXT_FORMAT, Formats.NEWEST);
      assertThat(cluster.status().format()).isEqualTo(Formats.NEWEST);
      assertThat(cluster.status().warnings()).anyMatch(it -> it.contains("start node-3,"));

      restart("node-2", writers, () -> processes.launch("node-2"));
      awaitFormats(NEXT_FORMAT, Formats.NEWEST, Formats.NEWEST);

      upgrade("node-2", next, writers);
      upgrade("node-3", next, writers);
      eventually().until(() -> cluster.status().format() == NEXT_FORMAT);
      assertThat(cluster.status().warnings()).noneMatch(it -> it.contains("upgrade"));
      writers.awaitMore(200);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();

    try (NodeLinks links = new NodeLinks()) {
      List<String> last = List.of(processes.process("node-3").address());
      eventually().until(() -> links.charter(last).getFormat() == NEXT_FORMAT);
    }
    processes.stop("node-3");
    assertThatThrownBy(() -> processes.start("node-3"))
        .hasMessageContaining("The data folder has format " + NEXT_FORMAT);
  }

  private void upgrade(String node, OtherBuild next, Writers writers) throws Exception {
    restart(
        node,
        writers,
        () ->
            next.run(cluster.processes().directory(), "cluster", "start", node).assertSucceeded());
  }

  private void restart(String node, Writers writers, Callable<?> start) throws Exception {
    cluster.processes().stop(node);
    writers.awaitMore(100);
    start.call();
    cluster.processes().awaitCaughtUp();
    writers.awaitMore(200);
  }

  private void awaitFormats(Integer... formats) {
    eventually()
        .untilAsserted(
            () ->
                assertThat(cluster.status().nodes())
                    .extracting(ClusterStatus.Node::format)
                    .containsExactly(formats));
  }
}
