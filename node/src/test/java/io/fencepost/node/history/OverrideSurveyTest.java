package io.fencepost.node.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.node.shard.LocalShards;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.Split;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where an override finds that shards begin, and when it is refused. */
class OverrideSurveyTest {
  private static final long HALF = KeyHash.SPACE / 2;

  @Test
  void itIsRefusedWhileOnlyASilentNodeCanHaveTheChild() {
    assertThatThrownBy(() -> OverrideSurvey.borders(halves(), List.of(empty("b"), unsplit("c"))))
        .hasMessageContaining("shard 1, which only a can have");
  }

  @Test
  void aSilentChildKeepsItsKeysFromAParentThatHasReplayedNothingYet() {
    assertThat(OverrideSurvey.borders(halves(), List.of(empty("b"), empty("c"))))
        .contains(Split.newBuilder().setChild(1).setAt(HALF).build());
  }

  @Test
  void itIsRefusedWhileOnlyASilentNodeCanHaveTheChildOfASplitUnderWay() {
    assertThatThrownBy(
            () -> OverrideSurvey.borders(splitUnderWay().build(), List.of(empty("b"), empty("c"))))
        .hasMessageContaining("Shard 0 is being split, and only a can tell");
  }

  @Test
  void aSplitUnderWayIsNoObstacleIfNoOtherCopyOfItsChildCanTurnUp() {
    Charter charter = splitUnderWay().build();
    List<NodeReport> all = List.of(empty("a"), empty("b"), unsplit("c"));
    assertThat(OverrideSurvey.borders(charter, all)).hasSize(1);

    NodeReport.Builder withChild = empty("b").toBuilder();
    withChild.addReplicasBuilder().setShard(1).setRange(range(HALF, KeyHash.SPACE));
    assertThat(OverrideSurvey.borders(charter, List.of(withChild.build(), unsplit("c"))))
        .contains(border(1, HALF).build());

    Charter.Builder withoutA = splitUnderWay();
    withoutA.addStandingsBuilder().setName("a").setState(NodeStanding.State.GONE);
    assertThat(OverrideSurvey.borders(withoutA.build(), all.subList(1, 3))).hasSize(1);
  }

  @Test
  void itIsRefusedRatherThanDropWhatAParentHasSavedSinceAnEarlierOne() {
    NodeReport.Builder withChild = empty("a").toBuilder();
    withChild.addReplicasBuilder().setShard(1).setRange(range(HALF, KeyHash.SPACE));
    NodeReport.Builder serving = unsplit("c").toBuilder();
    serving.getReplicasBuilder(0).getLeadingBuilder();

    assertThatThrownBy(
            () -> OverrideSurvey.borders(halves(), List.of(withChild.build(), serving.build())))
        .hasMessageContaining("stop a, move shards/shard-1 out");
  }

  @Test
  void aNodeThatIsGoneIsNotWaitedFor() {
    Charter.Builder charter = halves().toBuilder();
    LocalShards.FOUNDERS.forEach(node -> charter.addMembersBuilder().setName(node));
    charter.addStandingsBuilder().setName("a").setState(NodeStanding.State.GONE);

    assertThat(OverrideSurvey.borders(charter.build(), List.of(empty("b"), unsplit("c"))))
        .anyMatch(border -> border.getChild() == 1 && border.getVotersCount() > 0);
  }

  @Test
  void itIsRefusedWhileALogThatWasNotReplayedMayBeAllThatIsLeftOfASilentChild() {
    NodeReport.Builder waiting = empty("c").toBuilder();
    waiting.addReplicasBuilder().addAllVoters(LocalShards.FOUNDERS);

    assertThatThrownBy(() -> OverrideSurvey.borders(halves(), List.of(empty("b"), waiting.build())))
        .hasMessageContaining("shard 1, which only a can have");

    waiting.addReplicasBuilder().setShard(1).addAllVoters(LocalShards.FOUNDERS);
    assertThat(OverrideSurvey.borders(halves(), List.of(empty("b"), waiting.build())))
        .contains(border(1, HALF).build());
  }

  private static Charter.Builder splitUnderWay() {
    Charter.Builder charter = Charter.newBuilder();
    charter
        .addShardsBuilder()
        .setRange(range(0, KeyHash.SPACE))
        .addAllReplicas(LocalShards.FOUNDERS);
    charter.addStepsBuilder().getSplitBuilder().setChild(1).setAt(HALF);
    return charter;
  }

  private static NodeReport unsplit(String node) {
    return empty(node).toBuilder()
        .addReplicas(ReplicaReport.newBuilder().setRange(range(0, KeyHash.SPACE)))
        .build();
  }

  static Split.Builder border(int child, long at) {
    return Split.newBuilder().setChild(child).setAt(at);
  }

  static Charter halves() {
    Charter.Builder charter = Charter.newBuilder();
    for (int shard = 0; shard < 2; shard++) {
      charter
          .addShardsBuilder()
          .setId(shard)
          .setRange(range(shard * HALF, (shard + 1) * HALF))
          .addAllReplicas(LocalShards.FOUNDERS);
    }
    return charter.build();
  }

  static NodeReport empty(String node) {
    return NodeReport.newBuilder().setName(node).build();
  }

  static HashRange range(long from, long until) {
    return HashRange.newBuilder().setFrom(from).setUntil(until).build();
  }
}
