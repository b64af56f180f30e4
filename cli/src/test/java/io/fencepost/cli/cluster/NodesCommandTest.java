package io.fencepost.cli.cluster;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.cli.CommandRun;
import io.fencepost.cli.HttpNode;
import io.fencepost.cli.TestCluster;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writers throw if any one update fails. */
class NodesCommandTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(spec -> spec.shards(1));

  @Test
  void aClientOutlivesEveryNodeThatItFirstKnew() throws Exception {
    try (Writers writers = cluster.writers(TestCluster.patients(50)).add(4, cluster.connect())) {
      writers.awaitMore(100);
      for (String old : List.of("node-1", "node-2", "node-3")) {
        run("nodes", "replace", old, startNode().address(), "--yes", "--wait").assertSucceeded();
        eventually().until(() -> !cluster.processes().isAlive(old));
        cluster.processes().roster().drop(old);
        writers.awaitMore(100);
      }
    }

    String nodes = run("nodes", "list", "--json").assertSucceeded().out();
    assertThat(new ObjectMapper().readTree(nodes).findValuesAsText("name"))
        .containsExactly("node-4", "node-5", "node-6");
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  @Test
  void aPausedBacklogIsCountedOnceThroughSplitsAndResumedInEveryChild() throws Exception {
    run("database", "pause", "records").assertSucceeded();
    run("database", "cap", "records", "4000").assertSucceeded();
    HttpNode http = new HttpNode(cluster.processes().process("node-2"));
    for (int i = 0; i < 100; i++) {
      http.increment("key-" + i).ok();
    }
    assertThat(run("shards", "split", "0").err()).contains("Go on?", "Nothing was changed");
    assertThat(run("nodes", "drain", "node-1").err()).contains("Add a node first");

    Process split = CommandRun.builder(with("shards", "split", "0", "--yes", "--wait")).start();
    try {
      eventually()
          .until(
              () -> {
                assertBacklogIsCountedOnce(100);
                return !split.isAlive();
              });
      assertThat(split.exitValue()).isZero();
    } finally {
      split.destroyForcibly();
    }
    assertThat(cluster.status().shards()).hasSizeGreaterThan(1);
    int shards = cluster.status().shards().size();
    run("shards", "split", "0", "--yes", "--wait", "--until=" + (1L << 32)).assertSucceeded();
    run("shards", "split", "0", "--yes", "--wait").assertSucceeded();
    assertThat(cluster.status().shards()).as("the shards after a repeat").hasSize(shards);
    assertThat(cluster.statusOf("records").catchUpCap()).isEqualTo(4000);
    assertThat(run("shards", "list").assertSucceeded().out()).contains("00000000-", "Balanced");

    run("database", "resume", "records").assertSucceeded();
    eventually().until(() -> cluster.statusOf("records").state().equals("up"));
    eventually().until(() -> cluster.statusOf("records").pending() == 0);
  }

  private void assertBacklogIsCountedOnce(long updates) {
    // Also a status from the middle of the split is wanted.
    ClusterStatus.Database records =
        ClusterStatus.fromJson(cluster.processes().status().toString()).databases().get(0);
    assertThat(records.pending()).isBetween(records.complete() ? updates : 0, updates);
  }

  private ClusterProcess startNode() {
    LocalCluster processes = cluster.processes();
    ClusterProcess node = processes.roster().prepare(/* zone= */ "");
    processes.start(node.name());
    return node;
  }

  private CommandRun run(String... arguments) throws IOException, InterruptedException {
    return CommandRun.of(with(arguments));
  }

  private Object[] with(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--dir=" + cluster.processes().directory());
    return all.toArray();
  }
}
