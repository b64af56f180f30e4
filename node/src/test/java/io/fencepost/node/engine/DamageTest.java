package io.fencepost.node.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.Shard;
import io.fencepost.raft.Contradiction;
import io.fencepost.raft.Position;
import org.junit.jupiter.api.Test;

class DamageTest {
  @Test
  void aContradictedReplicaIsRebuiltOnlyIfAnOverrideGaveItsEntriesUp() {
    Position last = new Position(3, 20);

    assertThat(Damage.in(new Contradiction(new Position(Shard.FORGOTTEN_TERMS, 10), last)))
        .isPresent();
    assertThat(Damage.in(new Contradiction(new Position(9, 10), last))).isEmpty();
  }
}
