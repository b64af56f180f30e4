package io.fencepost.node.fitness;

import static io.fencepost.node.fitness.Finding.Handicap.DATABASE;
import static io.fencepost.node.fitness.Finding.Handicap.DISK;
import static io.fencepost.node.fitness.Finding.Handicap.LINKS;
import static io.fencepost.node.fitness.Finding.Handicap.NONE;
import static io.fencepost.node.fitness.Finding.Handicap.OPERATOR;
import static io.fencepost.node.fitness.Finding.Handicap.PROCESSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.fitness.Finding.Handicap;
import io.fencepost.node.fitness.SimulatedNodes.Node;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FitnessTest {
  private static final int SEEDS = Integer.getInteger("fitness.seeds", 10);

  @Test
  void aNodeThatAloneIsSlowIsFoundWithinFourSecondsAndReturnsOnceWell() {
    assertFoundAndCured(DISK, node -> node.syncMillis = 150, node -> node.syncMillis = 1);
    assertFoundAndCured(LINKS, node -> node.linkMillis = 200, node -> node.linkMillis = 1);
    assertFoundAndCured(PROCESSOR, FitnessTest::starve, node -> node.processorShare = 1);
    assertFoundAndCured(OPERATOR, node -> node.demoted = true, node -> node.demoted = false);
  }

  @Test
  void aMildlySlowLinkIsFoundThoughEveryNodeHasSomeLongTurns() {
    forEachSeed(
        nodes -> {
          nodes.all.forEach(node -> node.longTurnMillis = 34);
          nodes.first.linkMillis = 53;
          nodes.pass(5);
          assertThat(nodes.first.handicap()).isEqualTo(LINKS);
          nodes.pass(40);
          assertThat(nodes.first.changes).containsExactly(LINKS);
          assertThat(nodes.others()).allMatch(node -> node.changes.isEmpty());
        });
  }

  @Test
  void aNodeWhoseLinksQueueKeepsItsShardsUntilItsPeersHaveRoom() {
    forEachSeed(
        nodes -> {
          nodes.all.forEach(node -> node.behindMillis = 3_000);
          nodes.first.linkMillis = 200;
          nodes.pass(60);
          assertThat(nodes.all).allMatch(node -> node.changes.isEmpty());

          nodes.others().forEach(node -> node.behindMillis = 0);
          nodes.pass(4);
          nodes.others().forEach(node -> node.behindMillis = 3_000);
          nodes.pass(60);
          assertThat(nodes.first.changes).containsExactly(LINKS);
        });
  }

  @Test
  void noiseAndSinglePausesMoveNobody() {
    assertNobodyMoves(
        nodes -> {
          for (long millis = 100; millis < 30_000; millis *= 2) {
            nodes.first.nextPauseMillis = millis;
            nodes.pass(40);
          }
        });
  }

  @Test
  void nodesThatAreAllSlowMoveNobodyEvenIfEachInItsOwnWay() {
    assertNobodyMoves(nodes -> nodes.all.forEach(node -> node.syncMillis = 150));
    assertNobodyMoves(nodes -> nodes.all.forEach(node -> node.linkMillis = 100));
    assertNobodyMoves(nodes -> nodes.all.forEach(FitnessTest::starve));
    assertNobodyMoves(
        nodes -> {
          starve(nodes.first);
          nodes.others().forEach(node -> node.syncMillis = 200);
        });
  }

  @Test
  void aNodeThatIsBehindWithItsProcessorToItselfIsOnlyBusyOrCold() {
    assertNobodyMoves(
        nodes -> {
          nodes.first.behindMillis = 3_000;
          nodes.first.turnMillis = 200;
          nodes.pass(1);
          assertThat(nodes.first.condition.copes()).isFalse();
        });
  }

  @Test
  void onEquallyCrowdedMachinesTheBusiestNodeKeepsItsShards() {
    assertNobodyMoves(
        nodes -> {
          nodes.all.forEach(node -> node.processorShare = 0.3);
          nodes.first.behindMillis = 3_000;
        });
  }

  @Test
  void aNodeStaysAwayWhileItsHostTakesItsProcessorThoughItKeepsUpAsAFollower() {
    forEachSeed(
        nodes -> {
          starve(nodes.first);
          nodes.pass(5);
          nodes.first.behindMillis = 0;
          nodes.pass(60);
          assertThat(nodes.first.changes).containsExactly(PROCESSOR);
        });
  }

  @Test
  void aNodeAtTheLimitDoesNotFlap() {
    forEachSeed(
        nodes -> {
          nodes.first.syncMillis = 40;
          nodes.pass(300);
          assertThat(nodes.first.changes).containsExactly(DISK);
        });
  }

  @Test
  void aFaultThatShowsOnlyUnderLoadIsTriedEverMoreRarely() {
    forEachSeed(
        nodes -> {
          nodes.first.congestionMillis = 500;
          nodes.pass(400);
          List<Long> seconds = nodes.first.changeSeconds;
          assertThat(seconds).hasSize(7);
          assertThat(seconds.get(1) - seconds.get(0)).isBetween(10L, 14L);
          assertThat(seconds.get(3) - seconds.get(2)).isBetween(30L, 34L);
          assertThat(seconds.get(5) - seconds.get(4)).isBetween(90L, 94L);
        });
  }

  @Test
  void aNodeThatIsSlowedByAnothersShardsGetsThatOneBackAndKeepsItsOwn() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SimulatedNodes nodes = putFirstOnProbation(seed);
      Node second = nodes.all.get(1);

      second.syncMillis = 150;
      nodes.pass(5);
      assertThat(nodes.first.handicap()).isEqualTo(NONE);
      nodes.pass(4);
      second.syncMillis = 1;
      nodes.pass(30);

      assertThat(second.changes).isEmpty();
    }
  }

  @Test
  void aNodeThatStaysSlowOnceTheOtherIsBackTakesItsPlace() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SimulatedNodes nodes = putFirstOnProbation(seed);

      nodes.all.get(1).syncMillis = 150;
      nodes.pass(14);

      assertThat(nodes.all).extracting(Node::handicap).containsExactly(NONE, DISK, NONE);
    }
  }

  /** It has relapsed, and so has half a minute to wait. */
  private static SimulatedNodes putFirstOnProbation(int seed) {
    SimulatedNodes nodes = new SimulatedNodes(seed, 3);
    nodes.first.congestionMillis = 500;
    nodes.pass(21);
    nodes.first.congestionMillis = 0;
    assertThat(nodes.first.changes).containsExactly(LINKS, NONE, LINKS);
    return nodes;
  }

  @Test
  void relapsesAreForgivenAfterALongTimeInGoodHealth() {
    SimulatedNodes nodes = new SimulatedNodes(1, 3);
    for (int bout = 0; bout < 2; bout++) {
      nodes.first.syncMillis = 150;
      nodes.pass(5);
      nodes.first.syncMillis = 1;
      nodes.pass(14);
      assertThat(nodes.first.changes).hasSize(2 * bout + 2);
      nodes.pass((double) Judge.FORGIVEN_AFTER.toSeconds());
    }
  }

  @Test
  void timeOutsFollowASlowNodeOnlyOnceAMajorityNeedsIt() {
    SimulatedNodes nodes = new SimulatedNodes(1, 3);
    Node healthy = nodes.all.get(2);
    nodes.first.syncMillis = 300;
    nodes.first.turnMillis = 400;
    nodes.pass(5);
    assertThat(healthy.condition.roundNanos()).isLessThan(20_000_000);
    assertThat(healthy.checkup.hiccupMillis()).isLessThan(150);

    nodes.all.get(1).dead = true;
    nodes.pass(0.2);
    assertThat(healthy.condition.roundNanos()).isGreaterThan(250_000_000);
    assertThat(healthy.checkup.hiccupMillis()).isGreaterThan(400);
  }

  @Test
  void aDatabaseCountsOnlyIfMostPeersHaveHadAnAnswerSinceThisNodeAskedInVain() {
    SimulatedNodes nodes = new SimulatedNodes(1, 3);
    Condition peer = nodes.all.get(1).condition;
    nodes.first.condition.hearOfDatabasesFrom(figures -> figures.putMissedMs("lab", 5_000));
    peer.hearOfDatabasesFrom(figures -> figures.putAnsweredMs("lab", 5_500).putAnsweredMs("x", 0));
    nodes.pass(5);
    assertThat(nodes.first.changes).isEmpty();

    peer.hearOfDatabasesFrom(figures -> figures.putAnsweredMs("lab", 100));
    nodes.pass(5);
    assertThat(nodes.first.changes).as("With one witness of two").isEmpty();

    nodes.all.get(2).condition.hearOfDatabasesFrom(figures -> figures.putAnsweredMs("lab", 100));
    nodes.pass(60);
    assertThat(nodes.first.changes).containsExactly(DATABASE);
    assertThat(nodes.first.condition.finding().why()).contains("lab");

    nodes.first.condition.hearOfDatabasesFrom(figures -> {});
    nodes.pass(12);
    assertThat(nodes.first.handicap()).isEqualTo(NONE);
  }

  @Test
  void onAFullNetworkNobodyBlamesTheDatabasesThatItHappensToMiss() {
    assertNobodyMoves(
        nodes -> {
          for (int node = 0; node < nodes.all.size(); node++) {
            String missed = "db-" + node;
            nodes
                .all
                .get(node)
                .condition
                .hearOfDatabasesFrom(
                    figures -> {
                      nodes.all.forEach(
                          it -> figures.putAnsweredMs("db-" + nodes.all.indexOf(it), 0));
                      figures.putAnsweredMs(missed, 60_000).putMissedMs(missed, 50_000);
                    });
          }
        });
  }

  @Test
  void aStarvedNodeTakesShardsOnlyFromPeersThatAreMuchFurtherBehind() {
    SimulatedNodes nodes = new SimulatedNodes(1, 3);
    nodes.all.forEach(FitnessTest::starve);
    nodes.first.behindMillis = 300;
    nodes.pass(2);
    assertThat(nodes.first.condition.copes()).isFalse();

    nodes.others().forEach(node -> node.behindMillis = 2_000);
    nodes.pass(2);
    assertThat(nodes.first.condition.copes()).isTrue();
  }

  private static void starve(Node node) {
    node.processorShare = 0.6;
    node.behindMillis = 400;
  }

  private static void assertFoundAndCured(
      Handicap expected, Consumer<Node> fault, Consumer<Node> cure) {
    forEachSeed(
        nodes -> {
          fault.accept(nodes.first);
          nodes.pass(4);
          assertThat(nodes.first.handicap()).isEqualTo(expected);
          nodes.pass(40);
          assertThat(nodes.first.changes).containsExactly(expected);
          cure.accept(nodes.first);
          nodes.pass(14);
          assertThat(nodes.first.changes).containsExactly(expected, NONE);
          assertThat(nodes.others()).allMatch(node -> node.changes.isEmpty());
        });
  }

  private static void assertNobodyMoves(Consumer<SimulatedNodes> story) {
    forEachSeed(
        nodes -> {
          story.accept(nodes);
          nodes.pass(60);
          assertThat(nodes.all).allMatch(node -> node.changes.isEmpty());
        });
  }

  private static void forEachSeed(Consumer<SimulatedNodes> story) {
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(new SimulatedNodes(seed, seed % 3 == 0 ? 5 : 3))
          .as("seed %d", seed)
          .satisfies(story);
    }
  }
}
