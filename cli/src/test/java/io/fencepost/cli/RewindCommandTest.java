package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RewindCommandTest {
  private static final String DATABASE = "pharmacy";

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(2)));

  /** The store is away at first, so that some of what it loses has been through the backlog. */
  @Test
  void aRestoredDatabaseGetsEveryUpdateBackThoughOnlyOtherNodesKeepThem() throws Exception {
    LocalCluster processes = cluster.processes();
    processes.stop(DATABASE);
    cluster.backUp(DATABASE);
    try (Writers writers = cluster.writers(patients(30)).add(4, cluster.connect())) {
      eventually().until(() -> cluster.completeStatusOf(DATABASE).oldestMs() > 3_000);
      processes.start(DATABASE);
      eventually().until(() -> cluster.completeStatusOf(DATABASE).oldestMs() < 1_000);
      processes.stop(DATABASE);
      cluster.restore(DATABASE);
      String leader = cluster.status().shards().get(0).replicas().get(0);
      processes.kill(leader);
      cluster.wipe(leader);
      processes.start(leader);
      processes.start(DATABASE);
      eventually().until(() -> cluster.completeStatusOf(DATABASE).wentBack());

      assertThat(rewind().out()).contains("A rewind would send pharmacy", "Nothing was changed");
      assertThat(cluster.completeStatusOf(DATABASE).rewind()).isNull();
      assertThat(rewind("--data-went-back").out()).contains("Updates queued again for pharmacy");

      writers.awaitMore(100);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
    ClusterStatus.Database healed = cluster.completeStatusOf(DATABASE);
    assertThat(healed.wentBack()).isFalse();
    assertThat(healed.keptMs()).isGreaterThan(3_000);
  }

  private CommandRun rewind(String... options) throws Exception {
    Stream<String> command =
        Stream.of("database", "rewind", DATABASE, "--dir=" + cluster.processes().directory());
    return CommandRun.of(Stream.concat(command, Stream.of(options)).toArray()).assertSucceeded();
  }
}
