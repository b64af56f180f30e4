package io.fencepost.harness.crew;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class FarClockTest {
  private static final long SECOND = 1_000_000;

  private final FarClock clock = new FarClock();

  @Test
  void aClockThatIsAnHourAheadAndDriftsIsFollowedWithinTheStatedError() {
    for (long near = 0; near < 1800 * SECOND; near += SECOND / 10) {
      boolean isCongested = near > 600 * SECOND && near < 612 * SECOND;
      long outMicros = isCongested ? 80_000 : 300;
      clock.record(near, far(near + outMicros), near + outMicros + 100);
    }

    LongUnaryOperator toNear = clock.toNear();
    assertThat(clock.errorMicros()).isLessThan(2_000);
    for (long near = 0; near < 1800 * SECOND; near += SECOND) {
      assertThat(toNear.applyAsLong(far(near))).isCloseTo(near, within(clock.errorMicros()));
    }
  }

  /** Gains 50 parts in a million. */
  private static long far(long near) {
    return 3600 * SECOND + near + near / 20_000;
  }
}
