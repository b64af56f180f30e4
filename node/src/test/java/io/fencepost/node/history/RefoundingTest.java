package io.fencepost.node.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.protocol.BeginHistoryRequest;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.CopySource;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.Origin;
import io.fencepost.protocol.ReplicaReport.Role;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.protocol.SealRequest;
import io.fencepost.protocol.SealResponse;
import io.fencepost.protocol.ShardLayout;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shard 0 has all keys, on a, b and c. Nodes d and e hold nothing. */
class RefoundingTest {
  private static final long NUMBER = 1L << 40;
  private static final long HALF = KeyHash.SPACE / 2;
  private static final long END = KeyHash.SPACE;

  private final Charter.Builder charter =
      Charters.draft(
          "c",
          Stream.of("a", "b", "c", "d", "e").map(RefoundingTest::member).toList(),
          1,
          Map.of("records", "db:1"))
          .toBuilder();
  private final Map<String, NodeReport.Builder> reports = new TreeMap<>();
  private final List<SalvagedCopy.Builder> copies = new ArrayList<>();

  @Test
  void aShardWithNoLeaderGoesOnFromTheLatestTermAndNotTheLongestLog() {
    answer("a", "b");
    copy("a", 0, 0, END).getSourceBuilder().setTerm(2).setIndex(90);
    CopySource.Builder best = copy("b", 0, 0, END).getSourceBuilder().setTerm(3).setIndex(50);

    Charter next = override();

    assertThat(originOf(next, 0).getSource()).isEqualTo(best.build());
    assertThat(originOf(next, 0).getVotersList()).containsExactly("a", "b", "c");
    assertThat(Histories.admits(next, 0, 0)).isFalse();
    assertThat(Histories.admits(next, 0, NUMBER)).isTrue();
    assertThat(next.getShutOutList()).containsExactly("c", "d", "e");
  }

  @Test
  void aShardThatHasALeaderKeepsItsHistoryAndItsMove() {
    answer("a", "b", "d");
    lead("a", 0, 0, END);
    charter.getShardsBuilder(0).addLearners("d");
    charter.addStepsBuilder().getMoveBuilder().setFrom("c").setTo("d");

    Charter next = override();

    assertThat(Histories.of(next, 0)).isZero();
    assertThat(Histories.of(next, Charters.PLACEMENT_GROUP)).isEqualTo(NUMBER);
    assertThat(next.getStepsList()).isEqualTo(charter.getStepsList());
  }

  @Test
  void aShardWhoseSilentNodesCouldGoOnByThemselvesIsLeftToThem() {
    answer("a", "d", "e");
    copy("a", 0, 0, END).clearVoters();

    assertThat(census().shardsToSeal()).as("the shards to seal").isEmpty();
    assertThat(Histories.of(override(), 0)).isZero();
  }

  @Test
  void soIsOneThatAMoveHasTakenThere() {
    answer("a", "b");
    copy("b", 0, 0, END).clearVoters().addAllVoters(List.of("b", "c", "d"));

    assertThat(Histories.of(override(), 0)).isZero();
  }

  @Test
  void andOneWhoseMoveOnlyTheReplicaThatLeftCouldTellOf() {
    answer("a", "c");
    charter.getShardsBuilder(0).addLearners("d");
    charter.addStepsBuilder().getMoveBuilder().setFrom("c").setTo("d");
    copy("a", 0, 0, END);
    assertThat(Histories.of(override(), 0)).as("the history that b and d may serve").isZero();

    copy("c", 0, 0, END);
    assertThat(Histories.of(override(), 0)).isEqualTo(NUMBER);
  }

  @Test
  void neitherOfTwoOverridesThatMissedEachOtherFollowsTheOther() {
    Charter earlier = charter.clone().addOverrides(NUMBER).setVersion(9).build();
    Charter later = charter.addOverrides(7).setVersion(8).build();

    assertThat(Histories.follows(earlier, later)).as("the earlier override wins").isFalse();
  }

  @Test
  void aShardOfWhichNothingIsLeftDoesNotBeginEmpty() {
    answer("a", "b", "c");

    assertThat(Histories.originOf(override(), 0)).isEmpty();
  }

  @Test
  void aLearnerWithTheOnlyCopyVotesAndANodeThatIsGoneDoesNot() {
    answer("a", "b", "d");
    charter.addStandingsBuilder().setName("c").setState(NodeStanding.State.GONE);
    copy("d", 0, 0, END);

    assertThat(override().getShards(0).getReplicasList()).containsExactly("d", "a");
  }

  @Test
  void aLostChildIsMadeFromAParentThatMissedTheSplit() {
    answer("a", "b", "c");
    listChild();
    CopySource parent = copy("c", 0, 0, END).getSource();

    Charter next = override();

    assertThat(originOf(next, 0).getRange()).isEqualTo(range(0, HALF));
    assertThat(originOf(next, 1).getRange()).isEqualTo(range(HALF, END));
    assertThat(originOf(next, 1).getSource()).isEqualTo(parent);
  }

  @Test
  void aChildsOwnLogIsLaterThanAnyOfItsParent() {
    answer("a", "b", "c");
    listChild();
    copy("c", 0, 0, END).getSourceBuilder().setTerm(9).setIndex(900);
    CopySource own = copy("a", 1, HALF, END).getSource();

    assertThat(originOf(override(), 1).getSource()).as("the child's source").isEqualTo(own);
  }

  @Test
  void aSplitInTheBestLogIsFinished() {
    answer("a", "b", "c");
    beginSplit();
    copy("a", 0, 0, HALF).getSourceBuilder().setIndex(9);
    copy("a", 1, HALF, END).getSourceBuilder().setGroup(0).setIndex(9);
    copy("b", 0, 0, END);

    Charter next = override();

    assertThat(next.getStepsList()).isEmpty();
    assertThat(next.getShardsList()).extracting(ShardLayout::getId).containsExactly(0, 1);
    assertThat(originOf(next, 1).getSource()).isEqualTo(originOf(next, 0).getSource());
  }

  @Test
  void aSplitInALesserLogIsVoidAndIsMadeAgainUnderAnotherId() {
    answer("a", "b", "c");
    beginSplit();
    copy("a", 0, 0, HALF);
    copy("a", 1, HALF, END).getSourceBuilder().setGroup(0);
    copy("b", 0, 0, END).getSourceBuilder().setTerm(3);

    Charter next = override();

    assertThat(originOf(next, 0).getRange()).isEqualTo(range(0, END));
    assertThat(Charters.hasForgotten(next, 1)).isTrue();
    assertThat(Histories.admits(next, next.getSteps(0).getSplit().getChild(), NUMBER)).isTrue();
  }

  @Test
  void aChildThatServesKeepsItsKeysThoughNoCharterTellsOfIt() {
    answer("a", "b", "c");
    lead("a", 1, HALF, END);
    copy("c", 0, 0, END);

    Charter next = override();

    assertThat(originOf(next, 0).getRange()).isEqualTo(range(0, HALF));
    assertThat(Histories.admits(next, 1, 0)).isTrue();
  }

  @Test
  void aForgottenChildDoesNotDisplaceWhatItsParentHasSavedSince() {
    answer("a", "b", "c");
    charter.addOverrides(7).setForgottenShards(2_000).setSkippedShards(2_000);
    copy("a", 0, 0, END).getSourceBuilder().setHistory(7);
    copy("c", 1, HALF, END).getSourceBuilder().setTerm(9).setIndex(900);

    assertThat(override().getShardsList()).as("the shards").hasSize(1);
  }

  @Test
  void aForgottenChildIsListedAgainIfNobodyElseHasItsKeys() {
    answer("a", "b", "c");
    charter.setForgottenShards(2_000).setSkippedShards(2_000);
    lead("a", 0, 0, HALF);
    copy("c", 1, HALF, END);

    assertThat(originOf(override(), 1).getRange()).isEqualTo(range(HALF, END));
  }

  @Test
  void aCharterThatOnlyThePlacementGroupsLogHoldsIsKept() {
    Charter stamped = charter.build();
    Charter logged = charter.setVersion(2).build();
    SalvagedCopy copy = SalvagedCopy.newBuilder().setCharter(logged).build();

    assertThat(Refounding.lastCharter(stamped, List.of(copy))).isEqualTo(logged);
  }

  @Test
  void numbersDifferAndPassThoseThatOnlyTheDatabasesKnow() {
    answer("a");

    assertThat(Stream.generate(() -> Refounding.nextNumber(census(), 1L << 50)).limit(20))
        .doesNotHaveDuplicates()
        .allMatch(number -> number > 1L << 50);
  }

  @Test
  void theCharterKeepsTheHighestTokenThatAnyOverrideWasToldOf() {
    answer("a", "b", "c");
    charter.setHighestToken(5);

    assertThat(Stream.of(3, 8).map(it -> new Refounding(census(), List.of(), NUMBER).charter(it)))
        .map(Charter::getHighestToken)
        .as("the highest token")
        .containsExactly(5L, 8L);
  }

  @Test
  void nothingIsSealedWhileTheSilentVotersOfPlacementCouldGoOnByThemselves() {
    charter.getShardsBuilder(0).clearReplicas().addAllReplicas(List.of("c", "d", "e"));
    charter.getPlacementBuilder().clearReplicas().addAllReplicas(List.of("a", "b", "c"));
    Conductor.Calls nodes =
        new Conductor.Calls() {
          @Override
          public <Q, A> CompletableFuture<A> call(
              String node, MethodDescriptor<Q, A> method, Q question, Duration timeout) {
            Message answer = Identity.newBuilder().setCharter(charter).build();
            if (question instanceof SealRequest seal) {
              assertThat(seal.getGroupsList()).as("what is sealed").isEmpty();
              answer = SealResponse.getDefaultInstance();
            } else if (question instanceof ReportRequest) {
              answer = NodeReport.newBuilder().setName(node).build();
            }
            return CompletableFuture.completedFuture(
                method.parseResponse(answer.toByteString().newInput()));
          }
        };
    BeginHistoryRequest request =
        BeginHistoryRequest.newBuilder().addAllAnswering(List.of("c", "d", "e")).build();

    assertThatThrownBy(new Conductor(nodes, request)::run)
        .hasMessageContaining("Start most of a, b, c");
  }

  private Charter override() {
    List<SalvagedCopy> made = copies.stream().map(SalvagedCopy.Builder::build).toList();
    return new Refounding(census(), made, NUMBER).charter(0);
  }

  private Census census() {
    return new Census(
        charter.build(), reports.values().stream().map(NodeReport.Builder::build).toList());
  }

  private void answer(String... nodes) {
    Stream.of(nodes).forEach(node -> reports.put(node, NodeReport.newBuilder().setName(node)));
  }

  private void lead(String node, int shard, long from, long until) {
    requireNonNull(reports.get(node))
        .addReplicasBuilder()
        .setShard(shard)
        .setRole(Role.LEADER)
        .setRange(range(from, until))
        .addAllVoters(List.of("a", "b", "c"));
  }

  private SalvagedCopy.Builder copy(String node, int shard, long from, long until) {
    SalvagedCopy.Builder copy =
        SalvagedCopy.newBuilder()
            .setHolder(node)
            .setGroup(shard)
            .setRange(range(from, until))
            .setSource(CopySource.newBuilder().setGroup(shard).setTerm(2).setIndex(5))
            .addAllVoters(List.of("a", "b", "c"));
    copies.add(copy);
    return copy;
  }

  private void beginSplit() {
    charter.addStepsBuilder().getSplitBuilder().setChild(1).setAt(HALF);
  }

  private void listChild() {
    charter.addShards(charter.getShards(0).toBuilder().setId(1).setRange(range(HALF, END)));
    charter.getShardsBuilder(0).setRange(range(0, HALF));
  }

  private static Origin originOf(Charter charter, int group) {
    return Histories.originOf(charter, group).orElseThrow();
  }

  private static HashRange range(long from, long until) {
    return HashRange.newBuilder().setFrom(from).setUntil(until).build();
  }

  private static Member member(String name) {
    return Member.newBuilder()
        .setName(name)
        .setAddress(name + ":1")
        .setReplicationAddress(name + ":2")
        .build();
  }
}
