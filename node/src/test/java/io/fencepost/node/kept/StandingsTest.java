package io.fencepost.node.kept;

import static io.fencepost.protocol.Standing.STANDING_AWAY;
import static io.fencepost.protocol.Standing.STANDING_TAKES_WRITES;
import static io.fencepost.protocol.Standing.STANDING_UNSPECIFIED;
import static io.fencepost.protocol.Standing.STANDING_WENT_BACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.state.ReplicaView;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.ShardStandings;
import io.fencepost.protocol.Standing;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StandingsTest {
  private static final int LAB = 1;

  private long nowMillis;
  private final Standings standings = new Standings(() -> nowMillis);

  @Test
  void onlyAReplicaThatKeepsUpWithALogThatMovesVouches() {
    note(0, 1, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    assertThat(standings.of(LAB)).isEqualTo(STANDING_UNSPECIFIED);
    note(0, 2, STANDING_TAKES_WRITES, /* keepsUp= */ false);
    assertThat(standings.of(LAB)).isEqualTo(STANDING_UNSPECIFIED);
    note(0, 3, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    assertThat(standings.of(LAB)).isEqualTo(STANDING_TAKES_WRITES);
    assertThat(standings.needsPeers()).isFalse();

    nowMillis += 3_000;
    note(0, 3, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    assertThat(standings.of(LAB)).isEqualTo(STANDING_UNSPECIFIED);
    assertThat(standings.needsPeers()).isTrue();
  }

  @Test
  void anOldObjectionStandsUntilAPeerThatKeepsUpWithThatShardKnowsBetter() {
    note(0, 1, STANDING_WENT_BACK, /* keepsUp= */ false);
    hear(1, STANDING_TAKES_WRITES);
    assertThat(standings.of(LAB)).isEqualTo(STANDING_WENT_BACK);

    hear(0, STANDING_TAKES_WRITES);
    assertThat(standings.of(LAB)).isEqualTo(STANDING_TAKES_WRITES);
    assertThat(standings.firstHand()).isEmpty();

    hear(1, STANDING_AWAY);
    assertThat(standings.of(LAB)).isEqualTo(STANDING_AWAY);
  }

  private void note(int shard, long logMillis, Standing standing, boolean keepsUp) {
    HashRange range = HashRange.getDefaultInstance();
    standings.note(
        shard, new ReplicaView(range, logMillis, Map.of(LAB, standing), Map.of()), keepsUp);
  }

  private void hear(int shard, Standing standing) {
    standings.hear(
        ShardStandings.newBuilder().setShard(shard).putByDatabase(LAB, standing).build(),
        nowMillis);
  }
}
