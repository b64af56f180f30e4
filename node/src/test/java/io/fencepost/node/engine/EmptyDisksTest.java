package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;

import io.fencepost.protocol.ReplicaReport.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmptyDisksTest {
  private static final List<String> ALL = List.of("a", "b", "c");
  private static final Duration A_WHILE = Duration.ofSeconds(2);

  @TempDir Path root;
  private LocalEngines nodes;

  @BeforeEach
  void emptyAll() throws IOException {
    nodes = new LocalEngines(root, "a", "b", "c");
    for (String node : ALL) {
      nodes.stop(node);
      nodes.wipe(node);
    }
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void threeOfThemAreNoNewShard() {
    ALL.forEach(nodes::start);
    eventually()
        .during(A_WHILE)
        .until(() -> ALL.stream().allMatch(node -> nodes.report(node).getRole() == Role.WAITING));
  }

  /** The two may have saved updates without the first, and then lost their disks. */
  @Test
  void oneFounderThatStopsBesideTwoOfThemWaitsForAnOperator() {
    foundAndStop("a");
    ALL.forEach(nodes::start);
    eventually()
        .failFast("went on", () -> ALL.stream().anyMatch(node -> nodes.on(node).ledTerm != 0))
        .during(A_WHILE)
        .until(() -> nodes.report("b").getLostDisksList().equals(List.of("b", "c")));
  }

  @Test
  void foundersThatStopBeforeTheirFirstWriteStillFound() {
    ALL.forEach(this::foundAndStop);
    ALL.forEach(nodes::start);
    nodes.commit("first");
    ALL.forEach(node -> nodes.awaitWords(node, "first"));
  }

  @Test
  void oneCatchesUpOnMoreLargeEntriesThanTheConnectionHolds() throws IOException {
    ALL.forEach(node -> nodes.start(node, new Words(), true));
    nodes.commit("first");
    ALL.forEach(node -> nodes.awaitWords(node, "first"));
    String emptied = nodes.followers().get(0);
    nodes.stop(emptied);
    nodes.wipe(emptied);
    IntStream.range(0, 14).forEach(entry -> nodes.commit(entry + "x".repeat(12 << 20)));

    Words rebuilt = nodes.start(emptied);
    eventually().until(() -> rebuilt.replayed.equals(nodes.on(nodes.leader()).replayed));
  }

  private void foundAndStop(String node) {
    nodes.start(node, new Words(), true);
    nodes.stop(node);
  }
}
