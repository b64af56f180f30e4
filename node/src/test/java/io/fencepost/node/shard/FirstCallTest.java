package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.NodeHealth;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstCallTest {
  @Test
  void aReplicaIsNotReadyToLeadUntilItsNodeHasBeenReached(@TempDir Path root) throws Exception {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      Shards shards = cluster.on("b").orElseThrow();
      Field holdings = Shards.class.getDeclaredField("holdings");
      holdings.setAccessible(true);
      Replica replica = ((Holdings) holdings.get(shards)).withId(0).orElseThrow();

      shards.health().expectFirstCall();
      assertThat(replica.isReadyToLead()).as("ready before any node could call").isFalse();

      shards.health().hear(Map.of("a", NodeHealth.newBuilder().addReaches("b").build()));
      assertThat(replica.isReadyToLead()).isTrue();
    }
  }
}
