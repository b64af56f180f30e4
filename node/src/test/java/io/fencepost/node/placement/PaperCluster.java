package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.state.Formats;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.MoveStep;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A charter whose steps finish in a random order, and the rules that hold at every moment. */
final class PaperCluster {
  private final Random random;
  private final IntFunction<String> zoneOf;
  private int started;

  /** By address: the nodes that run. */
  final Map<String, Identity> answers = new HashMap<>();

  final List<PlacementStep> finished = new ArrayList<>();
  long copiedHashes;
  Charter charter;

  /**
   * @param zones node n is in zone n modulo this, or in none if this is 0
   */
  PaperCluster(int nodes, int shards, int zones, long seed) {
    random = new Random(seed);
    zoneOf = node -> zones == 0 ? "" : "z" + node % zones;
    List<Member> members = IntStream.range(0, nodes).mapToObj(it -> start()).toList();
    charter = Charters.draft("c", members, shards, Map.of("records", "db:1"));
  }

  /** The nodes are called n0, n1 and so on, and answer at n0:1, n1:1. */
  Member start() {
    String name = "n" + started;
    Member member =
        Member.newBuilder()
            .setName(name)
            .setAddress(name + ":1")
            .setReplicationAddress(name + ":2")
            .setZone(zoneOf.apply(started++))
            .build();
    answers.put(
        member.getAddress(),
        Identity.newBuilder().setMember(member).setFormat(Formats.NEWEST).build());
    return member;
  }

  void kill(String name) {
    answers.remove(name + ":1");
  }

  void add(int nodes) {
    for (int i = 0; i < nodes; i++) {
      wish(PlacementChange.newBuilder().setAdd(start().getAddress()));
    }
  }

  /** Every wish is made twice, and the second time must change nothing. */
  void wish(PlacementChange.Builder change) {
    Charter granted = new NodeChanges(answers).grant(charter, change.build());
    assertThat(new NodeChanges(answers).grant(granted, change.build())).isEqualTo(granted);
    commit(granted);
  }

  void settle() {
    int mostSteps = 20 * (charter.getShardsCount() + charter.getMembersCount());
    for (int steps = 0; finishAStep(); steps++) {
      assertThat(steps).as("steps without an end").isLessThan(mostSteps);
    }
    assertThat(Planner.plan(charter)).isEqualTo(charter);
  }

  boolean finishAStep() {
    plan();
    if (charter.getStepsCount() == 0) {
      return false;
    }
    PlacementStep step = charter.getSteps(random.nextInt(charter.getStepsCount()));
    List<String> replicas = Layouts.group(charter, step.getShard()).getReplicasList();
    commit(
        step.hasSplit()
            ? Steps.finishSplit(charter, step)
            : Steps.finishMove(charter, step, Steps.replicasAfter(replicas, step.getMove())));
    finished.add(step);
    copiedHashes += isCopy(step) ? Layouts.width(Layouts.group(charter, step.getShard())) : 0;
    return true;
  }

  void plan() {
    commit(Planner.plan(charter));
    assertThat(charter.getStepsList()).extracting(PlacementStep::getShard).doesNotHaveDuplicates();
    List<PlacementStep> copies = charter.getStepsList().stream().filter(this::isCopy).toList();
    assertThat(copies).extracting(it -> it.getMove().getTo()).doesNotHaveDuplicates();
    assertThat(copies)
        .extracting(it -> Layouts.group(charter, it.getShard()).getReplicas(0))
        .doesNotHaveDuplicates();
  }

  long copies() {
    return finished.stream().filter(this::isCopy).count();
  }

  private boolean isCopy(PlacementStep step) {
    MoveStep move = step.getMove();
    return step.getShard() != Placement.GROUP && !move.getTo().isEmpty() && !move.getCalledOff();
  }

  List<ShardLayout> heldBy(String node) {
    return charter.getShardsList().stream().filter(it -> Layouts.names(it, node)).toList();
  }

  List<ShardLayout> ledBy(String node) {
    return charter.getShardsList().stream().filter(it -> it.getReplicas(0).equals(node)).toList();
  }

  private void commit(Charter next) {
    if (!next.equals(charter)) {
      charter = Charters.checked(next.toBuilder().setVersion(charter.getVersion() + 1).build());
    }
  }
}
