package io.fencepost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SilenceWatchTest {
  private final ManualLoop loop = new ManualLoop();
  private boolean owed = true;
  private int pings;
  private boolean gaveUp;
  private final SilenceWatch watch =
      new SilenceWatch(loop, () -> owed, () -> pings++, () -> gaveUp = true);

  @Test
  void aSilentNodeIsPingedAndGivenUpWithinTwoSeconds() {
    watch.start();
    watch.heard();
    loop.advance(Duration.ofSeconds(1));
    assertThat(pings).isEqualTo(1);
    assertThat(gaveUp).isFalse();

    loop.advance(Duration.ofSeconds(1));
    assertThat(gaveUp).isTrue();
  }

  @Test
  void patienceStretchesTheSilence() {
    watch.setPatience(4);
    watch.start();
    loop.advance(Duration.ofSeconds(6));
    assertThat(gaveUp).isFalse();

    loop.advance(Duration.ofSeconds(1));
    assertThat(gaveUp).isTrue();
  }

  @Test
  void aLongWaitForALockGoesOnWhileTheNodeAnswersPings() {
    watch.start();
    for (int answered = 0; answered < 100; answered++) {
      while (pings == answered && !gaveUp) {
        loop.advance(Duration.ofMillis(10));
      }
      watch.heard();
    }
    assertThat(gaveUp).isFalse();
  }

  @Test
  void aPauseOfTheClientItselfIsNotTakenForSilence() {
    watch.start();
    loop.freeze(Duration.ofMinutes(1));
    loop.runDueTasks();
    assertThat(gaveUp).isFalse();
  }

  @Test
  void anIdleConnectionIsLeftAloneUntilItIsUsedAgain() {
    watch.start();
    owed = false;
    loop.advance(Duration.ofMinutes(1));
    assertThat(pings).isZero();

    owed = true;
    watch.start();
    loop.advance(Duration.ofSeconds(2));
    assertThat(gaveUp).isTrue();
  }
}
