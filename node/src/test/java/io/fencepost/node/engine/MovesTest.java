package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.Split;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves that placement would ask for. The shard begins on a, b and c. */
class MovesTest {
  private static final List<String> ALL = List.of("a", "b", "c", "d");

  @TempDir Path root;
  private final CompletableFuture<Void> copyMayEnd = new CompletableFuture<>();
  private LocalEngines nodes;

  @BeforeEach
  void found() {
    nodes = new LocalEngines(root, "a", "b", "c");
    nodes.commit("one");
    List.of("a", "b", "c").forEach(node -> nodes.awaitWords(node, "one"));
  }

  @AfterEach
  void stop() {
    copyMayEnd.complete(null);
    nodes.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMoveGoesOnThoughEveryNodeStopsAsSoonAsTheMembersChange(boolean ofTheLeader) {
    List<String> voters = allBut(ofTheLeader ? nodes.leader() : nodes.followers().get(0));
    List<String> written = new ArrayList<>(List.of("one"));
    nodes.start("d");
    for (boolean done = false; !done; ) {
      long before = latestChange();
      done =
          eventually()
              .until(() -> stepTowards(voters), step -> step.getDone() || latestChange() != before)
              .getDone();
      ALL.forEach(nodes::stop);
      ALL.forEach(nodes::start);
      written.add("after stop " + written.size());
      nodes.commit(written.get(written.size() - 1));
    }

    voters.forEach(node -> nodes.awaitWords(node, written.toArray(String[]::new)));
    assertThat(nodes.report(nodes.leader()).getVotersList()).isEqualTo(voters);
  }

  @Test
  void aMoveThatIsAbandonedDeletesItsLearnerAndMeanwhileNoSplitHolds() {
    String leader = nodes.leader();
    List<Member> founders = nodes.on(leader).log.votersForSplit().orElseThrow();
    Words follower = nodes.on(nodes.followers().get(0));
    assertThat(follower.log.votersForSplit()).isEmpty();
    List<Boolean> splitsHold = new CopyOnWriteArrayList<>();
    follower.onEntry =
        index ->
            splitsHold.add(
                follower.log.hasMembersAt(
                    index, Split.newBuilder().addAllVoters(founders).build()));
    nodes.commit("before");
    nodes.snapshot(leader);

    Words learner = nodes.start("d");
    learner.check = copyMayEnd::join;
    List<String> voters = allBut(nodes.followers().get(1));
    eventually().until(() -> stepTowards(voters).getWaiting().equals("d to catch up"));
    eventually().until(() -> learner.checks.get() > 0);
    assertThat(nodes.on(leader).log.votersForSplit()).isEmpty();
    nodes.commit("with a learner");
    nodes.move("a", "b", "c");
    copyMayEnd.complete(null);
    nodes.commit("abandoned");

    eventually().until(() -> learner.removed);
    nodes.move(voters.toArray(String[]::new));
    nodes.commit("moved");
    eventually()
        .untilAsserted(() -> assertThat(splitsHold).containsExactly(true, false, true, false));
    nodes.awaitWords("d", "one", "before", "with a learner", "abandoned", "moved");
  }

  @Test
  void aNodeThatIsDownIsNotMadeALearnerAndOnceADeadVoterIsReplacedNobodyWaitsForIt() {
    String dead = nodes.followers().get(0);
    List<String> voters = allBut(dead);
    eventually().until(() -> stepTowards(voters).getWaiting().equals("[d] to answer"));
    assertThat(nodes.report(nodes.leader()).getLearnersList()).isEmpty();

    nodes.stop(dead);
    nodes.start("d");
    eventually().until(() -> stepTowards(voters).getDone());
    voters.forEach(nodes::stop);
    voters.forEach(nodes::start);
    nodes.commit("two");
    voters.forEach(node -> nodes.awaitWords(node, "one", "two"));
  }

  private ReshapeResponse stepTowards(List<String> voters) {
    return nodes.on(nodes.leader()).log.moveTowards(voters).join();
  }

  private long latestChange() {
    return nodes.hostOn(nodes.leader()).status().latest().index();
  }

  private static List<String> allBut(String leaving) {
    return ALL.stream().filter(node -> !node.equals(leaving)).toList();
  }
}
