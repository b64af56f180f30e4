package io.fencepost.node.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Fitness;
import io.fencepost.raft.NodeId;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LineupTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final List<NodeId> CHARTER = List.of(A, B, C);
  private static final Map<NodeId, Fitness> MIXED =
      Map.of(A, Fitness.SLOW, B, Fitness.DEMOTED, C, Fitness.FIT);

  @Test
  void equalsKeepTheChartersOrder() {
    Lineup lineup = Lineup.of(CHARTER, A, node -> Fitness.DEMOTED, node -> true);
    assertThat(lineup).isEqualTo(new Lineup(CHARTER, List.of(), true));
  }

  @Test
  void nobodyAsksForTheShardOfASlowNode() {
    Function<NodeId, Fitness> onlyAIsSlow = node -> node.equals(A) ? Fitness.SLOW : Fitness.FIT;
    assertThat(CHARTER)
        .noneMatch(self -> Lineup.of(CHARTER, self, onlyAIsSlow, node -> true).asksForLead());
  }

  @Test
  void aSlowNodeLetsTheOthersElectOnlyIfTheyCanWithoutIt() {
    Lineup whole = Lineup.of(CHARTER, A, MIXED::get, node -> true);
    assertThat(whole.succession()).containsExactly(C, B, A);
    assertThat(whole.fitterAreMajority(node -> true)).isTrue();

    Lineup withoutC = Lineup.of(CHARTER, A, MIXED::get, B::equals);
    assertThat(withoutC.fitter()).containsExactly(B);
    assertThat(withoutC.fitterAreMajority(node -> true)).isFalse();
  }

  @Test
  void eachHandOverThatFailsDoublesTheWaitForTheNext() {
    HandOver handOver = new HandOver();
    long waitNanos = HandOver.FIRST_WAIT.toNanos();
    handOver.offered(0);
    assertThat(handOver.isOverdue(HandOver.GRACE.toNanos() - 1)).isFalse();
    assertThat(handOver.isOverdue(HandOver.GRACE.toNanos())).isTrue();
    handOver.offered(waitNanos);
    assertThat(handOver.mayOffer(3 * waitNanos - 1)).isFalse();
    assertThat(handOver.mayOffer(3 * waitNanos)).isTrue();
  }
}
