package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;
import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.client.RefusedException;
import io.fencepost.core.state.Formats;
import io.fencepost.harness.audit.Audit;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.PlacementChange;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The last version of an earlier format founds a cluster, and this one takes its folders over, node
 * by node. That version is built from the repository's history, and without it the test is skipped.
 * Writers throw if any one update fails.
 */
class RollingUpgradeTest {
  private static final String FORMAT_4 = "cffc0f2";
  private static final String FORMAT_5 = "37e73a2e";
  private static final String PREVIOUS = "2fc462dc";
  private static final List<String> DATABASES = List.of("records", "pharmacy");

  @TempDir Path folder;

  @SuppressWarnings("NullAway.Init")
  private EarlierVersion previous;

  @SuppressWarnings("NullAway.Init")
  private LocalCluster cluster;

  @AfterEach
  void killWhatIsLeft() {
    if (LocalCluster.existsIn(folder)) {
      LocalCluster.open(folder).close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {FORMAT_5, PREVIOUS})
  void aLoadedClusterOfAnEarlierFormatIsUpgraded(String commit) throws Exception {
    upgradeFrom(commit, oldNodes -> patients(12).forEach(it -> retry(it).assertSucceeded()));
  }

  @Test
  void aLoadedClusterIsUpgradedAndMeanwhileRefusesWhatOldNodesCouldNotFollow() throws Exception {
    upgradeFrom(FORMAT_4, this::assertRefusedFor);
  }

  private void upgradeFrom(String commit, Consumer<String> besideOldNodes) throws Exception {
    previous = EarlierVersion.of(commit);
    previous
        .run(folder, "cluster", "up", "--port=0", "--databases=" + String.join(",", DATABASES))
        .assertSucceeded();
    cluster = LocalCluster.open(folder);
    Audit audit = new Audit();
    Options patient = Options.DEFAULTS.withTimeout(PATIENCE);
    try (Fencepost client = Fencepost.builder(cluster.endpoints()).options(patient).connect()) {
      try (Writers writers = new Writers(audit, patients(200), DATABASES).add(8, client)) {
        writers.awaitMore(500);
        long version = keyedPatch();

        upgrade("node-1", writers);
        besideOldNodes.accept("node-2, node-3");
        upgrade("node-2", writers);
        besideOldNodes.accept("node-3");
        if (commit.equals(PREVIOUS)) {
          assertEventsAndWaitsWork(client);
        } else {
          assertEventsAndWaitsAreRefused(client);
        }
        assertThat(status().warnings()).anyMatch(it -> it.contains("Upgrade and start node-3,"));
        upgrade("node-3", writers);
        eventually().until(() -> status().format() == Formats.NEWEST);

        assertThat(status().warnings()).noneMatch(it -> it.contains("upgrade"));
        assertThat(keyedPatch()).isEqualTo(version);
        client.update("charged", record -> Change.event("records", "charge", "1"));
        assertThat(status().shards())
            .anyMatch(it -> it.receipts() != null && it.receipts().keyedBytes() > 0);
        assertThatADeadOrDowngradedNodeBlocksNothing();
        writers.awaitMore(200);
      }
      assertThat(audit.checkNoUpdateWasLost()).isEmpty();
      assertThat(audit.checkReads(client)).isEmpty();
      assertThat(audit.checkHistory(cluster.process("pharmacy"))).isEmpty();
    }
  }

  private void upgrade(String node, Writers writers) {
    cluster.stop(node);
    writers.awaitMore(100);
    cluster.start(node);
    cluster.operator().awaitRest(PATIENCE);
    writers.awaitMore(200);
  }

  /** Some of the entities have an old leader, and the others a new one. */
  private void assertRefusedFor(String oldNodes) {
    String advice = "First upgrade and start " + oldNodes + ".";
    for (String entity : patients(12)) {
      assertThat(retry(entity).err()).contains(advice);
    }
    try (NodeLinks links = new NodeLinks()) {
      assertThatThrownBy(
              () -> links.placement(cluster.process("node-1").address()).change(addLab().build()))
          .hasMessageContaining(advice);
    }
    assertThat(cluster.nodes()).allMatch(node -> cluster.isAlive(node.name()));
  }

  /** Under old leaders and new ones. */
  private static void assertEventsAndWaitsWork(Fencepost client) {
    Options afterDelivery = client.options().withLockAfterDelivery("records");
    for (int i = 0; i < 12; i++) {
      String entity = "charged-" + i;
      long version =
          client
              .update(entity, afterDelivery, record -> Change.event("records", "charge", "1"))
              .version();
      assertThat(client.awaitDelivery(entity, version, "records").delivered()).isTrue();
    }
  }

  /** By old leaders and new ones, whichever node is asked. */
  private void assertEventsAndWaitsAreRefused(Fencepost client) {
    Change charge = Change.put("records", "1").event("records", "charge", "1");
    String patch =
        """
        {"parts": {"records": [{"op": "increment", "path": "/n", "value": 1}]},
         "events": [{"database": "records", "type": "charge", "value": 1}]}
        """;
    for (int i = 0; i < 12; i++) {
      String entity = "charged-" + i;
      assertThatThrownBy(() -> client.update(entity, record -> charge))
          .isInstanceOf(RefusedException.class)
          .hasMessageMatching("INVALID.*[Uu]pgrade.*");
      assertThatThrownBy(
              () -> client.lock(entity, client.options().withLockAfterDelivery("records")))
          .hasMessageMatching("INVALID.*[Uu]pgrade.*");
      cluster
          .nodes()
          .forEach(
              node ->
                  assertThat(
                          new HttpNode(node)
                              .send("PATCH", "/v1/entities/" + entity, patch)
                              .status())
                      .isNotEqualTo(200));
      assertThat(client.get(entity).version()).isZero();
    }
  }

  private void assertThatADeadOrDowngradedNodeBlocksNothing() throws Exception {
    try (NodeLinks links = new NodeLinks()) {
      List<String> last = List.of(cluster.process("node-3").address());
      eventually().until(() -> links.charter(last).getFormat() == Formats.NEWEST);
    }
    cluster.kill("node-3");
    assertThat(previous.run(folder, "cluster", "start", "node-3").err())
        .contains("The data folder has format " + Formats.NEWEST);

    patients(12).forEach(entity -> retry(entity).assertSucceeded());
    assertThat(cluster.operator().change(addLab()).getCharter().getDatabasesCount()).isEqualTo(3);
  }

  private CommandRun retry(String entity) {
    return CommandRun.here("database", "retry", "pharmacy", entity, "--dir", folder);
  }

  private static PlacementChange.Builder addLab() {
    return PlacementChange.newBuilder()
        .setAddDatabase(Database.newBuilder().setName("lab").setAddress("127.0.0.1:1"));
  }

  private long keyedPatch() {
    HttpNode node = new HttpNode(cluster.process("node-1"));
    return node.increment("counter", "Idempotency-Key", "k").ok().path("version").asLong();
  }

  /** From the node that is upgraded first. */
  private ClusterStatus status() {
    HttpNode node = new HttpNode(cluster.process("node-1"));
    return ClusterStatus.fromJson(node.send("GET", "/v1/status", "").ok().toString());
  }
}
