package io.fencepost.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A stall that has ended slows no later election. */
class PastStallTest extends Scene {
  @Test
  void disksThatAllHungLeaveNoLongTimeOutsBehind() {
    begin(3, RaftSettings.DEFAULTS);
    stall(List.of(a, b, c), 300_000);

    stage.pass(2_000);

    assertThat(leaders()).hasSize(1);
    assertThatALossHealsAtOnce();
  }

  @Test
  void theNextLossHealsAsOnAFreshClusterAfterACalmTime() {
    begin(3, RaftSettings.DEFAULTS);
    // The one whose disk works cannot tell this from peers that are very slow.
    stall(List.of(b, c), 300_000);
    for (int second = 0; second < 600 && leaders().isEmpty(); second++) {
      stage.pass(1_000);
    }

    for (int loss = 0; loss < 3; loss++) {
      for (int second = 0; second < 15; second++) {
        stage.commit(leaders().get(0), "calm-" + loss + "-" + second);
        stage.pass(1_000);
      }
      assertThatALossHealsAtOnce();
      stage.heal();
      stage.pass(1_000);
    }
  }

  private void assertThatALossHealsAtOnce() {
    Actor lost = leaders().get(0);
    stage.isolate(lost);
    stage.pass(2_000);
    assertThat(leaders()).anyMatch(it -> !it.equals(lost));
  }

  private void stall(List<Actor> stalled, int millis) {
    stalled.forEach(it -> it.diskStalls = true);
    a.propose("x");
    stage.pass(millis);
    stalled.forEach(it -> it.diskStalls = false);
    stage.settle();
  }

  private List<Actor> leaders() {
    return List.of(a, b, c).stream().filter(it -> it.role() == Role.LEADER).toList();
  }
}
