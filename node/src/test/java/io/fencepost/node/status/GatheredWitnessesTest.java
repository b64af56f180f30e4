package io.fencepost.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Witness;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GatheredWitnessesTest {
  private CompletableFuture<List<QueueReport>> reports = reportsOf();
  private long nowNanos;
  private final GatheredWitnesses witnesses = new GatheredWitnesses(() -> reports, () -> nowNanos);

  @Test
  void silenceIsNoProofAndOldWitnessesServeOnlyWhileNewOnesAreOnTheirWay() {
    assertThat(witnesses.get(0)).isEmpty();
    reports = reportsOf(1, 2);
    assertThat(tokensAfter(Duration.ZERO)).containsExactly(1L, 2L);

    reports = new CompletableFuture<>();
    assertThat(tokensAfter(Duration.ofSeconds(2))).containsExactly(1L, 2L);

    reports.complete(reportsOf(3).join());
    reports = reportsOf(4);
    assertThat(tokensAfter(Duration.ofMinutes(1))).containsExactly(4L);
  }

  @Test
  void afterARewindOnlyTheShardsThatHaveEndedItCount() {
    reports = reportsOf(1, 2);
    assertThat(tokensAfter(Duration.ZERO)).containsExactly(1L, 2L);

    List<QueueReport> later = reportsOf(3, 2).join();
    QueueReport ended = later.get(0).toBuilder().addPastRewinds(7).build();
    reports = CompletableFuture.completedFuture(List.of(ended, later.get(1)));

    assertThat(witnesses.get(7).orElseThrow()).map(Witness::getToken).containsExactly(3L);
  }

  private List<Long> tokensAfter(Duration time) {
    nowNanos += time.toNanos();
    return witnesses.get(0).orElseThrow().stream().map(Witness::getToken).toList();
  }

  private static CompletableFuture<List<QueueReport>> reportsOf(long... tokenOfEachShard) {
    return CompletableFuture.completedFuture(
        LongStream.of(tokenOfEachShard)
            .mapToObj(
                it -> QueueReport.newBuilder().addWitnesses(Witness.newBuilder().setToken(it)))
            .map(QueueReport.Builder::build)
            .toList());
  }
}
