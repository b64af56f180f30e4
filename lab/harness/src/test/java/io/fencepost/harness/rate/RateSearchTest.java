package io.fencepost.harness.rate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fencepost.harness.rate.RateTrial.Outcome;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.SteadyTraffic;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private static final String FILE =
      """
      {"name": "w", "seed": 1, "entities": 1000000, "clients": 10, "warmup": 15, "duration": 25,
       "databases": [{"name": "records"}],
       "traffic": [{"name": "s", "op": "update", "rate": 40000, "keys": {"zipf": 0.7},
                    "touches": [1, 1], "bytes": [1, 1]}]}
      """;
  private static final Workload WORKLOAD = Workload.parse(FILE);
  private static final Outcome GOOD = new Outcome(2, 5, 50, 1000, 0);
  private static final Outcome SWAMPED = new Outcome(900, 2000, 50, 1000, 0);

  @Test
  void itClimbsOrFallsToJustBelowTheLimit() throws Exception {
    for (long limit : new long[] {9_000, 40_000, 170_000}) {
      RateSearch.Result result = find(step -> rate(step) <= limit ? GOOD : SWAMPED);

      assertThat(result.highestRate()).isBetween((long) (limit / 1.06), limit);
      assertThat(result.steps()).hasSizeLessThan(12).last().matches(step -> step.seconds() == 30);
    }
  }

  @Test
  void itCanStartNearTheLimit() throws Exception {
    RateTrial trial = step -> rate(step) <= 410_000 ? GOOD : SWAMPED;

    RateSearch.Result result = RateSearch.find(WORKLOAD, 30, 400_000, trial, step -> {});

    assertThat(result.highestRate()).isEqualTo(400_000);
    assertThat(result.steps()).hasSizeLessThan(8);
  }

  @Test
  void aMissWhileTheSystemWasColdIsNoCeiling() throws Exception {
    int[] steps = {0};
    RateTrial cold = step -> ++steps[0] > 2 && rate(step) <= 60_000 ? GOOD : SWAMPED;

    assertThat(find(cold).highestRate()).isBetween(56_000L, 60_000L);
  }

  @Test
  void onlyAFullHoldCounts() throws Exception {
    RateTrial tiring =
        step -> rate(step) <= (step.durationSeconds() < 30 ? 100_000 : 70_000) ? GOOD : SWAMPED;

    assertThat(find(tiring).highestRate()).isBetween(60_000L, 70_000L);
  }

  @Test
  void aSlowTailOrLagOrFailuresEachSpoilARate() throws Exception {
    assertThat(find(step -> new Outcome(2, 20.1, 50, 1000, 0)).highestRate()).isZero();
    assertThat(find(step -> new Outcome(2, 5, 251, 1000, 0)).highestRate()).isZero();
    assertThat(find(step -> new Outcome(2, 5, 50, 1000, 1)).highestRate()).isZero();
  }

  @Test
  void theBusiestEntityKeepsTheRateThatItHasInTheFile() {
    Workload faster = new SteadyTraffic(WORKLOAD).at(160_000, 1, 3);

    assertThat(rate(faster)).isEqualTo(160_000);
    assertThat(busiestRate(faster)).isCloseTo(busiestRate(WORKLOAD), withinPercentage(8));
  }

  @Test
  void aWorkloadWithoutSteadyRatesIsRefused() {
    Workload convoy = Workload.parse(FILE.replace("\"rate\"", "\"writers\""));

    assertThatThrownBy(() -> SteadyTraffic.check(convoy)).hasMessageContaining("\"rate\"");
  }

  private static RateSearch.Result find(RateTrial trial) throws InterruptedException {
    return RateSearch.find(WORKLOAD, trial, step -> {});
  }

  private static double rate(Workload step) {
    return step.traffic().get(0).rate();
  }

  private static double busiestRate(Workload workload) {
    Draws draws = new Draws(workload);
    int count = 2_000_000;
    long first = LongStream.range(0, count).filter(n -> draws.rank(WriteIds.of(0, n)) == 1).count();
    return rate(workload) * (double) first / count;
  }
}
