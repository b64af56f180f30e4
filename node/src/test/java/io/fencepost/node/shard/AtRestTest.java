package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.node.Stalls;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReplicaReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtRestTest {
  private static final QueueControl PAUSE =
      QueueControl.newBuilder().setDatabase(LocalShards.DATABASE).setPaused(true).build();

  @Test
  void aLeaderIsAtRestOnlyOnceItHasHeardOfThePause(@TempDir Path root) throws IOException {
    Stalls.outlast();
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      await()
          .atMost(LocalShards.PATIENCE)
          .until(() -> cluster.replica("a", 0).filter(ReplicaReport::hasLeading).isPresent());
      assertThat(restless(cluster)).as("the nodes that may deliver").contains("a");

      await()
          .atMost(LocalShards.PATIENCE)
          .until(() -> cluster.on("a").orElseThrow().control(0, PAUSE).join().isEmpty());

      await().atMost(LocalShards.PATIENCE).until(() -> restless(cluster).isEmpty());
    }
  }

  private static List<String> restless(LocalShards cluster) {
    return cluster.running().stream()
        .filter(
            it -> !cluster.on(it).orElseThrow().isAtRest(cluster.charter.getDatabases(0)).join())
        .toList();
  }
}
