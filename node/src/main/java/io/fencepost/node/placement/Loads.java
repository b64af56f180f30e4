package io.fencepost.node.placement;

import static java.util.Comparator.comparingLong;

import io.fencepost.node.charter.Charters;
import io.fencepost.node.traffic.Sampler;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.FrequentEntity;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the shards save each second, and the one step that relieves a node which has far more than
 * its share (journal/fitness.md). The planner evens out keys, and so misses keys that are busy.
 *
 * @param busiestByHash the rates of the busiest entities, by their keys' hashes
 * @param leaders by the shard's id
 */
record Loads(
    Charter charter,
    Map<Integer, Long> byShard,
    NavigableMap<Long, Long> busiestByHash,
    Map<Integer, String> leaders) {
  /** Below this, a node has time to spare whatever its share. */
  static final long BUSY_PER_SECOND = 5_000;

  private static final double TIMES_ITS_SHARE = 1.5;

  /** The rates are estimates, so a step must take this much off the busiest node to count. */
  private static final double LEAST_GAIN = 0.1;

  private record HandOver(ShardLayout shard, String heir, long higherLoad) {}

  static Loads of(Charter charter, List<NodeReport> reports) {
    Loads loads = new Loads(charter, new HashMap<>(), new TreeMap<>(), new HashMap<>());
    for (NodeReport node : reports) {
      node.getTraffic()
          .getSavedByShardMap()
          .forEach(
              (id, saved) -> loads.byShard.merge(id, saved / Sampler.WINDOW_SECONDS, Long::sum));
      for (FrequentEntity it : node.getTraffic().getFrequentList()) {
        long rate = it.getSavedUpdates() / Sampler.WINDOW_SECONDS;
        loads.busiestByHash.merge(KeyHash.of(it.getEntity()), rate, Long::sum);
      }
      node.getReplicasList().stream()
          .filter(it -> it.getRole() == ReplicaReport.Role.LEADER)
          .forEach(it -> loads.leaders.put(it.getShard(), node.getName()));
    }
    return loads;
  }

  /** Fewer shards than nodes are an operator's choice. */
  boolean isUneven() {
    List<String> nodes = Layouts.activeNodes(charter);
    double share = nodes.stream().mapToLong(this::loadOf).average().orElse(0);
    return charter.getShardsCount() >= nodes.size()
        && loadOf(busiestNode()) >= Math.max(BUSY_PER_SECOND, TIMES_ITS_SHARE * share);
  }

  /** There is none during a step, or while a node that is down or unfit leaves its shards. */
  Optional<Charter> relief() {
    if (charter.getStepsCount() > 0
        || !charter.getShardsList().stream()
            .allMatch(it -> it.getReplicas(0).equals(leaders.get(it.getId())))) {
      return Optional.empty();
    }
    return handOver(busiestNode()).or(() -> split(busiestNode()));
  }

  private Optional<Charter> handOver(String node) {
    long load = loadOf(node);
    return shardsOf(node)
        .flatMap(shard -> heirsOf(shard).map(heir -> weigh(shard, heir, load)))
        .min(comparingLong(HandOver::higherLoad))
        .filter(best -> best.higherLoad <= (1 - LEAST_GAIN) * load)
        .map(
            it ->
                Planner.handOver(
                    charter, it.shard.toBuilder().setLedByLoad(true).build(), it.heir));
  }

  /** A node that leads nothing may be down. */
  private Stream<String> heirsOf(ShardLayout shard) {
    return shard.getReplicasList().stream().skip(1).filter(leaders::containsValue);
  }

  private HandOver weigh(ShardLayout shard, String heir, long leadersLoad) {
    long rate = rateOf(shard);
    return new HandOver(shard, heir, Math.max(leadersLoad - rate, loadOf(heir) + rate));
  }

  /** Shards are never merged, so one is split only if a half of it could then be handed over. */
  private Optional<Charter> split(String node) {
    long load = loadOf(node);
    return shardsOf(node)
        .max(comparingLong(this::rateOf))
        .filter(it -> 2 * rateOf(it) > load && 2 * busiestEntityIn(it) < rateOf(it))
        .filter(
            it ->
                heirsOf(it)
                    .anyMatch(heir -> loadOf(heir) + rateOf(it) / 2.0 <= (1 - LEAST_GAIN) * load))
        .filter(it -> Layouts.width(it) >= Steps.NARROWEST_TO_SPLIT)
        .filter(it -> charter.getShardsCount() < Charters.MAX_SHARDS)
        .map(it -> Steps.beginSplit(charter, it));
  }

  /** Leaves all shards to the planner again, as a new node must get its share of them. */
  static Charter forget(Charter charter) {
    Charter.Builder next = charter.toBuilder();
    next.getShardsBuilderList().forEach(ShardLayout.Builder::clearLedByLoad);
    return next.build();
  }

  long loadOf(String node) {
    return shardsOf(node).mapToLong(this::rateOf).sum();
  }

  private String busiestNode() {
    return Layouts.activeNodes(charter).stream().max(comparingLong(this::loadOf)).orElse("");
  }

  private Stream<ShardLayout> shardsOf(String node) {
    return charter.getShardsList().stream().filter(it -> it.getReplicas(0).equals(node));
  }

  private long rateOf(ShardLayout shard) {
    return byShard.getOrDefault(shard.getId(), 0L);
  }

  private long busiestEntityIn(ShardLayout shard) {
    return busiestByHash
        .subMap(shard.getRange().getFrom(), shard.getRange().getUntil())
        .values()
        .stream()
        .reduce(0L, Math::max);
  }
}
