package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Time goes in ticks of 100 ms, and the leader commits one entry in each. */
class ProgressTest {
  private final Progress progress = new Progress(0);

  @Test
  void aFollowerThatKeepsUpAsksForTheLeadEverMoreRarely() {
    assertThat(takeOversWhenReplayed(tick -> tick - 1)).containsExactly(31L, 91L, 211L, 451L);
  }

  @Test
  void aFollowerThatStaysASecondBehindNeverAsks() {
    assertThat(takeOversWhenReplayed(tick -> tick - 10)).isEmpty();
    assertThat(progress.isKeepingUp()).isFalse();
  }

  @Test
  void aLeaderThatWasFrozenDoesNotCountThatTimeAsKeepingUp() {
    progress.leading(nanos(1));
    progress.following(nanos(80), 1, 1);
    assertThat(progress.shouldTakeOver(nanos(80))).isFalse();
  }

  @Test
  void aStallIsReportedOnceEveryTenSeconds() {
    assertThat(
            LongStream.rangeClosed(1, 250)
                .filter(tick -> progress.hasStalled(nanos(tick), true, 0)))
        .containsExactly(100L, 200L);
  }

  @Test
  void anIdleOrSlowStreamIsNoStall() {
    assertThat(
            LongStream.rangeClosed(1, 250)
                .filter(tick -> progress.hasStalled(nanos(tick), false, 0)))
        .isEmpty();
    assertThat(
            LongStream.rangeClosed(251, 500)
                .filter(tick -> progress.hasStalled(nanos(tick), true, tick / 50)))
        .isEmpty();
  }

  private List<Long> takeOversWhenReplayed(LongUnaryOperator replayedAt) {
    List<Long> asked = new ArrayList<>();
    for (long tick = 1; tick <= 600; tick++) {
      progress.following(nanos(tick), tick, replayedAt.applyAsLong(tick));
      if (progress.shouldTakeOver(nanos(tick))) {
        asked.add(tick);
      }
    }
    return asked;
  }

  private static long nanos(long tick) {
    return Duration.ofMillis(100 * tick).toNanos();
  }
}
