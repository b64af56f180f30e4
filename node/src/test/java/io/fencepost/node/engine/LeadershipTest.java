package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.RaftReplica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeadershipTest {
  @Test
  void whenAllStartTheReplicaThatShouldLeadDoesSoThoughItsLogIsShorter(@TempDir Path root) {
    try (LocalEngines nodes = new LocalEngines(root, "a", "b", "c")) {
      nodes.commit("one");
      nodes.awaitWords("a", "one");
      nodes.stop("a");
      eventually().until(() -> nodes.on("b").ledTerm + nodes.on("c").ledTerm > 0);
      nodes.commit("two");
      nodes.stop("b", "c");

      // It never says that it is ready, and so does not ask for the lead.
      Words a = nodes.start("a");
      nodes.start("b");
      nodes.start("c");

      eventually().until(() -> a.ledTerm > 0);
      nodes.awaitWords("a", "one", "two");
    }
  }

  @Test
  void aProposalThatMeetsAHandOverIsCommittedOrEndsTheReign(@TempDir Path root) {
    String[] words = IntStream.range(0, 10).mapToObj(it -> "word " + it).toArray(String[]::new);
    try (LocalEngines nodes = new LocalEngines(root, "a", "b", "c")) {
      for (String word : words) {
        NodeId heir = new NodeId(nodes.followers().get(0));
        nodes.hostOn(nodes.leader()).run(raft -> handOverSoon(raft, heir));
        nodes.commit(word);
      }
      List.of("a", "b", "c").forEach(node -> nodes.awaitWords(node, words));
    }
  }

  /** It holds the loop meanwhile, so that a proposal queues behind it. */
  private static void handOverSoon(RaftReplica raft, NodeId heir) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    raft.transferTo(heir);
    raft.tick(System.nanoTime());
  }

  @Test
  void aNodeThatStopsHandsOverAndGetsItsShardBackOnlyOnceItIsReady(@TempDir Path root) {
    try (LocalEngines nodes = new LocalEngines(root, "a", "b", "c")) {
      nodes.on("a").readyToLead = true;
      eventually().until(() -> nodes.leader().equals("a"));
      nodes.commit("one");

      ReplicaHost leaving = nodes.hostOn("a");
      assertThat(leaving.ask(raft -> leaving.leadership.leave()).join()).isTrue();
      eventually().until(() -> !nodes.leader().equals("a"));
      nodes.stop("a");
      Words a = nodes.start("a");
      nodes.awaitWords("a", "one");
      eventually()
          .during(HandBack.STEADY.plusSeconds(1))
          .until(
              () -> {
                assertThat(a.ledTerm).as("the term of one that is not ready").isZero();
                return true;
              });

      a.readyToLead = true;
      eventually().until(() -> a.ledTerm > 0);
      nodes.commit("two");
    }
  }
}
