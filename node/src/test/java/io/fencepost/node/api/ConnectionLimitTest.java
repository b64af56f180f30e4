package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private static final long AMPLE = 1L << 40;

  @Test
  void theScarcerOfFilesAndHeapSetsIt() {
    assertThat(ConnectionLimit.of(AMPLE, 4_096)).isEqualTo(2_048);
    assertThat(ConnectionLimit.of(128 << 20, AMPLE)).isEqualTo(8_192);
    assertThat(ConnectionLimit.of(AMPLE, AMPLE)).isEqualTo(32_768);
  }

  @Test
  void thisProcessTakesSome() {
    assertThat(ConnectionLimit.ofThisProcess()).isPositive();
  }
}
