package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LoadsTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int SHARDS = 24;

  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<Long, Long> ratesByHash = new TreeMap<>();
  private Charter charter = evenCharter();

  @Test
  void aBusyShardIsSplitAndSpreadAndThePlannerDoesNotUndoThat() {
    addEntities(1_000, 3, KeyHash.SPACE);
    addEntities(1_000, 20, KeyHash.SPACE / SHARDS);

    assertThat(stepsUntilQuiet()).isBetween(2, 8);
    assertThat(NODES).allMatch(node -> survey().loadOf(node) < 13_000);
  }

  @Test
  void oneBusyEntityIsNoReasonToSplit() {
    addEntities(1_000, 3, KeyHash.SPACE);
    addEntities(1, 20_000, KeyHash.SPACE);
    assertThat(stepsUntilQuiet()).isZero();
  }

  @Test
  void aLoadThatIsLightOrEvenMovesNothing() {
    addEntities(1_000, 4, KeyHash.SPACE / SHARDS);
    assertThat(stepsUntilQuiet()).isZero();
    addEntities(10_000, 10, KeyHash.SPACE);
    assertThat(stepsUntilQuiet()).isZero();
  }

  @Test
  void nothingMovesWhileAShardIsAwayFromItsFirstReplica() {
    addEntities(1_000, 20, KeyHash.SPACE / SHARDS);
    Loads loads = survey();
    loads.leaders().put(1, "c");
    assertThat(loads.relief()).isEmpty();
  }

  private void addEntities(int count, long rate, long belowHash) {
    random.longs(count, 0, belowHash).forEach(hash -> ratesByHash.put(hash, rate));
  }

  private int stepsUntilQuiet() {
    int steps = 0;
    for (int surveys = 0; surveys < 100; surveys++) {
      Optional<Charter> next = Optional.of(survey()).filter(Loads::isUneven).flatMap(Loads::relief);
      if (next.isPresent()) {
        steps++;
        charter = next.get();
        for (PlacementStep step : charter.getStepsList()) {
          charter = Steps.finishSplit(charter, step);
        }
        charter = Planner.plan(charter);
      }
    }
    return steps;
  }

  /** Its rates are a few percent off, as sampled ones are. */
  private Loads survey() {
    Loads loads = new Loads(charter, new HashMap<>(), ratesByHash, new HashMap<>());
    for (ShardLayout shard : charter.getShardsList()) {
      HashRange range = shard.getRange();
      long rate =
          ratesByHash.subMap(range.getFrom(), range.getUntil()).values().stream()
              .reduce(0L, Long::sum);
      loads.byShard().put(shard.getId(), (long) (rate * random.nextDouble(0.95, 1.05)));
      loads.leaders().put(shard.getId(), shard.getReplicas(0));
    }
    return loads;
  }

  private static Charter evenCharter() {
    Charter.Builder even = Charter.newBuilder().setVersion(10);
    NODES.forEach(node -> even.addMembersBuilder().setName(node));
    even.getPlacementBuilder().setId(Placement.GROUP).addAllReplicas(NODES);
    List<String> replicas = new ArrayList<>(NODES);
    for (int id = 0; id < SHARDS; id++) {
      even.addShardsBuilder()
          .setId(id)
          .addAllReplicas(replicas)
          .getRangeBuilder()
          .setFrom(KeyHash.SPACE * id / SHARDS)
          .setUntil(KeyHash.SPACE * (id + 1) / SHARDS);
      Collections.rotate(replicas, -1);
    }
    return even.build();
  }
}
