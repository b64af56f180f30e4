package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All nodes have restarted, and none has room to replay anything. */
class LeadersFirstTest {
  private static final List<String> NODES = List.of("a", "b", "c");

  private final CompletableFuture<Void> room = new CompletableFuture<>();
  private LocalEngines nodes;
  private String leader;

  @BeforeEach
  void restart(@TempDir Path root) {
    nodes = new LocalEngines(root, "a", "b", "c");
    nodes.commit("one");
    nodes.stop("a", "b", "c");
    for (String node : NODES) {
      Words words = new Words();
      words.room = room;
      nodes.start(node, words, false);
    }
    leader =
        eventually()
            .until(
                () -> NODES.stream().filter(this::holdsFollowersBack).findAny(),
                Optional::isPresent)
            .orElseThrow();
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void followersWaitUntilTheLeaderHasReplayed() {
    room.complete(null);

    NODES.forEach(node -> nodes.awaitWords(node, "one"));
    eventually().until(() -> NODES.stream().noneMatch(this::holdsFollowersBack));
  }

  @Test
  void aLeaderThatIsDeposedHoldsNobodyBack() {
    NODES.stream().filter(node -> !node.equals(leader)).forEach(nodes::stop);

    eventually().until(() -> !holdsFollowersBack(leader));
    assertThat(nodes.on(leader).replayed).isEmpty();
  }

  private boolean holdsFollowersBack(String node) {
    return !nodes.hostOn(node).node.leadersFirst().letsFollowersCatchUp();
  }
}
