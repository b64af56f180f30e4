package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.OverrideGuardRequest;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator lets a shard go on from a replica that has missed a split. */
class OverriddenSplitTest {
  private static final long HALF = KeyHash.SPACE / 2;
  private static final long QUARTER = KeyHash.SPACE / 4;

  @Test
  void theParentDoesNotTakeBackTheKeysOfAChildThatLivesElsewhere(@TempDir Path root)
      throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      LocalShards.FOUNDERS.forEach(node -> cluster.awaitWhole(node, 0));
      cluster.start("d");
      cluster.stop("c");
      cluster.split(0, 1, HALF);
      cluster.move(1, "a", "b", "d");
      for (String node : List.of("a", "b")) {
        cluster.stop(node);
      }
      for (String node : List.of("a", "b")) {
        MoreFiles.deleteRecursively(ShardFolder.of(cluster.folder(node), 0).root());
        cluster.start(node);
      }
      cluster.start("c");
      cluster.awaitWhole("d", 1);

      List<Split> borders = OverrideSurvey.borders(cluster.charter, reports(cluster));
      tellAll(
          cluster, OverrideGuardRequest.newBuilder().setPrepareOnly(true).addAllBorders(borders));
      cluster.stop("c");
      cluster.start("c");
      await()
          .atMost(LocalShards.PATIENCE)
          .until(
              () -> {
                tellAll(cluster, OverrideGuardRequest.newBuilder());
                return !nodesThatSave(cluster, entityFrom(0)).isEmpty();
              });

      await()
          .atMost(LocalShards.PATIENCE)
          .until(() -> !nodesThatSave(cluster, entityFrom(HALF)).isEmpty());
      assertThat(nodesThatSave(cluster, entityFrom(HALF))).doesNotContain("c");
      cluster.awaitWhole("c", 0);
      assertThat(cluster.replica("c", 0).orElseThrow().getRange()).isEqualTo(range(0, HALF));
    }
  }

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
  void aParentThatServesAlreadyGivesUpTheKeysOfAChildThatTurnsUp(@TempDir Path root)
      throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      cluster.start("d");
      await()
          .atMost(LocalShards.PATIENCE)
          .until(() -> !nodesThatSave(cluster, entityFrom(HALF)).isEmpty());

      Split child = Split.newBuilder().setChild(1).setAt(HALF).build();
      tellAll(cluster, OverrideGuardRequest.newBuilder().setPrepareOnly(true).addBorders(child));

      assertThat(nodesThatSave(cluster, entityFrom(HALF))).isEmpty();
      await()
          .atMost(LocalShards.PATIENCE)
          .until(() -> !nodesThatSave(cluster, entityFrom(0)).isEmpty());
    }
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
  void aParentThatMissedTwoSplitsFoundsTheLostChildOfTheFirst(@TempDir Path root)
      throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      cluster.start("d");
      awaitSaving(cluster, entityFrom(HALF));

      Split.Builder lost = border(1, HALF).addAllVoters(members(cluster, "a", "b", "c"));
      tellBorders(cluster, lost, border(2, QUARTER));

      awaitSaving(cluster, entityFrom(0));
      assertThat(nodesThatSave(cluster, entityFrom(QUARTER))).isEmpty();
      awaitSaving(cluster, entityFrom(HALF));
    }
  }

  @Test
  void aLostChildThatCannotBeFoundedDoesNotHideTheBorderOfOneThatLives(@TempDir Path root)
      throws IOException {
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      cluster.start("d");
      awaitSaving(cluster, entityFrom(HALF));

      Split.Builder moved = border(1, QUARTER).addAllVoters(members(cluster, "a", "b", "d"));
      tellBorders(cluster, moved, border(2, HALF));

      awaitSaving(cluster, entityFrom(0));
      assertThat(nodesThatSave(cluster, entityFrom(HALF))).isEmpty();
    }
  }

  private static Split.Builder border(int child, long at) {
    return Split.newBuilder().setChild(child).setAt(at);
  }

  private static List<Member> members(LocalShards cluster, String... names) {
    return cluster.charter.getMembersList().stream()
        .filter(member -> List.of(names).contains(member.getName()))
        .toList();
  }

  private static void tellBorders(LocalShards cluster, Split.Builder one, Split.Builder other) {
    tellAll(
        cluster,
        OverrideGuardRequest.newBuilder().setPrepareOnly(true).addBorders(one).addBorders(other));
  }

  private static void awaitSaving(LocalShards cluster, String entity) {
    await().atMost(LocalShards.PATIENCE).until(() -> !nodesThatSave(cluster, entity).isEmpty());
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

  private static List<NodeReport> reports(LocalShards cluster) {
    return LocalShards.NODES.stream()
        .map(
            node ->
                empty(node).toBuilder()
                    .addAllReplicas(cluster.on(node).orElseThrow().report().join())
                    .build())
        .toList();
  }

  private static void tellAll(LocalShards cluster, OverrideGuardRequest.Builder request) {
    LocalShards.NODES.forEach(
        node -> cluster.on(node).orElseThrow().overrideGuard(request.build()));
  }

  private static List<String> nodesThatSave(LocalShards cluster, String entity) {
    return LocalShards.NODES.stream()
        .filter(
            node -> {
              CompletableFuture<Response> answer = new CompletableFuture<>();
              Shards shards = cluster.on(node).orElseThrow();
              shards.submit(Counters.write(entity, 1), new Counters.Answer(answer));
              return answer.join().hasSaved();
            })
        .toList();
  }

  private static String entityFrom(long hash) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "patient/" + number)
        .filter(entity -> KeyHash.contains(range(hash, hash + QUARTER), KeyHash.of(entity)))
        .findFirst()
        .orElseThrow();
  }

  private static Charter halves() {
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

  private static NodeReport empty(String node) {
    return NodeReport.newBuilder().setName(node).build();
  }

  private static NodeReport unsplit(String node) {
    return empty(node).toBuilder()
        .addReplicas(ReplicaReport.newBuilder().setRange(range(0, KeyHash.SPACE)))
        .build();
  }

  private static HashRange range(long from, long until) {
    return HashRange.newBuilder().setFrom(from).setUntil(until).build();
  }
}
