package io.fencepost.node.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.fitness.SpareTime;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  private static final int ENTRY_BYTES = 1_000;

  private long nowNanos = 1_000_000_000;
  private final SpareTime spareTime = new SpareTime(() -> nowNanos);
  private final CatchUp catchUp = new CatchUp(spareTime);

  @Test
  void withNoTimeToSpareAReplicaStillGainsOnTheLog() {
    spareTime.spend(1L << 30);

    assertThat(takenAt(100)).isEqualTo(150);
    assertThat(takenAt(110)).isEqualTo(15);
    assertThat(takenAt(1_000_000)).isEqualTo(CatchUp.MOST_SAVED_ENTRIES);
  }

  @Test
  void whatItTakesBeyondThatUsesUpTheNodesSpareTime() {
    assertThat(takenAt(100)).isGreaterThan(10_000);
    assertThat(spareTime.isLeft()).isFalse();
  }

  @Test
  void aShardThatStandsStillHoldsNobodyBack() {
    spareTime.spend(1L << 30);
    takenAt(100);
    assertThat(catchUp.mayGoOn(100, nowNanos)).isFalse();

    assertThat(catchUp.mayGoOn(100, nowNanos + CatchUp.STANDSTILL_NANOS)).isTrue();
  }

  private int takenAt(long commitIndex) {
    int taken = 0;
    for (; catchUp.mayGoOn(commitIndex, nowNanos); taken++) {
      catchUp.took(1, ENTRY_BYTES);
    }
    return taken;
  }
}
