package io.fencepost.node.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InterruptionsTest {
  private static final long SECOND = 1_000_000_000;

  private final Interruptions interruptions = new Interruptions(0, 0);

  @Test
  void aShortStallIsNoneAndALongOneCountsOnce() {
    assertThat(interruptions.until(SECOND, 1_000)).isZero();
    assertThat(interruptions.until(4 * SECOND, 1_000)).isOne();
    assertThat(interruptions.until(5 * SECOND, 2_000)).isOne();
  }

  @Test
  void soDoesALeapOfTheWallClockEitherWay() {
    assertThat(interruptions.until(1, 60_000)).isOne();
    assertThat(interruptions.until(2, 0)).isEqualTo(2);
  }
}
