package io.fencepost.node.shard.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private final WarmUp warmUp = new WarmUp(part -> new Thread(part).start());

  @Test
  void aQuietShardNeedsNoThoroughWarmUp() {
    assertThat(warmUp.isReadyFor(WarmUp.BUSY_BYTES - 1)).isTrue();
  }

  @Test
  void aNodeThatHasLedNeedsNone() {
    warmUp.beganServing();
    assertThat(warmUp.isReadyFor(WarmUp.BUSY_BYTES)).isTrue();
  }

  @Test
  void aBusyShardWaitsForOneWarmUpEvenIfThatFails() {
    CompletableFuture<Void> failure = new CompletableFuture<>();
    AtomicInteger runs = new AtomicInteger();
    warmUp.add(runs::incrementAndGet);
    warmUp.add(failure::join);
    assertThat(warmUp.isReadyFor(WarmUp.BUSY_BYTES)).isFalse();

    failure.completeExceptionally(new IllegalStateException("The drill fails"));
    await().atMost(Duration.ofMinutes(1)).until(() -> warmUp.isReadyFor(WarmUp.BUSY_BYTES));
    assertThat(runs).hasValue(1);
  }
}
