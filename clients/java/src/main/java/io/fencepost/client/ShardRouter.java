package io.fencepost.client;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The client's map of the cluster: a route to each shard that it has heard of. A shard's first hash
 * never changes, so routes are only ever added, by charters and by claims alike, in any order.
 */
final class ShardRouter {
  private final Timers timers;
  private final TurnTimes turnTimes = new TurnTimes();
  private final Members members;
  private final Map<Integer, Route> routesByShard = new HashMap<>();
  private final TreeMap<Long, Route> routesByFirstHash = new TreeMap<>();
  private final Set<RetryingRequest> awaitingMap = new LinkedHashSet<>();
  private final Ration probesInOutage;
  private @Nullable Route lastToAsk;
  private long lastCallNumber;

  ShardRouter(Transport transport, Timers timers, @Nullable String clusterId) {
    this.timers = timers;
    probesInOutage = new Ration(timers, TimeUnit.SECONDS.toNanos(1));
    members = new Members(address -> new Link(address, transport, timers, this), timers, clusterId);
  }

  TurnTimes turnTimes() {
    return turnTimes;
  }

  Timers timers() {
    return timers;
  }

  Members members() {
    return members;
  }

  long nextCallNumber() {
    return ++lastCallNumber;
  }

  /**
   * While several shards have long had no leader, their nodes need their time to recover, and so
   * those routes share a ration. One that asks alone needs none.
   */
  boolean mayProbeInOutage(Route route) {
    boolean asksAlone = route.equals(lastToAsk);
    lastToAsk = route;
    return asksAlone || probesInOutage.tryTake();
  }

  /** One shard is back, and so may the others be. */
  void outageEnded() {
    probesInOutage.refill();
  }

  /** The route to the shard that owns the hash, or null until the first node has answered. */
  @Nullable Route routeTo(long hash) {
    Map.Entry<Long, Route> owner = routesByFirstHash.floorEntry(hash);
    return owner == null ? null : owner.getValue();
  }

  void awaitMap(RetryingRequest call) {
    awaitingMap.add(call);
  }

  void stopAwaitingMap(RetryingRequest call) {
    awaitingMap.remove(call);
  }

  void connected(Link link, ClusterMap map) {
    takeCharter(link, map);
    if (members.isMember(link)) {
      members.dropStrangers().forEach(this::forget);
    }
    map.getLogTimesMsMap().forEach(this::guessLogTime);
    map.getLeadersList().forEach(claim -> announced(link, claim));
    routes().forEach(Route::flush);
    List<RetryingRequest> calls = List.copyOf(awaitingMap);
    awaitingMap.clear();
    calls.forEach(RetryingRequest::dispatch);
  }

  void described(Link link, ClusterMap map) {
    takeCharter(link, map);
    map.getLeadersList().forEach(claim -> heard(link, claim));
  }

  /** What a node knows of a shard, which may be old. */
  void heard(Link teller, ShardLeader claim) {
    Route route = learnShard(claim);
    if (route != null) {
      route.followIfNewer(teller, claim);
    }
  }

  void announced(Link from, ShardLeader claim) {
    Route route = learnShard(claim);
    if (route != null) {
      route.announced(from, claim);
    }
  }

  @Nullable Route learnShard(ShardLeader claim) {
    return learnShard(claim.getShard(), claim.getFrom());
  }

  void broken(Link link) {
    forget(link);
    members.fallBackOnSeeds();
  }

  private void guessLogTime(int shard, long millis) {
    Route route = routesByShard.get(shard);
    if (route != null) {
      route.guessLogTime(millis);
    }
  }

  private void forget(Link link) {
    routes().forEach(route -> route.broken(link));
  }

  private void takeCharter(Link link, ClusterMap map) {
    if (!map.hasCharter()) {
      members.heardOfVersion(link, map.getCharterVersion());
    } else if (members.adopt(map.getCharter())) {
      learnShards(map.getCharter());
      members.dropStrangers().forEach(this::forget);
      routes().forEach(Route::membersChanged);
    }
  }

  private void learnShards(Charter charter) {
    List<ShardLayout> shards =
        charter.getShardsList().stream()
            .sorted(Comparator.comparingLong(shard -> shard.getRange().getFrom()))
            .toList();
    if (routesByShard.isEmpty()) {
      Route first = new Route(this, new LogClock(timers, new LogClock(timers, null)));
      routesByShard.put(shards.get(0).getId(), first);
      routesByFirstHash.put(0L, first);
    }
    shards.forEach(shard -> learnShard(shard.getId(), shard.getRange().getFrom()));
  }

  private @Nullable Route learnShard(int shard, long firstHash) {
    Route known = routesByShard.get(shard);
    Route parent = routeTo(firstHash);
    if (known != null || parent == null || routesByFirstHash.containsKey(firstHash)) {
      return known;
    }
    Route child = parent.newChild();
    routesByShard.put(shard, child);
    routesByFirstHash.put(firstHash, child);
    parent.handOver(child);
    return child;
  }

  private List<Route> routes() {
    return List.copyOf(routesByShard.values());
  }
}
