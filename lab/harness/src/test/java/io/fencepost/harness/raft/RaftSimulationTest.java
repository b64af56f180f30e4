package io.fencepost.harness.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.sim.Campaign;
import io.fencepost.harness.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RaftSimulationTest {
  private static final int SEEDS = 1_500;

  @Test
  void everyPromiseHoldsAndEveryRareBranchIsReached() throws InterruptedException {
    Campaign campaign = new Campaign(1, SEEDS, Simulation.Mode.RAFT);

    Optional<Campaign.Finding> finding =
        campaign.run(Math.min(4, Runtime.getRuntime().availableProcessors()), null, passed -> {});

    assertThat(finding.map(Campaign.Finding::describe)).isEmpty();
    assertThat(RaftSighting.values())
        .filteredOn(sighting -> campaign.tally().runs(sighting) == 0)
        .isEmpty();
  }

  @Test
  void oneSeedGivesOneTrace() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(trace(seed)).isEqualTo(trace(seed)).isNotEqualTo(trace(-seed));
    }
  }

  private static int trace(long seed) {
    List<String> lines = new ArrayList<>();
    Simulation.run(seed, Simulation.Mode.RAFT, lines::add);
    return lines.hashCode();
  }
}
