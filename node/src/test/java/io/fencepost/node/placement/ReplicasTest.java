package io.fencepost.node.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.ShardLayout;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many replicas the planner keeps, and where, on paper. */
class ReplicasTest {
  private static final Duration PATIENCE = Duration.ofSeconds(300);

  private final Set<String> silent = new HashSet<>();
  private final Set<String> full = new HashSet<>();
  private RollCall rollCall = new RollCall(silent::contains, full::contains);
  private PaperCluster cluster = new PaperCluster(6, 12, 3, 1);
  private long nowNanos;

  @Test
  void aSilentNodesReplicasGoToItsZoneInTimeAndComeBackWithIt() {
    Charter before = cluster.charter;
    silent.add("n0");
    pass(300);
    assertThat(cluster.charter).isEqualTo(before);

    pass(1);
    cluster.settle();
    assertThat(Layouts.holdsNothing(cluster.charter, "n0")).isTrue();
    assertThat(Layouts.groups(cluster.charter))
        .allSatisfy(it -> assertThat(byZone(it)).containsExactly(1L, 1L, 1L));

    silent.clear();
    pass(1);
    cluster.settle();
    assertThat(cluster.heldBy("n0")).hasSize(6);
  }

  @Test
  void nothingChangesWhileNoOtherNodeCouldTakeThem() {
    cluster = new PaperCluster(3, 1, 0, 1);
    Charter before = cluster.charter;
    silent.add("n0");
    pass(1_000);
    assertThat(cluster.charter).isEqualTo(before);

    cluster.add(1);
    pass(1);
    cluster.settle();

    assertThat(Layouts.holdsNothing(cluster.charter, "n0")).isTrue();
  }

  @Test
  void anAnswerOrAGapInTheWatchBeginsTheWaitAnewButANewLeaderDoesNotForgive() {
    silent.add("n0");
    pass(200);
    silent.clear();
    pass(1);
    silent.add("n0");
    pass(200);
    nowNanos += PATIENCE.toNanos();
    pass(200);
    assertThat(cluster.charter.getAbsentList()).isEmpty();

    pass(101);
    rollCall = new RollCall(silent::contains, full::contains);
    pass(1);

    assertThat(cluster.charter.getAbsentList()).containsExactly("n0");
  }

  @Test
  void aCopyToANodeThatHasNoRoomGoesElsewhere() {
    silent.add("n0");
    pass(301);
    cluster.plan();
    List<Integer> held =
        cluster.heldBy("n3").stream()
            .filter(it -> it.getLearnersCount() == 0)
            .map(ShardLayout::getId)
            .toList();
    assertThat(cluster.charter.getStepsList()).anyMatch(it -> it.getMove().getTo().equals("n3"));

    full.add("n3");
    pass(1);
    while (!Layouts.holdsNothing(cluster.charter, "n0")) {
      assertThat(cluster.finishAStep()).isTrue();
    }

    assertThat(cluster.heldBy("n3")).extracting(ShardLayout::getId).isSubsetOf(held);
  }

  @Test
  void aGroupThatHasLostItsMajorityIsLeftAsItIs() {
    cluster = new PaperCluster(5, 10, 0, 1);
    silent.addAll(List.of("n0", "n1"));
    List<ShardLayout> stopped =
        cluster.heldBy("n0").stream().filter(cluster.heldBy("n1")::contains).toList();
    pass(301);

    cluster.settle();

    assertThat(stopped)
        .isNotEmpty()
        .hasSameSizeAs(cluster.heldBy("n0"))
        .hasSameSizeAs(cluster.heldBy("n1"));
    for (ShardLayout shard : stopped) {
      assertThat(Layouts.group(cluster.charter, shard.getId()).getReplicasList())
          .hasSameElementsAs(shard.getReplicasList());
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "5, 40", "6, 1", "6, 60", "9, 72", "12, 48"})
  void fiveReplicasOutlastAnyOfThreeZonesWhetherFoundedOrGrown(int nodes, int shards) {
    cluster = new PaperCluster(nodes, shards, 3, 1);
    Charter founded =
        Charters.draft(
            "c", cluster.charter.getMembersList(), shards, 5, cluster.charter.getDatabasesList());

    cluster.wish(replicas(5));
    cluster.settle();

    for (Charter charter : List.of(founded, cluster.charter)) {
      cluster.charter = charter;
      for (ShardLayout group : Layouts.groups(charter)) {
        assertThat(byZone(group)).containsExactlyInAnyOrder(2L, 2L, 1L);
      }
      int share = 5 * charter.getShardsCount() / nodes;
      assertThat(Layouts.activeNodes(charter))
          .allSatisfy(
              node -> assertThat(cluster.heldBy(node).size()).isBetween(share - 1, share + 1));
    }
  }

  @Test
  void fiveTakeFiveNodesAndAreForGood() {
    cluster = new PaperCluster(4, 4, 0, 1);
    assertThatThrownBy(() -> cluster.wish(replicas(5))).hasMessageContaining("there are 4");
    assertThatThrownBy(() -> cluster.wish(replicas(4))).hasMessageContaining("3 replicas or 5");
    cluster.add(1);
    cluster.wish(replicas(5));

    assertThatThrownBy(() -> cluster.wish(replicas(3))).hasMessageContaining("cannot go back");
    assertThatThrownBy(() -> cluster.wish(PlacementChange.newBuilder().setDrain("n0")))
        .hasMessageContaining("Five replicas need five");
  }

  @Test
  void planningEndsWhoeverFallsSilentOrFillsInTheMiddleOfSteps() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      int nodes = 5 + random.nextInt(4);
      int replicas = random.nextBoolean() ? 3 : 5;
      cluster = new PaperCluster(nodes, 1 + random.nextInt(16), random.nextInt(4), seed);
      cluster.wish(replicas(replicas));
      for (int change = 0; change < 10; change++) {
        Set<String> which = random.nextInt(4) == 0 ? full : silent;
        String node = "n" + random.nextInt(nodes);
        if (!which.remove(node)) {
          which.add(node);
        }
        pass(random.nextInt(400));
        cluster.finishAStep();
      }
      cluster.settle();
      silent.clear();
      full.clear();
      pass(1);
      cluster.settle();
      assertThat(Layouts.groups(cluster.charter)).allMatch(it -> it.getReplicasCount() == replicas);
    }
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      Charter noted = rollCall.take(cluster.charter, PATIENCE, nowNanos).apply(cluster.charter);
      if (!noted.equals(cluster.charter)) {
        cluster.charter = noted.toBuilder().setVersion(noted.getVersion() + 1).build();
      }
    }
  }

  private Collection<Long> byZone(ShardLayout group) {
    return group.getReplicasList().stream()
        .collect(
            groupingBy(
                node -> Layouts.member(cluster.charter, node).orElseThrow().getZone(), counting()))
        .values();
  }

  private static PlacementChange.Builder replicas(int count) {
    return PlacementChange.newBuilder().setReplicas(count);
  }
}
