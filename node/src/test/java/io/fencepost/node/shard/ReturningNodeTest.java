package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.core.Shard;
import io.fencepost.protocol.BeginHistoryResponse;
import io.fencepost.protocol.ReplicaReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;

/** Nodes come and go while an override is made, and after it. */
class ReturningNodeTest extends HistoryFixture {
  /** Several elections long. */
  private static final Duration A_WHILE = Duration.ofSeconds(2);

  private static final List<String> B_AND_C = List.of("b", "c");

  @Test
  void aSilentNodeThatReturnsIsNotHeardInMidOverrideAndIsSentNothingUntilItKnowsOfIt()
      throws IOException {
    long before = countTo(2, LOW);
    stop("a", "b", "c");
    start("b", "c");

    override.cutShort(B_AND_C);
    restart("b");
    restart("c");
    start("a");
    forAWhile(() -> LocalShards.FOUNDERS.forEach(this::assertThatItWaits));

    override.run(B_AND_C);
    assertThat(countTo(3, LOW)).isGreaterThan(before + Shard.FORGOTTEN_TOKENS);
    forAWhile(() -> assertThatItWaits("a"));
    cluster.on("a").orElseThrow().adopt(override.charter());
    assertThatAloneItHas("a", 3);
  }

  @Test
  void aSilentLeaderThatCallsAllTheSameGetsNoVoteAndNoAcknowledgement() {
    String leader = eventually().until(() -> nodesThatServe(LOW), it -> it.size() == 1).get(0);
    ThrowingRunnable servesNothing =
        () -> {
          assertThat(ask(leader, Counters.write(LOW, 9)).hasSaved())
              .as("saved by the silent node")
              .isFalse();
          assertThat(nodesThatServe(LOW)).doesNotContain(leader);
        };

    override.run(
        cluster.running().stream().filter(it -> !it.equals(leader)).toList(),
        () -> forAWhile(servesNothing));

    countTo(2, LOW);
    forAWhile(servesNothing);
    cluster.on(leader).orElseThrow().adopt(override.charter());
    assertThatAloneItHas(leader, 2);
  }

  @Test
  void anOverrideDoesNotGoOnWithoutANodeThatAnswersTheOperator() throws IOException {
    stop("c");
    countTo(2, LOW);
    wipe("b");
    start("b", "c");

    BeginHistoryResponse outcome = override.run(LocalShards.FOUNDERS, () -> stop("a"));

    assertThat(nodesThatServe(LOW)).as("the nodes that go on").isEmpty();
    assertThat(outcome.getUnheardList()).as("the unheard nodes").containsExactly("a");
    start("a");
    assertThat(countOf(LOW)).isEqualTo(2);
  }

  @Test
  void oneNodeOfThreeCannotOverrideByItself() {
    stop("b", "c");

    assertThatThrownBy(() -> override.run(List.of("a")), "an override by one node")
        .hasMessageContaining("Too few nodes answer");
    assertThat(override.charter().getOverridesList()).isEmpty();
  }

  /** The second leaves the shard's history as it is. */
  @Test
  void aNodeThatMissedTwoOverridesIsNoLostDisk() throws IOException {
    stop("a");
    restart("b");
    override.run(B_AND_C);
    countTo(2, LOW);
    override.run(B_AND_C);

    restart("b");
    start("a");

    assertThatAloneItHas("a", 2);
  }

  private void assertThatAloneItHas(String node, int count) {
    eventually()
        .alias(node + " to take part in the new history")
        .until(() -> cluster.replica(node, 0).filter(it -> it.getHistory() != 0).isPresent());
    cluster.awaitWhole(node, 0);
    move(0, node);
    assertThat(countOf(LOW)).isEqualTo(count);
  }

  private void assertThatItWaits(String node) {
    ReplicaReport replica = cluster.replica(node, 0).orElseThrow();
    assertThat(replica.getRole()).as("the role of a replica").isEqualTo(ReplicaReport.Role.WAITING);
    assertThat(replica.getHistory()).isZero();
  }

  private static void forAWhile(ThrowingRunnable check) {
    eventually().during(A_WHILE).failFast(check).until(() -> true);
  }
}
