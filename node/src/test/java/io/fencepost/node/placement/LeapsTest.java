package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.Shard;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import org.junit.jupiter.api.Test;

class LeapsTest {
  private static final long LEAPT = 2 * Shard.FORGOTTEN_TERMS;

  private final Charter charter = new PaperCluster(3, 3, 0, 1).charter;
  private final Charter leapt = Leaps.inTerm(LEAPT, charter);

  @Test
  void itLeapsOnceForEachOverride() {
    assertThat(Leaps.inTerm(50, charter)).isEqualTo(charter);
    assertThat(Leaps.inTerm(LEAPT + 50, leapt)).isEqualTo(leapt);
    assertThat(Leaps.inTerm(2 * LEAPT, leapt).getVersion()).isGreaterThan(leapt.getVersion());
  }

  @Test
  void onlyUnlistedShardsFromBeforeTheLeapAreForgotten() {
    int childBefore = Charters.highestShardId(charter) + 1;
    int childAfter = Charters.highestShardId(leapt) + 1;
    assertThat(Charters.hasForgotten(leapt, childBefore)).isFalse();

    Charter finished = Leaps.forgetUnlistedShards(leapt);
    assertThat(Charters.hasForgotten(finished, childBefore)).isTrue();
    assertThat(Charters.hasForgotten(finished, childAfter)).isFalse();
    assertThat(Charters.hasForgotten(finished, 0)).isFalse();
  }
}
