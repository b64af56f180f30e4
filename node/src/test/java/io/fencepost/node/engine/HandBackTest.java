package io.fencepost.node.engine;

import static io.fencepost.node.engine.HandBack.STEADY;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandBackTest {
  private static final long LOOK_NANOS = Duration.ofMillis(100).toNanos();

  private final HandBack handBack = new HandBack();
  private long nowNanos = Long.MAX_VALUE - LOOK_NANOS;

  @Test
  void aReplicaAsksEverMoreRarelyUntilAReignOfItsOwnHasLasted() {
    assertThat(keepUpAndAsk()).isEqualTo(STEADY);
    assertThat(keepUpAndAsk()).isEqualTo(STEADY.multipliedBy(2));

    leadFor(HandBack.PROVEN.dividedBy(2));
    assertThat(keepUpAndAsk()).isEqualTo(STEADY.multipliedBy(4));

    leadFor(HandBack.PROVEN);
    assertThat(keepUpAndAsk()).isEqualTo(STEADY);
  }

  @Test
  void oneThatFallsBehindNowAndThenNeverAsks() {
    for (int look = 1; look < 500; look++, nowNanos += LOOK_NANOS) {
      if (look % 20 == 0) {
        handBack.interrupt();
      }
      assertThat(handBack.keepsUp(nowNanos)).isFalse();
    }
  }

  @Test
  void aFreezeDoesNotCountAsKeepingUp() {
    handBack.keepsUp(nowNanos);
    nowNanos += Duration.ofMinutes(1).toNanos();

    assertThat(keepUpAndAsk()).isEqualTo(STEADY);
  }

  @Test
  void aNodeAsksForAFewShardsAtATimeAndARefusalHoldsNoPlaceForGood() {
    Transfers transfers = new Transfers();
    assertThat(begun(transfers)).isEqualTo(Transfers.MOST_AT_ONCE);

    transfers.end(0);
    assertThat(begun(transfers)).isOne();

    nowNanos += Transfers.LONGEST.toNanos();
    assertThat(begun(transfers)).isEqualTo(Transfers.MOST_AT_ONCE);
  }

  private long begun(Transfers transfers) {
    return IntStream.range(0, 100).filter(group -> transfers.tryBegin(group, nowNanos)).count();
  }

  private Duration keepUpAndAsk() {
    long startNanos = nowNanos;
    while (!handBack.keepsUp(nowNanos)) {
      nowNanos += LOOK_NANOS;
    }
    handBack.asked();
    return Duration.ofNanos(nowNanos - startNanos);
  }

  private void leadFor(Duration reign) {
    handBack.leads(true, nowNanos);
    nowNanos += reign.toNanos();
    handBack.leads(false, nowNanos);
  }
}
