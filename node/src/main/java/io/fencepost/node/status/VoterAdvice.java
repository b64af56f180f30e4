package io.fencepost.node.status;

import static java.util.stream.Collectors.toMap;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Warns of what leaves a group less to spare than its number of replicas suggests. */
record VoterAdvice(
    Charter charter,
    List<ClusterStatus.Node> nodes,
    List<ClusterStatus.Shard> shards,
    ClusterStatus.Placement placement) {
  private static final String SUSPENDED =
      "%s is suspended, since it was silent. It votes again by itself once it has caught up. Until then it cannot stand in for another node that stops or fails.";
  private static final String NONE_TO_SPARE =
      "%s no replica to spare. Updates go on, but stop or restart no other node until that is mended.";
  private static final String ABSENT =
      "The replicas of %s are made anew on nodes that have room, since it has been silent for long. It is given shards again if it returns. If it never will, see `fencepost nodes remove --help`.";
  private static final String ZONE =
      "The loss of zone %s would stop shards %s, since most of their replicas are there. Add nodes in other zones, until there are three zones at least.";

  List<String> warnings() {
    Stream<String> suspended =
        Stream.concat(
                shards.stream().flatMap(it -> it.suspended().stream()),
                placement.suspended().stream())
            .distinct()
            .sorted();
    return Stream.of(
            suspended.map(SUSPENDED::formatted),
            ofSpares(),
            charter.getAbsentList().stream().map(ABSENT::formatted),
            ofZones())
        .flatMap(some -> some)
        .toList();
  }

  private Stream<String> ofSpares() {
    List<Integer> bare =
        shards.stream().filter(this::hasUsedItsSpare).map(ClusterStatus.Shard::id).toList();
    String which =
        bare.size() == shards.size() ? "The shards have" : "Shards " + ShardList.of(bare) + " have";
    return bare.isEmpty() ? Stream.empty() : Stream.of(NONE_TO_SPARE.formatted(which));
  }

  /** Whether it serves without some replica, and would stop without one more. */
  private boolean hasUsedItsSpare(ClusterStatus.Shard shard) {
    long serving =
        nodes.stream()
            .filter(node -> shard.voters().contains(node.name()) && serves(node, shard))
            .count();
    return shard.leader() != null
        && serving < shard.voters().size() + shard.suspended().size()
        && 2 * (serving - 1) <= shard.voters().size();
  }

  private static boolean serves(ClusterStatus.Node node, ClusterStatus.Shard shard) {
    return !node.state().equals("sick")
        && node.replicas().stream()
            .anyMatch(
                it -> it.shard() == shard.id() && Set.of("leader", "follower").contains(it.role()));
  }

  /** Whoever puts every node into one zone knows what its loss would do. */
  private Stream<String> ofZones() {
    Map<String, String> zoneOf =
        charter.getMembersList().stream().collect(toMap(Member::getName, Member::getZone));
    Set<String> zones = new TreeSet<>(zoneOf.values());
    return zones.stream()
        .filter(zone -> !zone.isEmpty() && zones.size() > 1)
        .flatMap(
            zone -> {
              List<Integer> stopped =
                  charter.getShardsList().stream()
                      .filter(shard -> needs(shard, zone, zoneOf))
                      .map(ShardLayout::getId)
                      .toList();
              return stopped.isEmpty()
                  ? Stream.empty()
                  : Stream.of(ZONE.formatted(zone, ShardList.of(stopped)));
            });
  }

  private static boolean needs(ShardLayout shard, String zone, Map<String, String> zoneOf) {
    long there = shard.getReplicasList().stream().map(zoneOf::get).filter(zone::equals).count();
    return 2 * there >= shard.getReplicasCount();
  }
}
