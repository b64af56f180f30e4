package io.fencepost.node.shard.warmup;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  /** It throws unless they are. Refused writes would warm the wrong code, and nobody would know. */
  @Test
  void everyRehearsedWriteIsSaved() {
    assertThatNoException().isThrownBy(new Rehearsal(WarmUp.SHORT_ROUNDS)::run);
  }
}
