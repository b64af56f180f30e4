package io.fencepost.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DrawsTest {
  private final Workload peak;
  private final Draws draws;

  DrawsTest() throws IOException {
    peak = Workload.read(Path.of("../../workloads/peak.json"));
    draws = new Draws(peak);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "0.7, 1", "1, 1", "1, 4", "2.5, 2"})
  void ranksFollowZipfsLaw(double exponent, int first) {
    int last = 12;
    int count = 400_000;
    Zipf zipf = new Zipf(exponent, first, last);
    SplittableRandom random = new SplittableRandom(1);
    double[] shares = new double[last + 1];
    for (int i = 0; i < count; i++) {
      shares[zipf.draw(random)] += 1.0 / count;
    }

    double total =
        IntStream.rangeClosed(first, last).mapToDouble(r -> Math.pow(r, -exponent)).sum();
    for (int rank = 1; rank <= last; rank++) {
      double expected = rank < first ? 0 : Math.pow(rank, -exponent) / total;
      assertThat(shares[rank]).as("rank %d", rank).isCloseTo(expected, within(0.003));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 64, 1000})
  void scatteringGivesEachRankAnEntityOfItsOwn(int size) {
    assertThat(IntStream.range(0, size).map(index -> Scatter.place(index, size, 5)).sorted())
        .isEqualTo(IntStream.range(0, size).boxed().toList());
  }

  @Test
  void streamsShareAScatteringUntilItShifts() {
    Keys shifting = new Keys(0.7, 0, 0, 10);
    int before = draws.entity(shifting, 1, 3);

    assertThat(draws.entity(new Keys(0, 5, 0, 10), 1, 9.9)).isEqualTo(before);
    assertThat(draws.entity(shifting, 1, 10)).isNotEqualTo(before);
  }

  @Test
  void thePeakIsWhatItsFileSaysItIs() {
    Arrivals arrivals = new Arrivals(peak, 0);
    int updates = 0;
    int touchingRecords = 0;
    int onBusiest = 0;
    String busiest = draws.busiestKey(0);
    while (arrivals.advance() && arrivals.dueSeconds() < -peak.warmupSeconds() + 15) {
      long id = WriteIds.of(0, arrivals.sequence());
      int entity = draws.entity(peak.traffic().get(0).keys(), draws.rank(id), 0);
      updates++;
      touchingRecords += IntStream.of(draws.targets(id, entity)).anyMatch(d -> d == 0) ? 1 : 0;
      onBusiest += Draws.key(entity).equals(busiest) ? 1 : 0;
    }

    assertThat(updates / 15).isCloseTo(40_000, within(200));
    assertThat((double) touchingRecords / updates).isCloseTo(0.62, within(0.01));
    assertThat(onBusiest * 4).isCloseTo(6_000, within(500));
  }

  @Test
  void anEntitysWritesStayInItsSixHomes() {
    Set<Integer> touched = new HashSet<>();
    for (int sequence = 0; sequence < 1000; sequence++) {
      int[] targets = draws.targets(WriteIds.of(0, sequence), 42);
      assertThat(targets).doesNotHaveDuplicates().hasSizeBetween(2, 4);
      IntStream.of(targets).forEach(touched::add);
    }

    assertThat(touched).hasSize(6);
  }

  @Test
  void aPartIsCompactJsonThatCanBeDrawnAgain() throws IOException {
    long id = WriteIds.of(0, 7);
    byte[] part = draws.part(id, 1, 41, 3);
    JsonNode json = new ObjectMapper().readTree(part);

    assertThat(json.get("id").asLong()).isEqualTo(id);
    assertThat(json.get("read").asLong()).isEqualTo(41);
    assertThat(json.get("data").asText()).hasSizeBetween(100, 300);
    assertThat(new ObjectMapper().writeValueAsBytes(json)).isEqualTo(part);
    assertThat(new Draws(peak).part(id, 1, 41, 3)).isEqualTo(part);
  }
}
