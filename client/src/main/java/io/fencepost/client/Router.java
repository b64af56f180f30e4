package io.fencepost.client;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The client's map of the cluster: a link to each node, and a route to each shard. */
final class Router {
  private final Transport transport;
  private final Timers timers;
  private final Map<String, Link> linksByAddress = new LinkedHashMap<>();
  private final Map<Integer, Route> routesByShard = new HashMap<>();
  private final TreeMap<Long, Route> routesByFirstHash = new TreeMap<>();
  private final Set<Call> awaitingMap = new LinkedHashSet<>();
  private @Nullable String clusterId;

  Router(Transport transport, Timers timers, @Nullable String clusterId) {
    this.transport = transport;
    this.timers = timers;
    this.clusterId = clusterId;
  }

  void connect(List<String> addresses) {
    addresses.forEach(this::linkTo);
  }

  void close() {
    linksByAddress.values().forEach(Link::close);
  }

  Timers timers() {
    return timers;
  }

  /** The route to the entity's shard, or null until the first node has answered. */
  @Nullable Route routeTo(String entity) {
    Map.Entry<Long, Route> owner = routesByFirstHash.floorEntry(KeyHash.of(entity));
    return owner == null ? null : owner.getValue();
  }

  void awaitMap(Call call) {
    awaitingMap.add(call);
  }

  void stopAwaitingMap(Call call) {
    awaitingMap.remove(call);
  }

  /** What is wrong with each node that cannot be reached. */
  String troubles() {
    return linksByAddress.values().stream()
        .filter(link -> !link.isUp())
        .map(link -> " " + link.trouble() + ".")
        .collect(Collectors.joining());
  }

  /** Why a node with this charter must not be used, or null if it may be. */
  @Nullable String objectionTo(Charter charter) {
    if (charter.getShardsCount() == 0) {
      return "its cluster is not founded yet; run `fencepost init`";
    }
    if (clusterId != null && !clusterId.equals(charter.getClusterId())) {
      return "it belongs to cluster " + charter.getClusterId() + ", not to " + clusterId;
    }
    return null;
  }

  void connected(Link link, ClusterMap map) {
    if (routesByShard.isEmpty()) {
      adopt(map.getCharter());
    }
    map.getLeadersList().forEach(claim -> announced(link, claim));
    routesByShard.values().forEach(Route::flush);
    List<Call> calls = List.copyOf(awaitingMap);
    awaitingMap.clear();
    calls.forEach(Call::dispatch);
  }

  /**
   * A node that is cut off goes on describing itself as the leader, so only a later term counts.
   */
  void described(ClusterMap map) {
    for (ShardLeader claim : map.getLeadersList()) {
      Route route = routesByShard.get(claim.getShard());
      if (route != null) {
        route.followIfNewer(claim);
      }
    }
  }

  void announced(Link from, ShardLeader claim) {
    Route route = routesByShard.get(claim.getShard());
    if (route != null) {
      route.announced(from, claim);
    }
  }

  void broken(Link link) {
    routesByShard.values().forEach(route -> route.broken(link));
  }

  void askAround() {
    linksByAddress.values().forEach(Link::describe);
  }

  /** From here on, only the addresses that the cluster gives for itself are used. */
  private void adopt(Charter charter) {
    clusterId = charter.getClusterId();
    Map<String, Link> members = new HashMap<>();
    for (Member member : charter.getMembersList()) {
      members.put(member.getName(), linkTo(member.getAddress()));
    }
    for (Link link : List.copyOf(linksByAddress.values())) {
      if (!members.containsValue(link)) {
        link.close();
        linksByAddress.values().remove(link);
      }
    }
    for (ShardLayout shard : charter.getShardsList()) {
      Map<String, Link> replicas = new LinkedHashMap<>();
      for (String name : shard.getReplicasList()) {
        replicas.put(name, Objects.requireNonNull(members.get(name)));
      }
      Route route = new Route(replicas, timers);
      routesByShard.put(shard.getId(), route);
      routesByFirstHash.put(shard.getRange().getFrom(), route);
    }
  }

  private Link linkTo(String address) {
    Link link = linksByAddress.get(address);
    if (link == null) {
      link = new Link(address, transport, timers, this);
      linksByAddress.put(address, link);
      link.connect();
    }
    return link;
  }
}
