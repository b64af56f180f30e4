package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpPaceTest {
  private static final long MIB = 1 << 20;

  private final CatchUpPace pace = new CatchUpPace();

  @Test
  void aPeerGainsOnTheLogAtAnyLoadButNotAllAtOnce() {
    for (long live = CatchUpPace.BUSY_BYTES; live < 100 * MIB; live *= 4) {
      pace.beat(live, 7 * MIB);
      assertThat(pace.allows(7 * MIB + 2 * live)).isTrue();
      assertThat(pace.allows(7 * MIB + CatchUpPace.LEAST_BYTES + 4 * live)).isFalse();
    }
  }

  @Test
  void nothingIsHeldBackWhileFewUpdatesPass() {
    pace.beat(MIB, 0);
    pace.beat(CatchUpPace.BUSY_BYTES - 1, 0);
    assertThat(pace.allows(1_000 * MIB)).isTrue();
  }
}
