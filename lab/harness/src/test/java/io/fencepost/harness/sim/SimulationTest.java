package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.sim.Simulation.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int SEEDS = 8_000;
  private static final int GROWING_SEEDS = 3_000;
  private static final int EVENT_SEEDS = 1_500;

  @Test
  void noSeedBreaksARuleAndEveryRareThingHappens() throws InterruptedException {
    Tally tally = run(new Campaign(1, SEEDS, Mode.LOCK_FIRST));

    assertThat(Sighting.values())
        .allMatch(
            sighting ->
                sighting.needsGrowth()
                    || sighting.needsPreviews()
                    || sighting.needsEvents()
                    || sighting.needsRaft()
                    || tally.runs(sighting) > 0);
  }

  @Test
  void norDoesAnyWhileShardsSplitAndReplicasMove() throws InterruptedException {
    Tally tally = run(new Campaign(1, GROWING_SEEDS, Mode.LOCK_FIRST_AND_GROWING));

    assertThat(Sighting.values())
        .filteredOn(Sighting::needsGrowth)
        .allMatch(sighting -> tally.runs(sighting) > 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAnyWhileCallersWorkAhead(boolean growing) throws InterruptedException {
    Tally tally = run(new Campaign(1, growing ? GROWING_SEEDS : SEEDS, new Mode(growing, true)));

    assertThat(Sighting.values())
        .filteredOn(Sighting::needsPreviews)
        .allMatch(sighting -> tally.runs(sighting) > 0);
  }

  @Test
  void norDoesAnyWithEvents() throws InterruptedException {
    Tally tally =
        run(new Campaign(1, EVENT_SEEDS, new Mode(Simulation.Subject.CORE, true, true, true)));

    assertThat(Sighting.values())
        .filteredOn(Sighting::needsEvents)
        .allMatch(sighting -> tally.runs(sighting) > 0);
  }

  /** See journal/bugs.md. */
  @ParameterizedTest
  @ValueSource(longs = {1_505, 10_836, 944})
  void seedsThatOnceFoundABugPass(long seed) {
    Simulation.run(seed, Mode.LOCK_FIRST, null);
  }

  /**
   * With the last two seeds, the child saves an update before the parent's leader has replayed the
   * split. The first two did the same until couriers changed.
   */
  @Test
  void aLeaderThatHasProposedASplitShowsNoOldRecord() {
    Simulation.run(1_336, Mode.LOCK_FIRST_AND_GROWING, null);
    Simulation.run(2_293, Mode.LOCK_FIRST_AND_GROWING, null);
    Simulation.run(3_384, Mode.LOCK_FIRST_AND_GROWING, null);
    Simulation.run(6_525, Mode.LOCK_FIRST_AND_GROWING, null);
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
    Simulation.run(seed, new Mode(false, seed % 2 == 0), trace::add);
    return trace;
  }
}
