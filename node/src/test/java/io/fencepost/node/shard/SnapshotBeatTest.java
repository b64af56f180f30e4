package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotBeatTest {
  private static final int MOST_BYTES = 1 << 20;
  private static final int LEAST_BYTES = MOST_BYTES / SnapshotBeat.LEAST_PART;
  private static final long LONGEST_NANOS = SnapshotBeat.LONGEST.toNanos();

  private final SnapshotBeat beat = new SnapshotBeat(MOST_BYTES);

  @Test
  void aBusyShardTakesOneAfterTheMostBytes() {
    assertThat(beat.isDueAfter(MOST_BYTES - 1, 0)).isFalse();
    assertThat(beat.isDueAfter(1, 0)).isTrue();
  }

  @Test
  void aSlowerOneTakesItOnceItsOldestEntryIsOld() {
    assertThat(beat.isDueAfter(LEAST_BYTES, 0)).isFalse();
    assertThat(beat.isDueAfter(1, LONGEST_NANOS / 2)).isFalse();
    assertThat(beat.isDueAfter(1, LONGEST_NANOS)).isTrue();

    beat.taken();
    assertThat(beat.isDueAfter(LEAST_BYTES, 5 * LONGEST_NANOS)).isFalse();
  }

  @Test
  void aFewEntriesAreNotWorthOne() {
    beat.isDueAfter(1, 0);

    assertThat(beat.isDueAfter(LEAST_BYTES - 2, 100 * LONGEST_NANOS)).isFalse();
  }
}
