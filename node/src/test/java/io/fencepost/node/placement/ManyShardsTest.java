package io.fencepost.node.placement;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ShardLayout;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clusters in which each node leads several shards. */
class ManyShardsTest {
  @ParameterizedTest
  @CsvSource({
    "3,0", "4,0", "5,0", "6,0", "7,0", "8,0", "9,0", "12,0", "24,0", "96,0", "6,3", "24,3"
  })
  void eachPeerOfANodeTakesOverAnEqualShareOfWhatItLeads(int nodes, int zones) {
    PaperCluster cluster = found(nodes, zones);

    for (String node : Layouts.activeNodes(cluster.charter)) {
      List<ShardLayout> led = cluster.ledBy(node);
      Multiset<String> heirs = HashMultiset.create();
      led.forEach(shard -> heirs.add(shard.getReplicas(1)));
      int share = led.size() / heirs.elementSet().size();

      assertThat(led).hasSize(Math.min(nodes - 1, Charters.PEERS));
      assertThat(cluster.heldBy(node)).hasSize(3 * led.size());
      assertThat(peersOf(cluster, node))
          .hasSizeLessThanOrEqualTo(Charters.PEERS)
          .isEqualTo(heirs.elementSet());
      assertThat(heirs.entrySet()).allMatch(it -> it.getCount() - share <= (zones == 0 ? 0 : 1));
    }
  }

  @ParameterizedTest
  @CsvSource({"4,3", "7,2", "10,3", "11,3", "23,5"})
  void unevenZonesStillHoldOneReplicaEach(int nodes, int zones) {
    Charter charter = found(nodes, zones).charter;

    for (ShardLayout shard : charter.getShardsList()) {
      assertThat(
              shard.getReplicasList().stream()
                  .map(node -> Layouts.member(charter, node).orElseThrow().getZone())
                  .distinct())
          .hasSize(Math.min(3, zones));
    }
  }

  @ParameterizedTest
  @CsvSource({"1,2", "2,4", "3,6", "6,30", "128,1024", "200,1000", "2000,1024"})
  void theDefaultStaysWithinTheLimit(int nodes, int shards) {
    assertThat(Charters.shardsToSpreadOver(nodes)).isEqualTo(shards);
  }

  @ParameterizedTest
  @CsvSource({"12,24,0", "12,24,3", "24,25,0", "6,24,0"})
  void aClusterThatGrowsKeepsItsNodesPeersFew(int from, int to, int zones) {
    PaperCluster cluster = found(from, zones);
    cluster.add(to - from);
    cluster.settle();

    IntSummaryStatistics peers =
        Layouts.activeNodes(cluster.charter).stream()
            .mapToInt(node -> peersOf(cluster, node).size())
            .summaryStatistics();
    assertThat(peers.getMax()).isLessThanOrEqualTo(Charters.PEERS + 2);
  }

  private static PaperCluster found(int nodes, int zones) {
    return new PaperCluster(nodes, Charters.shardsToSpreadOver(nodes), zones, 1);
  }

  private static Set<String> peersOf(PaperCluster cluster, String node) {
    return cluster.heldBy(node).stream()
        .flatMap(shard -> shard.getReplicasList().stream())
        .filter(other -> !other.equals(node))
        .collect(toSet());
  }
}
