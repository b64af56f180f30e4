package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.state.Formats;
import io.fencepost.protocol.Charter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverridesTest {
  private final Charter shown = Charter.newBuilder().setVersion(7).build();
  private final Charter overridden = Overrides.add(shown, List.of("c"), 0);

  @Test
  void onlyListsThatHaveEachMissedSomethingConflict() {
    assertThat(Overrides.conflict(List.of(), List.of(1L))).isFalse();
    assertThat(Overrides.conflict(List.of(1L, 2L), List.of(1L))).isFalse();
    assertThat(Overrides.conflict(List.of(1L, 2L), List.of(1L, 3L, 4L))).isTrue();
  }

  @Test
  void theFirstOfAnOldClusterEndsItsUpgradeAndPassesAllVersionsThatAClockCanHaveGiven() {
    long latestClock = Duration.ofNanos(Long.MAX_VALUE).toMillis();
    Charter committed = shown.toBuilder().setVersion(8).build();

    for (Charter charter : List.of(overridden, Overrides.merge(committed, overridden))) {
      assertThat(charter.getFormat()).isEqualTo(Formats.LISTED_OVERRIDES);
      assertThat(charter.getVersion()).isGreaterThan(latestClock);
      assertThat(charter.getDatabasesVersion()).isGreaterThan(latestClock);
    }
    assertThat(Overrides.add(overridden, List.of(), 0).getVersion() - overridden.getVersion())
        .as("the second leap")
        .isEqualTo(1_000_000);
  }

  @Test
  void aChangeThatWasCommittedAsTheCommandRanIsKept() {
    Charter committed = shown.toBuilder().setVersion(8).addRemoved("d").build();

    Charter merged = Overrides.merge(committed, overridden);

    assertThat(merged.getRemovedList()).containsExactly("d");
    assertThat(merged.getOverridesList()).isEqualTo(overridden.getOverridesList());
    assertThat(merged.getShutOutList()).containsExactly("c");
    assertThat(merged.getVersion()).isGreaterThan(overridden.getVersion());
    assertThat(Overrides.merge(shown, overridden)).isEqualTo(overridden);
  }
}
