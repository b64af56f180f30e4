package io.fencepost.core.reign;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundGapTest {
  @Test
  void roundsLeaveNoGapOnLoopbackAndOneThatGrowsWithTheRoundTrip() {
    RoundGap gap = new RoundGap(500_000);
    assertThat(gap.nanosFor(400_000)).isZero();
    assertThat(gap.nanosFor(4_500_000)).isEqualTo(1_000_000);
    assertThat(gap.nanosFor(1_000_000_000)).isEqualTo(2_000_000);
  }
}
