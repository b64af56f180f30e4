package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;
import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.core.state.Formats;
import io.fencepost.harness.audit.Audit;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.protocol.Member;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** An earlier release runs a cluster, and an operator upgrades it clumsily. */
abstract class FullStopUpgradeTest {
  private static final List<String> DATABASES = List.of("records", "pharmacy");

  @TempDir Path folder;

  @AfterEach
  void killWhatIsLeft() {
    if (LocalCluster.existsIn(folder)) {
      LocalCluster.open(folder).close();
    }
  }

  void assertThatAStartThatFailsLeavesTheFolderTo(OtherBuild earlier) throws Exception {
    earlier
        .run(folder, "cluster", "up", "--port=0", "--shards=3", "--databases=records,pharmacy")
        .assertSucceeded();
    LocalCluster cluster = LocalCluster.open(folder);
    Member first = cluster.charter().getMembers(0);
    Audit audit = new Audit();
    Options patient = Options.DEFAULTS.withTimeout(PATIENCE);
    try (Fencepost client = Fencepost.builder(cluster.endpoints()).options(patient).connect()) {
      write(audit, client);

      cluster.stop("node-1");
      assertThatThrownBy(() -> cluster.start("node-1"))
          .hasMessageContaining("node-2 and node-3 run an earlier version");
      earlier.run(folder, "cluster", "up").assertSucceeded();
      write(audit, client);

      stopAll(cluster);
      assertThat(startBesideAListenerOn(first).err()).contains("Cannot listen");
      earlier.run(folder, "cluster", "up").assertSucceeded();
      write(audit, client);

      stopAll(cluster);
      cluster.up();
      write(audit, client);
      eventually().until(() -> cluster.status().path("format").asInt() == Formats.NEWEST);

      assertThat(audit.checkNoUpdateWasLost()).isEmpty();
      assertThat(audit.checkReads(client)).isEmpty();
      assertThat(audit.checkHistory(cluster.process("pharmacy"))).isEmpty();
    }
    cluster.stop("node-1");
    assertThat(earlier.run(folder, "cluster", "start", "node-1").err())
        .contains("The data folder has format " + Formats.NEWEST);
  }

  private static void write(Audit audit, Fencepost client) throws Exception {
    try (Writers writers = new Writers(audit, patients(50), DATABASES).add(4, client)) {
      writers.awaitMore(200);
    }
  }

  static void stopAll(LocalCluster cluster) {
    cluster.nodes().stream().map(ClusterProcess::name).forEach(cluster::stop);
  }

  private CommandRun startBesideAListenerOn(Member node) throws Exception {
    int port = HostAndPort.fromString(node.getReplicationAddress()).getPort();
    ServerSocket taken = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    try (taken) {
      return CommandRun.of(
          "node", "--config", folder.resolve("config/" + node.getName() + ".json"));
    }
  }
}
