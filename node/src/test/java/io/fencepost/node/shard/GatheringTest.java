package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatheringTest {
  private static final long MILLI = 1_000_000;

  private final Gathering gathering = new Gathering(100 * MILLI);

  @Test
  void waitsForShardsThatAreBehindUntilTheyHaveCaughtUp() {
    shardsTake(10 * MILLI);
    assertThat(gathering.waitNanos()).isGreaterThan(30 * MILLI);

    shardsTake(MILLI / 10);
    assertThat(gathering.waitNanos()).isEqualTo(2 * MILLI);
  }

  @Test
  void neverWaitsForMoreThanThreeBeats() {
    shardsTake(60_000 * MILLI);

    assertThat(gathering.waitNanos()).isEqualTo(300 * MILLI);
  }

  @Test
  void oneStallHardlyDelaysTheOthers() {
    gathering.noteDelay(60_000 * MILLI);

    assertThat(gathering.waitNanos()).isLessThan(10 * MILLI);
  }

  private void shardsTake(long nanos) {
    for (int answer = 0; answer < 1_000; answer++) {
      gathering.noteDelay(nanos);
    }
  }
}
