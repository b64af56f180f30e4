package io.fencepost.node.fitness;

import static io.fencepost.node.fitness.SpareTime.LEAST_COPIED_BYTES_PER_SECOND;
import static io.fencepost.node.fitness.SpareTime.MOST_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Figures;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpareTimeTest {
  private static final Figures IDLE = Figures.getDefaultInstance();
  private static final Figures STRAINED = busy(500).toBuilder().setStrained(true).build();

  private long nowNanos;
  private final SpareTime spare = new SpareTime(() -> nowNanos);

  @ParameterizedTest
  @ValueSource(ints = {300, 10_000})
  void copiesSettleBelowWhatADiskCarriesHoweverLongItsSyncsUsuallyTake(int usualMicros) {
    long carriedBytes = 120 << 20;
    look(20, busy(usualMicros));

    long[] rates =
        LongStream.range(0, 1_000)
            .map(
                it -> {
                  look(
                      1,
                      busy(usualMicros * (spare.copiedBytesPerSecond() > carriedBytes ? 20 : 1)));
                  return spare.copiedBytesPerSecond();
                })
            .toArray();

    assertThat(LongStream.of(rates).filter(rate -> rate > carriedBytes).count()).isLessThan(100);
    assertThat(LongStream.of(rates).average().orElseThrow()).isGreaterThan(0.6 * carriedBytes);
  }

  @Test
  void aNodeWithoutCallersHeedsHalfOfItsBusyPeersButNotItsOwnDisk() {
    look(20, IDLE.toBuilder().setDiskMicros(500).build(), busy(500));
    look(20, IDLE.toBuilder().setDiskMicros(90_000).build(), STRAINED, busy(500), busy(500));
    assertThat(spare.copiedBytesPerSecond()).isEqualTo(MOST_BYTES_PER_SECOND);

    look(20, IDLE, STRAINED, busy(500), IDLE);
    assertThat(spare.copiedBytesPerSecond()).isEqualTo(LEAST_COPIED_BYTES_PER_SECOND);

    look(1, IDLE, IDLE, IDLE);
    assertThat(spare.copiedBytesPerSecond()).isEqualTo(MOST_BYTES_PER_SECOND);
  }

  @Test
  void linksThatFillStrainABusyNodeToo() {
    look(20, busy(500));

    Figures told = spare.look(busy(500).toBuilder().setLinksMicros(5_000).build(), List.of());

    assertThat(told.getStrained()).isTrue();
  }

  @Test
  void besideCallersCopyingBeginsSlowlyAfterEachRest() {
    look(20, IDLE);
    assertThat(spare.nextCopyRate()).isEqualTo(MOST_BYTES_PER_SECOND);

    nowNanos += SpareTime.REST_NANOS;
    look(20, busy(500));
    assertThat(spare.nextCopyRate()).isEqualTo(LEAST_COPIED_BYTES_PER_SECOND);

    look(100, busy(500));
    assertThat(spare.nextCopyRate()).isEqualTo(MOST_BYTES_PER_SECOND);
  }

  private void look(int times, Figures own, Figures... peers) {
    for (int look = 0; look < times; look++) {
      spare.look(own, List.of(peers));
    }
  }

  private static Figures busy(int diskMicros) {
    return Figures.newBuilder().setBusy(true).setDiskMicros(diskMicros).build();
  }
}
