package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;
import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Operator;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.PlacementChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writers throw if any one update fails, so each test also shows that none did. */
class GrowthTest {
  private static final List<String> COUNTERS = List.of("a", "b", "c", "d", "e", "f", "g", "h");

  @RegisterExtension final TestCluster cluster = new TestCluster(TestCluster::forManyNodes);

  @Test
  void threeNodesBecomeSixUnderLoadAndEndBalanced() {
    LocalCluster processes = cluster.processes();
    HttpNode founder = new HttpNode(processes.process("node-1"));
    int shards = Math.max(6, processes.charter().getShardsCount());
    AtomicBoolean growing = new AtomicBoolean(true);
    CompletableFuture<Integer> rounds =
        CompletableFuture.supplyAsync(() -> count(founder, growing));
    Charter charter;
    try (Writers writers = write()) {
      for (int i = 0; i < 3; i++) {
        processes.roster().add(/* zone= */ "");
      }
      charter = processes.operator().awaitRest(PATIENCE).getCharter();
      writers.awaitMore(200);
    } finally {
      growing.set(false);
    }
    int counted = rounds.join();

    for (ClusterProcess node : processes.nodes()) {
      assertThat(charter.getShardsList())
          .as("the shards that %s leads", node.name())
          .filteredOn(shard -> shard.getReplicas(0).equals(node.name()))
          .hasSize(shards / 6);
      assertThat(charter.getShardsList())
          .as("the shards that %s holds", node.name())
          .filteredOn(shard -> shard.getReplicasList().contains(node.name()))
          .hasSize(3 * shards / 6);
      for (String counter : COUNTERS) {
        assertThat(new HttpNode(node).get(counter).ok().at("/parts/records/n").asInt())
            .as("the counter %s at %s", counter, node.name())
            .isEqualTo(counted);
      }
    }
    // The counters are in records, and are no part of the audit.
    assertThat(cluster.audit().checkNoUpdateWasLost()).isEmpty();
    assertThat(cluster.audit().checkReads(cluster.connect())).isEmpty();
    assertThat(cluster.audit().checkHistory(processes.process("pharmacy"))).isEmpty();
  }

  @Test
  void aDrainedNodeCanBeRemovedAndTheClusterComesUpWithoutIt() throws Exception {
    LocalCluster processes = cluster.processes();
    Operator operator = processes.operator();
    try (Writers writers = write()) {
      processes.roster().add(/* zone= */ "");
      operator.change(PlacementChange.newBuilder().setDrain("node-1"));
      operator.awaitRest(PATIENCE);
      operator.change(PlacementChange.newBuilder().setRemove("node-1"));
      eventually().until(() -> !processes.isAlive("node-1"));
      writers.awaitMore(200);
    }

    processes.down();
    processes.up();

    assertThat(processes.nodes())
        .extracting(ClusterProcess::name)
        .containsExactly("node-2", "node-3", "node-4");
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  @Test
  void aDeadNodeIsReplacedAndThenNobodyWaitsForIt() {
    LocalCluster processes = cluster.processes();
    Operator operator = processes.operator();
    try (Writers writers = write()) {
      processes.roster().drop("node-2");
      processes.roster().add(/* zone= */ "");
      operator.change(PlacementChange.newBuilder().setDeclareGone("node-2"));
      assertThat(operator.awaitRest(PATIENCE).getCharter().getMembersList())
          .extracting(Member::getName)
          .containsExactly("node-1", "node-3", "node-4");

      processes.kill("node-1");
      processes.start("node-1");
      operator.awaitRest(PATIENCE);
      processes.kill("node-3");
      writers.awaitMore(200);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  @Test
  void aRollingRestartOfAGrownClusterFailsNoUpdate() {
    LocalCluster processes = cluster.processes();
    try (Writers writers = write()) {
      processes.roster().add(/* zone= */ "");
      for (ClusterProcess node : processes.nodes()) {
        processes.operator().awaitRest(PATIENCE);
        processes.stop(node.name());
        writers.awaitMore(100);
        processes.start(node.name());
      }
      processes.operator().awaitRest(PATIENCE);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  private Writers write() {
    Writers writers = cluster.writers(patients(200)).add(4, cluster.connect());
    writers.awaitMore(200);
    return writers;
  }

  /** A plain caller that knows one node and never retries. Returns how far it has counted. */
  private static int count(HttpNode node, AtomicBoolean growing) {
    int rounds = 0;
    while (growing.get()) {
      rounds++;
      for (String counter : COUNTERS) {
        node.increment(counter).ok();
      }
    }
    return rounds;
  }
}
