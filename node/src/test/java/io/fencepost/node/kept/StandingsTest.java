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
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StandingsTest {
  private static final int LAB = 1;

  private long nowMillis;
  private List<Integer> withoutFence = List.of();
  private final Standings standings = new Standings(() -> nowMillis);

  @Test
  void onlyAReplicaThatKeepsUpWithALogThatMovesVouches() {
    note(0, 1, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    assertThat(standing()).isEqualTo(STANDING_UNSPECIFIED);
    note(0, 2, STANDING_TAKES_WRITES, /* keepsUp= */ false);
    assertThat(standing()).isEqualTo(STANDING_UNSPECIFIED);
    note(0, 3, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    assertThat(standing()).isEqualTo(STANDING_TAKES_WRITES);

    nowMillis += 3_000;
    note(0, 3, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    assertThat(standing()).isEqualTo(STANDING_UNSPECIFIED);
  }

  @Test
  void anOldObjectionStandsUntilAPeerThatKeepsUpWithThatShardKnowsBetter() {
    note(0, 1, STANDING_WENT_BACK, /* keepsUp= */ false);
    hear(1, STANDING_TAKES_WRITES);
    assertThat(standing()).isEqualTo(STANDING_WENT_BACK);

    hear(0, STANDING_TAKES_WRITES);
    assertThat(standing()).isEqualTo(STANDING_TAKES_WRITES);
    assertThat(standings.firstHand()).isEmpty();

    hear(1, STANDING_AWAY);
    assertThat(standing()).isEqualTo(STANDING_AWAY);
  }

  @Test
  void aLeaderKnowsMoreThanItsFollowersAndANodeMoreThanItsLog() {
    note(0, 1, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    note(0, 2, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    hear(0, STANDING_AWAY);
    assertThat(standing()).isEqualTo(STANDING_AWAY);

    withoutFence = List.of(LAB);
    note(0, 3, STANDING_TAKES_WRITES, /* keepsUp= */ true);
    assertThat(standing()).isEqualTo(STANDING_WENT_BACK);
    assertThat(standings.firstHand().get(0).getByDatabaseMap())
        .containsEntry(LAB, STANDING_WENT_BACK);
  }

  private Standing standing() {
    return standings.all().getOrDefault(LAB, STANDING_UNSPECIFIED);
  }

  private void note(int shard, long logMillis, Standing standing, boolean keepsUp) {
    HashRange range = HashRange.getDefaultInstance();
    ReplicaView view = new ReplicaView(range, logMillis, Map.of(LAB, standing), Map.of());
    standings.note(shard, view, keepsUp, withoutFence);
  }

  private void hear(int shard, Standing standing) {
    ShardStandings said =
        ShardStandings.newBuilder().setShard(shard).putByDatabase(LAB, standing).build();
    standings.hear("holder of " + shard, List.of(said), nowMillis);
  }
}
