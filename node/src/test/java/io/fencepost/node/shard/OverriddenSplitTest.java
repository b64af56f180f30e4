package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.NodeReport;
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
        .filter(entity -> KeyHash.contains(range(hash, hash + HALF), KeyHash.of(entity)))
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
