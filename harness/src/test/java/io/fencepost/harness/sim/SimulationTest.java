package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int SEEDS = 8_000;
  private static final int GROWING_SEEDS = 3_000;

  @Test
  void noSeedBreaksARuleAndEveryRareThingHappens() throws InterruptedException {
    Tally tally = run(new Campaign(1, SEEDS, false));

    assertThat(Sighting.values())
        .allMatch(sighting -> sighting.needsGrowth() || tally.runs(sighting) > 0);
  }

  @Test
  void norDoesAnyWhileShardsSplitAndReplicasMove() throws InterruptedException {
    Tally tally = run(new Campaign(1, GROWING_SEEDS, true));

    assertThat(Sighting.values())
        .filteredOn(Sighting::needsGrowth)
        .allMatch(sighting -> tally.runs(sighting) > 0);
  }

  /** See journal/bugs.md. */
  @ParameterizedTest
  @ValueSource(longs = {1_505, 10_836, 944})
  void seedsThatOnceFoundABugPass(long seed) {
    Simulation.run(seed, false, null);
  }

  /**
   * With the second seed, the child saves an update before the parent's leader has replayed the
   * split. The first did the same until couriers began to read witnesses back.
   */
  @Test
  void aLeaderThatHasProposedASplitShowsNoOldRecord() {
    Simulation.run(1_336, true, null);
    Simulation.run(2_293, true, null);
  }

  @Test
  void oneSeedGivesOneTrace() {
    for (long seed = 1; seed <= 20; seed++) {
      assertThat(traceOf(seed)).hasSizeGreaterThan(100).isEqualTo(traceOf(seed));
    }
    assertThat(traceOf(1)).isNotEqualTo(traceOf(2));
  }

  private static Tally run(Campaign campaign) throws InterruptedException {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    Optional<Campaign.Finding> finding = campaign.run(threads, null, passed -> {});
    if (finding.isPresent()) {
      throw new AssertionError(finding.get().describe(), finding.get().cause());
    }
    return campaign.tally();
  }

  private static List<String> traceOf(long seed) {
    List<String> trace = new ArrayList<>();
    Simulation.run(seed, false, trace::add);
    return trace;
  }
}
