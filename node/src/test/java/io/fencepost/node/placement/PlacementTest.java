package io.fencepost.node.placement;

import static io.fencepost.node.placement.Nodes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.Stalls;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.ReshapeRequest;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Voters;
import io.fencepost.targets.AllowedHosts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Steps that must finish, whatever stands in their way. */
class PlacementTest extends PlacementFixture {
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

    try (Peers peers = new Peers(AllowedHosts.ANY)) {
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

  /** The child waits for the dead node for good, so only the parent can be repaired. */
  @Test
  void aSplitWhoseChildCannotBeElectedDoesNotHoldUpTheRepairOfItsParent() throws IOException {
    // n1 must not come to lead the parent: its forged charter would make it refuse the step.
    Stalls.outlast();
    nodes.found(3);
    Charter.Builder midStep = nodes.describe().getCharter().toBuilder();
    long at = midStep.getShards(0).getRange().getUntil() / 2;
    midStep.addStepsBuilder().getSplitBuilder().setChild(3).setAt(at);
    midStep.addStandingsBuilder().setName("n2").setState(NodeStanding.State.GONE);
    Charter charter = midStep.build();
    // n1 has a replica of the child already, as after it has skipped the split by a snapshot.
    Charter.Builder early = nodes.describe().getCharter().toBuilder();
    early.addShardsBuilder().setId(3).addAllReplicas(List.of("n0", "n1", "n2"));
    nodes.stop(2);
    nodes
        .get(1)
        .router()
        .orElseThrow()
        .shards()
        .adopt(early.setVersion(early.getVersion() + 1).build());
    eventually().until(() -> nodes.get(1).report().join().getReplicasCount() == 4);

    try (Peers peers = new Peers(AllowedHosts.ANY)) {
      StepCalls calls = new StepCalls(nodes.get(0).router().orElseThrow(), peers);
      StepCalls.Outcome outcome =
          eventually()
              .until(
                  () -> calls.attemptInShard(charter, charter.getSteps(0)).join(),
                  it -> it.result().isPresent());

      assertThat(outcome.waiting()).isEqualTo("the new shard has no leader yet");
      Charter next = outcome.result().orElseThrow().apply(charter);
      assertThat(Planner.plan(next.toBuilder().setVersion(9).build()).getStepsList())
          .anyMatch(step -> Steps.describe(step).equals("dropping n2 from shard 0"));
    }
  }
}
