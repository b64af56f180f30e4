package io.fencepost.node.fitness;

import static io.fencepost.node.fitness.Finding.Handicap.DATABASE;
import static io.fencepost.node.fitness.Finding.Handicap.NONE;
import static io.fencepost.node.fitness.SimulatedDatabase.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.fitness.SimulatedNodes.Node;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader moves only for a database that most of its peers demonstrably reach. */
@ParameterizedClass
@CsvSource({"3, 1", "3, 2", "3, 3", "4, 4", "5, 5", "5, 6", "12, 7", "24, 8"})
class SharedDatabaseTest {
  private static final double PROMPT = 0.005;

  private final SimulatedNodes nodes;
  private final SimulatedDatabase lab;

  SharedDatabaseTest(int count, int seed) {
    nodes = new SimulatedNodes(seed, count);
    lab = new SimulatedDatabase(nodes);
  }

  @Test
  void aQueueThatIsLongForAllMovesNothing() {
    for (double longest : List.of(2.0, 4.0, 8.0, 12.0)) {
      assertMovesNothing(40, node -> nodes.random.nextDouble(longest / 4, longest));
    }
  }

  @Test
  void aQueueWhoseLoadFollowsTheLeadersMovesNothing() {
    assertMovesNothing(120, node -> PROMPT + lab.loadOf(node) * nodes.random.nextDouble(1, 7));
  }

  @Test
  void answersThatAreNowAndThenVeryLateMoveNothing() {
    assertMovesNothing(120, node -> nodes.random.nextInt(8) == 0 ? 7 : PROMPT);
  }

  @Test
  void aServerThatRefusesMostCallsMovesNothing() {
    assertMovesNothing(120, node -> nodes.random.nextInt(8) == 0 ? PROMPT : -1);
  }

  @Test
  void outagesAndRestartsMoveNothingThoughEachNodeGetsOverThemInItsOwnTime() {
    for (int seconds : List.of(1, 2, 4, 12, 40)) {
      long endNanos = nodes.nowNanos() + seconds * 1_000_000_000L;
      // TCP resends ever more rarely.
      assertMovesNothing(
          seconds, node -> (endNanos - nodes.nowNanos()) / 1e9 + nodes.random.nextDouble(seconds));
      assertMovesNothing(45, node -> PROMPT);
      assertMovesNothing(seconds, node -> -1);
      assertMovesNothing(45, node -> PROMPT);
    }
  }

  @Test
  void aNodeThatAloneIsCutIsFoundAndStaysAwayUntilItReachesTheDatabase() {
    cut(List.of(nodes.first));
    nodes.pass(7);
    assertThat(nodes.first.changes).containsExactly(DATABASE);

    lab.seconds = node -> NEVER;
    nodes.pass(60);
    assertThat(nodes.first.changes).as("In an outage for all").containsExactly(DATABASE);

    cut(List.of());
    nodes.pass(25);
    assertThat(nodes.first.changes).containsExactly(DATABASE, NONE);
    assertThat(nodes.others()).allMatch(node -> node.changes.isEmpty());
  }

  @Test
  void aCutIsFoundAlsoIfTheDatabaseOftenKeepsAllWaitingAMoment() {
    lab.seconds =
        node -> node.equals(nodes.first) ? NEVER : nodes.random.nextInt(20) == 0 ? 1.5 : PROMPT;
    nodes.pass(20);

    assertThat(nodes.first.changes).containsExactly(DATABASE);
  }

  @Test
  void aCutThatOutlastsAnOutageForAllIsFound() {
    assertMovesNothing(60, node -> NEVER);
    cut(List.of(nodes.first));
    nodes.pass(50);

    assertThat(nodes.first.changes).containsExactly(DATABASE);
  }

  @Test
  void nodesWithoutShardsNeedBearNoWitness() {
    lab.withoutShards.addAll(nodes.all.subList(3, nodes.all.size()));
    nodes.pass(3);
    cut(List.of(nodes.first));
    nodes.pass(10);

    assertThat(nodes.first.changes).containsExactly(DATABASE);
  }

  @Test
  void aCutOfMostMovesNothing() {
    cut(nodes.all.subList(0, nodes.all.size() / 2 + 1));
    assertMovesNothing(60, lab.seconds);
  }

  @Test
  void theUnfitStayAMinorityIfTheirFaultsComeTogether() {
    assertMinorityWhenTheSlowFollowAfter(2);
  }

  @Test
  void theUnfitStayAMinorityIfTheirFaultsComeInTurn() {
    assertMinorityWhenTheSlowFollowAfter(20);
  }

  private void assertMinorityWhenTheSlowFollowAfter(int seconds) {
    int each = (nodes.all.size() - 1) / 2;
    cut(nodes.all.subList(0, each));
    nodes.pass(seconds);
    nodes.all.subList(each, 2 * each).forEach(node -> node.syncMillis = 150);

    for (int look = 0; look < 600; look++) {
      nodes.pass(0.1);
      assertThat(nodes.all)
          .filteredOn(node -> node.handicap() != NONE)
          .hasSizeLessThanOrEqualTo(each);
    }
  }

  private void cut(List<Node> victims) {
    lab.seconds = node -> victims.contains(node) ? NEVER : PROMPT;
  }

  private void assertMovesNothing(double seconds, ToDoubleFunction<Node> callSeconds) {
    lab.seconds = callSeconds;
    nodes.pass(seconds);
    assertThat(nodes.all).flatMap(node -> node.changes).isEmpty();
  }
}
