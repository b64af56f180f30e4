package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.HashRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class GapsTest {
  private final Gaps gaps = new Gaps();
  private final List<Long> submitted = new CopyOnWriteArrayList<>();

  @Test
  void requestsWaitInOrderUntilTheirOwnHalfIsServed() {
    CompletableFuture<Boolean> parent = gaps.open(range(0, 100));
    List.of(70L, 20L, 60L, 10L, 100L).forEach(this::submit);
    CompletableFuture<Boolean> child = gaps.open(range(50, 100));

    parent.complete(true);
    child.complete(true);

    assertThat(submitted).containsExactly(100L, 20L, 10L, 70L, 60L);
  }

  @Test
  void aGapThatNobodyEndsLetsItsRequestsGo() {
    gaps.open(range(0, 100));
    submit(1);

    await().atMost(LocalShards.PATIENCE).until(() -> submitted.contains(1L));
  }

  @Test
  void itHoldsOnlySoManyBytes() {
    gaps.open(range(0, 100));

    assertThat(gaps.hold(1, 1 << 30, () -> {})).isFalse();
  }

  private void submit(long keyHash) {
    if (!gaps.hold(keyHash, 1, () -> submit(keyHash))) {
      submitted.add(keyHash);
    }
  }

  private static HashRange range(long from, long until) {
    return HashRange.newBuilder().setFrom(from).setUntil(until).build();
  }
}
