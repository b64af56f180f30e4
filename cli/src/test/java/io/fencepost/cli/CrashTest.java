package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.patients;

import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every kill is SIGKILL, with updates in flight. */
class CrashTest {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void killingEachNodeInTurnLosesNothingAcknowledged() {
    LocalCluster processes = cluster.processes();
    try (Writers writers = cluster.writers(patients(30)).add(16, cluster.connect())) {
      for (ClusterProcess node : processes.nodes()) {
        writers.awaitMore(500);
        processes.kill(node.name());
        writers.awaitMore(500);
        processes.start(node.name());
        processes.awaitCaughtUp();
      }
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  @Test
  void killingAllNodesAtOnceLosesNothingAcknowledged() {
    LocalCluster processes = cluster.processes();
    // With pharmacy down, the intent log is the only place where its updates are.
    processes.kill("pharmacy");
    try (Writers writers = cluster.writers(patients(30)).add(16, cluster.connect())) {
      writers.awaitMore(1_000);
      processes.kill(processes.nodes());
      processes.up();
      writers.awaitMore(1_000);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }
}
