package io.fencepost.node.placement;

import static io.fencepost.node.placement.Nodes.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.OverrideGuardRequest;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReshapeRequest;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Voters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementTest {
  private static final int ENTITIES = 24;

  private Nodes nodes;
  private int rounds;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    nodes = new Nodes(folder);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void growsFromThreeToSixWithoutFailingAnUpdate() {
    nodes.found(3);
    AtomicBoolean grown = new AtomicBoolean();
    CompletableFuture<Void> updates =
        CompletableFuture.runAsync(
            () -> {
              while (!grown.get()) {
                countAll();
              }
            });

    for (int node = 3; node < 6; node++) {
      nodes.add(node, 0);
    }
    Charter charter = nodes.awaitBalance();
    grown.set(true);
    updates.join();

    assertThat(charter.getShardsList())
        .extracting(it -> it.getReplicas(0))
        .hasSize(6)
        .doesNotHaveDuplicates();
    assertAllCounted();
  }

  @Test
  void aSingleNodeGrowsToThreeAndIsThenReplacedAndStopsForGood() throws IOException {
    nodes.found(1);
    countAll();
    nodes.add(1, 0);
    nodes.add(2, 0);
    assertThat(nodes.awaitBalance().getPlacement().getReplicasCount()).isEqualTo(3);

    nodes.start(3, 0);
    nodes.change(replace(0, 3));
    nodes.awaitItsOwnStop(0);
    nodes.awaitBalance();

    assertThatThrownBy(() -> nodes.start(0, 1)).hasMessageContaining("n0 has been removed");
    // Its only peer is the one that has been removed.
    nodes.wipe(3);
    nodes.start(3, 0);
    nodes.awaitBalance();
    assertAllCounted();
  }

  @Test
  void aNewLeaderCallsOffMovesToADeadNodeAndTheReplicasOfAnotherAreMadeAnew() {
    nodes.found(3);
    countAll();
    nodes.add(3, 0);
    nodes.stop(3);
    eventually()
        .until(() -> nodes.describe().getStepsList().stream().anyMatch(PlacementStep::hasMove));
    nodes.stop(0);
    nodes.start(0, 1);

    nodes.change(PlacementChange.newBuilder().setDeclareGone("n3"));
    assertThat(nodes.awaitBalance().getRemovedList()).containsExactly("n3");
    nodes.stop(0);
    nodes.start(4, 1);
    nodes.change(replace(0, 4));
    assertThat(nodes.awaitBalance().getRemovedList()).containsExactly("n3", "n0");

    // It slept through its removal, and comes back with an old charter and old replicas.
    nodes.start(0, 1);
    nodes.awaitItsOwnStop(0);
    countAll();
    assertAllCounted();
  }

  @Test
  void aLearnerIsLetGoWhenItsNodeIsDrainedOrStaysSilent() {
    nodes.found(3);
    nodes.add(3, 0);
    // No learner gets past its guard while a voter is down.
    nodes.stop(2);
    eventually().until(() -> learnersOfShard0().contains("n3"));
    nodes.change(PlacementChange.newBuilder().setDrain("n3"));
    nodes.start(2, 0);
    assertThat(Layouts.holdsNothing(nodes.awaitBalance(), "n3")).isTrue();

    nodes.stop(2);
    nodes.change(PlacementChange.newBuilder().setUndrain("n3"));
    eventually().until(() -> learnersOfShard0().contains("n3"));
    nodes.stop(3);
    nodes.start(2, 0);
    eventually().until(() -> replicaOfShard0(2).getRole() == ReplicaReport.Role.FOLLOWER);

    nodes.start(3, 0);
    assertThat(Layouts.holdsNothing(nodes.awaitBalance(), "n3")).isFalse();
  }

  @Test
  void aSplitIsNotHeldUpByALearnerThatALateCallAdded() {
    nodes.found(3);
    nodes.add(3, 0);
    Charter charter = nodes.awaitBalance();
    ShardLayout shard = charter.getShards(0);
    List<String> stray = new ArrayList<>(List.of("n0", "n1", "n2", "n3"));
    stray.remove(shard.getReplicas(2));
    // As from a placement leader that was paused, to a shard's leader that has missed a charter.
    ReshapeRequest late =
        ReshapeRequest.newBuilder()
            .setCharterVersion(charter.getVersion())
            .setVoters(Voters.newBuilder().addAllNodes(stray))
            .build();
    int leader = Integer.parseInt(shard.getReplicas(0).substring(1));
    eventually()
        .until(
            () -> {
              nodes.get(leader).router().orElseThrow().shards().reshape(late).join();
              return replicaOfShard0(leader).getLearnersCount() == 1;
            });

    PlacementChange.Builder split = PlacementChange.newBuilder();
    split.getSplitBuilder().setShard(0);
    nodes.change(split);

    assertThat(nodes.awaitBalance().getShardsCount()).isEqualTo(charter.getShardsCount() + 1);
  }

  /** Until the step is recorded, the charter shows the dead one as needed for a majority. */
  @Test
  void addingAThirdVoterFinishesThoughOneOfTheFirstTwoHasDied() {
    nodes.found(3);
    Charter.Builder midStep = nodes.describe().getCharter().toBuilder();
    midStep.getShardsBuilder(0).clearReplicas().addAllReplicas(List.of("n0", "n1"));
    midStep.addStepsBuilder().getMoveBuilder().setTo("n2");
    Charter charter = midStep.build();
    nodes.stop(1);

    try (Peers peers = new Peers()) {
      StepCalls calls = new StepCalls(nodes.get(0).router().orElseThrow(), peers);
      StepCalls.Outcome outcome =
          eventually()
              .until(
                  () -> calls.attemptInShard(charter, charter.getSteps(0)).join(),
                  it -> it.result().isPresent());

      assertThat(outcome.result().orElseThrow().apply(charter).getShards(0).getReplicasList())
          .containsExactlyInAnyOrder("n0", "n1", "n2");
    }
  }

  private List<String> learnersOfShard0() {
    return replicaOfShard0(1).getLearnersList();
  }

  private ReplicaReport replicaOfShard0(int node) {
    return nodes.get(node).report().join().getReplicasList().stream()
        .filter(replica -> replica.getShard() == 0)
        .findAny()
        .orElse(ReplicaReport.getDefaultInstance());
  }

  @Test
  void shardsServeWithoutPlacementWhichTheOverrideRestoresFromAnyNodesCharter() throws IOException {
    nodes.found(3);
    assertThatThrownBy(() -> nodes.change(PlacementChange.newBuilder().setRemove("n1")))
        .hasMessageContaining("Add a node first");
    nodes.stop(0);
    Nodes.copy(placementFolder(0), nodes.folder(0).resolve("old"));
    nodes.start(0, 1);
    PlacementChange.Builder split = PlacementChange.newBuilder();
    split.getSplitBuilder().setShard(1);
    nodes.change(split);
    Charter charter = nodes.awaitBalance();

    for (int node = 0; node < 3; node++) {
      nodes.stop(node);
      Nodes.delete(placementFolder(node));
    }
    Nodes.copy(nodes.folder(0).resolve("old"), placementFolder(0));
    for (int node = 0; node < 3; node++) {
      nodes.start(node, (node + 1) % 3);
    }
    eventually().until(() -> nodes.get(1).report().join().getPlacement().getLostDisksCount() == 2);
    eventually()
        .until(
            () -> nodes.get(2).router().filter(it -> it.leaderlessShards().isEmpty()).isPresent());
    countAll();

    for (int node = 0; node < 3; node++) {
      nodes
          .get(node)
          .router()
          .orElseThrow()
          .shards()
          .overrideGuard(OverrideGuardRequest.getDefaultInstance());
    }
    assertThat(nodes.awaitBalance()).isEqualTo(charter);
  }

  private Path placementFolder(int node) {
    return nodes.folder(node).resolve("shards").resolve("placement");
  }

  private PlacementChange.Builder replace(int old, int heir) {
    PlacementChange.Builder change = PlacementChange.newBuilder();
    change.getReplaceBuilder().setOldName("n" + old).setNewAddress(nodes.address(heir));
    return change;
  }

  private void countAll() {
    rounds++;
    for (int entity = 0; entity < ENTITIES; entity++) {
      Response response = nodes.count("e" + entity, "round-" + rounds);
      assertThat(response.hasSaved()).as("%s", response).isTrue();
    }
  }

  private void assertAllCounted() {
    for (int entity = 0; entity < ENTITIES; entity++) {
      assertThat(nodes.read("e" + entity)).isEqualTo("{\"n\":" + rounds + "}");
    }
  }
}
