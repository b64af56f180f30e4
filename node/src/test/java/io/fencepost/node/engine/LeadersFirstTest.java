package io.fencepost.node.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeadersFirstTest {
  private static final long PAUSE_NANOS = LeadersFirst.LONGEST_PAUSE.toNanos();

  @Test
  void followersWaitOnlyForAsLongAsALeaderGetsOn() {
    long nowNanos = -5;
    LeadersFirst order = new LeadersFirst(nowNanos);
    assertThat(order.letsFollowersCatchUp(nowNanos)).isTrue();

    for (int step = 0; step < 10; step++) {
      order.leaderReplayed(nowNanos);
      nowNanos += PAUSE_NANOS - 1;
      assertThat(order.letsFollowersCatchUp(nowNanos)).isFalse();
    }

    assertThat(order.letsFollowersCatchUp(nowNanos + 1)).isTrue();
  }
}
