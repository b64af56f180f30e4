package io.fencepost.node.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.fitness.SpareTime;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  private static final int ENTRY_BYTES = 1_024;

  private long nowNanos = 1_000_000_000;
  private final SpareTime spareTime = new SpareTime(() -> nowNanos);
  private long loggedBytes;
  private long commitIndex;
  private final CatchUp catchUp = new CatchUp(spareTime, () -> loggedBytes);

  @Test
  void withNoTimeToSpareAReplicaStillGainsOnTheLog() {
    spareTime.spend(1L << 30);

    assertThat(takenAfter(100, ENTRY_BYTES)).isEqualTo(100 * CatchUp.EARNED_BY_A_BYTE);
    assertThat(takenAfter(10, ENTRY_BYTES)).isEqualTo(10 * CatchUp.EARNED_BY_A_BYTE);
    assertThat(takenAfter(1_000_000, ENTRY_BYTES))
        .isEqualTo(CatchUp.MOST_SAVED_BYTES / ENTRY_BYTES);
  }

  @Test
  void itGainsAsMuchOnALeaderThatMakesFewAndLargeEntries() {
    spareTime.spend(1L << 30);

    assertThat(takenAfter(2, 50 * ENTRY_BYTES)).isEqualTo(100 * CatchUp.EARNED_BY_A_BYTE);
  }

  @Test
  void whatItTakesBeyondThatUsesUpTheNodesSpareTime() {
    assertThat(takenAfter(100, ENTRY_BYTES)).isGreaterThan(10_000);
    assertThat(spareTime.isLeft()).isFalse();
  }

  @Test
  void aShardThatStandsStillHoldsNobodyBack() {
    spareTime.spend(1L << 30);
    takenAfter(100, ENTRY_BYTES);
    assertThat(catchUp.mayGoOn(100, nowNanos)).isFalse();

    assertThat(catchUp.mayGoOn(100, nowNanos + CatchUp.STANDSTILL_NANOS)).isTrue();
  }

  private int takenAfter(int newEntries, long bytesOfEach) {
    commitIndex += newEntries;
    loggedBytes += newEntries * bytesOfEach;
    int taken = 0;
    for (; catchUp.mayGoOn(commitIndex, nowNanos); taken++) {
      catchUp.took(ENTRY_BYTES);
    }
    return taken;
  }
}
