package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;
import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Fencepost;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Operator;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.ShardLayout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A database, or the placement group, is down while the cluster is not as it was founded. */
class GrowthOutagesTest {
  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> TestCluster.forManyNodes(spec.shards(3)));

  @Test
  void aDatabaseThatMissesASplitAndAMoveGetsEverythingOnceParkedChainsIncluded() throws Exception {
    LocalCluster processes = cluster.processes();
    Fencepost client = cluster.connect();
    List<String> parked = patients(60);
    processes.stop("pharmacy");
    cluster.backUp("pharmacy");
    processes.start("pharmacy");
    writeEach(client, parked);
    eventually().until(() -> pharmacy().pending() == 0);
    processes.stop("pharmacy");
    // The good disk is put aside, and the database goes on from an empty one.
    cluster.swapWithBackup("pharmacy");
    processes.start("pharmacy");
    writeEach(client, parked);
    eventually().until(() -> pharmacy().parked() == parked.size());
    processes.stop("pharmacy");

    Writers writers = cluster.writers(patients(200)).add(4, client);
    try (writers) {
      writers.awaitMore(1_000);
      processes.roster().add(/* zone= */ "");
      processes.operator().awaitRest(PATIENCE);
      processes.operator().change(PlacementChange.newBuilder().setDrain("node-1"));
      assertThat(processes.operator().awaitRest(PATIENCE).getCharter().getShardsCount())
          .isGreaterThan(3);
    }
    eventually()
        .untilAsserted(
            () -> {
              assertThat(pharmacy().pending()).isEqualTo(parked.size() + writers.saved());
              assertThat(pharmacy().parked()).isEqualTo(parked.size());
            });

    cluster.restore("pharmacy");
    processes.start("pharmacy");
    CommandRun.of("database", "retry", "pharmacy", "--endpoints", processes.endpoints())
        .assertSucceeded();
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
    eventually().until(() -> pharmacy().pending() == 0 && pharmacy().parked() == 0);
  }

  @Test
  void aShardServesAndRestartsWhilePlacementHasNoMajority() {
    LocalCluster processes = cluster.processes();
    Operator operator = processes.operator();
    for (int i = 0; i < 3; i++) {
      processes.roster().add(/* zone= */ "");
    }
    Charter charter = operator.awaitRest(PATIENCE).getCharter();
    List<String> voters = charter.getPlacement().getReplicasList();
    ShardLayout shard =
        charter.getShardsList().stream()
            .filter(it -> it.getReplicasList().stream().filter(voters::contains).count() <= 1)
            .findFirst()
            .orElseThrow();
    List<String> entities =
        patients(300).stream().filter(it -> KeyHash.shardOf(charter, it).equals(shard)).toList();

    List<String> down =
        voters.stream().filter(it -> !shard.getReplicasList().contains(it)).toList();
    down.forEach(processes::kill);
    try (Writers writers = cluster.writers(entities).add(4, cluster.connect())) {
      writers.awaitMore(200);
      shard.getReplicasList().forEach(processes::kill);
      shard.getReplicasList().forEach(processes::launch);
      writers.awaitMore(200);
      assertThat(operator.tryDescribe()).isEmpty();
    }
    // A client that has never seen the cluster finds the shard too.
    assertThat(cluster.audit().checkReads(cluster.connect())).isEmpty();

    processes.up();
    operator.awaitRest(PATIENCE);
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  private void writeEach(Fencepost client, List<String> entities) {
    for (String entity : entities) {
      cluster.audit().update(client, entity, record -> Map.of("pharmacy", "{\"count\":0}")).join();
    }
  }

  private ClusterStatus.Database pharmacy() {
    return cluster.statusOf("pharmacy");
  }
}
