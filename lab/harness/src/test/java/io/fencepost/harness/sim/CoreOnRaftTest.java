package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.raft.RaftSighting;
import io.fencepost.harness.sim.Simulation.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CoreOnRaftTest {
  private static final int SEEDS = 500;

  @Test
  void theCoreKeepsEveryRuleOnTheProductionRaftAndLog() throws InterruptedException {
    Campaign campaign = new Campaign(1, SEEDS, Mode.BOTH);

    Optional<Campaign.Finding> finding =
        campaign.run(Math.min(4, Runtime.getRuntime().availableProcessors()), null, passed -> {});

    assertThat(finding.map(Campaign.Finding::describe)).isEmpty();
    assertThat(
            List.<Enum<?>>of(
                Sighting.UPDATE_SAVED,
                Sighting.REQUEST_TO_DEPOSED_LEADER,
                Sighting.UNKNOWN_PROVED_SAVED,
                Sighting.UNKNOWN_PROVED_REFUSED,
                Sighting.SNAPSHOT_WITH_BACKLOG_RESTORED,
                Sighting.SPLIT,
                Sighting.REPLICA_MOVED,
                Sighting.REAL_SPLIT_OVERTAKEN,
                Sighting.REAL_TAIL_SALVAGED,
                Sighting.REAL_UPDATE_AFTER_OVERRIDE,
                RaftSighting.CHILD_GUARDED,
                RaftSighting.OLD_DISK,
                RaftSighting.ENTRY_REPLACED,
                RaftSighting.SNAPSHOT_INSTALLED,
                RaftSighting.EMPTY_DISK,
                RaftSighting.HAND_OVER))
        .filteredOn(sighting -> campaign.tally().runs(sighting) == 0)
        .isEmpty();
  }

  @Test
  void oneSeedGivesOneTrace() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(traceOf(seed)).hasSizeGreaterThan(100).isEqualTo(traceOf(seed));
    }
  }

  private static List<String> traceOf(long seed) {
    List<String> trace = new ArrayList<>();
    Simulation.run(seed, Mode.BOTH, trace::add);
    return trace;
  }
}
