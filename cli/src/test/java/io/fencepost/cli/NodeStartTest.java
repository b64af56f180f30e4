package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.protocol.Charter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Founding, returning, and the mistakes that must stop a node before it changes anything. */
class NodeStartTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** It has as many shards as {@code init} makes by itself, since the tests repeat that. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(0)));

  private final LocalCluster nodes = CLUSTER.processes();

  @TempDir Path scratch;

  @Test
  void aMistakenStartSaysInOneLineWhatToDoAndChangesNothing() throws Exception {
    Path unused = scratch.resolve("unused");
    assertRefusesToStart(
        "Did you mean \"peers\"?", config -> config.set("pears", config.remove("peers")));
    assertRefusesToStart("is in use by another process", config -> {});
    assertRefusesToStart(
        "Stop what uses that port", config -> config.put("data", unused.toString()));
    assertThat(unused).doesNotExist();

    nodes.stop("node-1");
    byte[] stamp = Files.readAllBytes(stampOf("node-1"));
    assertRefusesToStart(
        "belongs to node node-1, not node-9", config -> config.put("name", "node-9"));
    assertRefusesToStart(", not another", config -> config.put("cluster_id", "another"));
    assertThat(stampOf("node-1")).hasBinaryContent(stamp);
    nodes.up();
  }

  @Test
  void aNodeWithADamagedStampSetsItsShardsAsideAndRebuilds() throws IOException {
    ClusterProcess node = nodes.process("node-2");
    long version = new HttpNode(node).increment("kept").ok().path("version").asLong();
    nodes.kill(node.name());
    Files.writeString(stampOf(node.name()), "not what was written");
    Files.writeString(node.data().resolve("stamp.copy"), "nor is this");

    nodes.up();

    assertThat(node.data().resolve("set-aside-1")).isNotEmptyDirectory();
    assertThat(new HttpNode(node).get("kept").ok().path("version").asLong()).isEqualTo(version);
  }

  @Test
  void initAgainChangesNothingAndRefusesAnyOtherCharter() throws Exception {
    assertThat(init().assertSucceeded().out()).startsWith("Already founded");

    for (CommandRun other : List.of(init("--shards", "7"), init("--cluster-id", "another"))) {
      assertThat(other.exitCode()).isNotZero();
      assertThat(other.err()).contains("already belongs to cluster");
    }
  }

  @Test
  void anInitThatWasCutShortIsFinishedByTheNext() throws Exception {
    try (NodeLinks links = new NodeLinks()) {
      String first = nodes.process("node-1").address();
      Charter charter = links.charter(List.of(first));
      nodes.kill(nodes.nodes());
      nodes.kill(nodes.databases());
      for (ClusterProcess process : nodes.nodes()) {
        CLUSTER.wipe(process.name());
        nodes.launch(process.name());
      }
      for (ClusterProcess process : nodes.databases()) {
        CLUSTER.wipe(process.name());
      }
      eventually().until(() -> links.identify(first).isPresent());
      links.admin(first).found(charter);
      new HttpNode(nodes.process("node-1")).increment("early").assertRefused(503, "NO_QUORUM");
      nodes.kill("node-1");
      nodes.start("node-1");

      assertThat(init().assertSucceeded().out())
          .startsWith("Founded cluster " + charter.getClusterId());
    }
    nodes.up();
    new HttpNode(nodes.process("node-1")).increment("early").ok();
  }

  private CommandRun init(String... more) throws IOException, InterruptedException {
    String databases =
        nodes.databases().stream()
            .map(it -> it.name() + "=" + it.address())
            .collect(Collectors.joining(","));
    String[] arguments = {"init", "--nodes", nodes.endpoints(), "--databases", databases};
    return CommandRun.of((Object[]) ObjectArrays.concat(arguments, more, String.class));
  }

  private Path stampOf(String node) {
    return nodes.process(node).data().resolve("stamp");
  }

  private void assertRefusesToStart(String complaint, Consumer<ObjectNode> mistake)
      throws IOException, InterruptedException {
    ObjectNode config =
        (ObjectNode) JSON.readTree(nodes.directory().resolve("config/node-1.json").toFile());
    mistake.accept(config);
    CommandRun run =
        CommandRun.of(
            "node", "--config", Files.writeString(scratch.resolve("node.json"), config.toString()));

    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains(complaint).hasLineCount(1);
  }
}
