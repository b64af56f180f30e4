package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A follower comes back after its leader has taken several snapshots. */
class ReturnTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "9, 0"})
  void itCopiesOnlyATinyShardAndIsSentTheLogOfAnyOther(int words, int copies, @TempDir Path root) {
    try (LocalEngines nodes = new LocalEngines(root, "a", "b", "c")) {
      for (int word = 0; word < words; word++) {
        nodes.commit(word + "x".repeat(4 << 20));
      }
      String leader = nodes.leader();
      String away = nodes.followers().get(0);
      eventually().until(() -> nodes.on(away).replayed.size() == words);
      nodes.snapshot(leader);
      nodes.stop(away);
      Silences silences = nodes.hostOn(leader).silences;
      eventually()
          .until(() -> silences.nanosOf(new NodeId(away)) > Duration.ofSeconds(2).toNanos());
      for (String word : List.of("one", "two", "three")) {
        nodes.commit(word);
        nodes.snapshot(leader);
      }

      Words returned = nodes.start(away);

      eventually().until(() -> returned.replayed.contains("three"));
      assertThat(returned.checks).as("Copies").hasValue(copies);
    }
  }
}
