package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class SideBySideTest {
  @Test
  void aFailureIsThrownAsItIsOnceTheShardsUnderWayAreOpen() {
    IOException failure = new IOException("The disk is full.");
    Phaser allUnderWay = new Phaser(3);
    Set<Integer> opened = ConcurrentHashMap.newKeySet();
    SideBySide.Opening opening =
        shard -> {
          allUnderWay.arriveAndAwaitAdvance();
          if (shard == 0) {
            throw failure;
          }
          opened.add(shard);
        };

    assertThatThrownBy(() -> SideBySide.open(List.of(0, 1, 2), opening)).isSameAs(failure);
    assertThat(opened).containsOnly(1, 2);
  }
}
