package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;
import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Fencepost;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Operator;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.SplitWish;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 5: a database that is down, however long its queue, holds up no repair. */
class ReplacementBacklogTest {
  /** Both databases queue each update, and a split once waited for less than 200,000 in all. */
  private static final int UPDATES = 105_000;

  private static final List<String> DATABASES = List.of("records", "pharmacy");

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> TestCluster.forManyNodes(spec.shards(1)));

  @Test
  void aDeadNodeIsReplacedAndItsShardSplitsWhileALargeBacklogWaits() {
    LocalCluster processes = cluster.processes();
    Operator operator = processes.operator();
    Fencepost client = cluster.connect();
    DATABASES.forEach(processes::kill);
    try (Writers crowd = cluster.writers(patients(2_000)).add(500, client)) {
      // In parts, since one wait has three minutes and a starved machine may need more for all.
      for (int part = 0; part < 7; part++) {
        crowd.awaitMore(UPDATES / 7);
      }
    }
    // Entries wait in memory for two seconds, and only then join the backlog.
    Polling.sleep(Duration.ofSeconds(3));

    try (Writers writers = cluster.writers(patients(2_000)).add(4, client)) {
      processes.roster().drop("node-2");
      operator.change(PlacementChange.newBuilder().setSplit(SplitWish.newBuilder().setShard(0)));
      processes.roster().add(/* zone= */ "");
      operator.change(PlacementChange.newBuilder().setDeclareGone("node-2"));

      Charter charter = operator.awaitRest(PATIENCE).getCharter();
      assertThat(charter.getShardsCount()).isGreaterThan(1);
      assertThat(charter.getMembersList())
          .extracting(Member::getName)
          .containsExactly("node-1", "node-3", "node-4");

      // With the dead node still a voter, this restart would stop the shard.
      processes.stop("node-1");
      processes.start("node-1");
      writers.awaitMore(200);
    }
    for (String database : DATABASES) {
      eventually()
          .alias("each update to be pending in exactly one shard")
          .until(() -> cluster.statusOf(database).pending() == cluster.audit().savedUpdates());
    }

    DATABASES.forEach(processes::start);
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }
}
