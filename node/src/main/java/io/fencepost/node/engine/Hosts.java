package io.fencepost.node.engine;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fencepost.node.charter.Charters;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The hosts of all of a node's replicas and tombstones. Any thread may call it. */
final class Hosts {
  private final Services node;
  private final List<Crew> crews;
  private final Map<Integer, ReplicaHost> byGroup = new ConcurrentHashMap<>();
  private final Cache<Integer, Envelope> early =
      CacheBuilder.newBuilder().maximumSize(Charters.MAX_SHARDS).build();
  private volatile boolean stopped;

  Hosts(Services node) {
    this.node = node;
    crews =
        IntStream.range(0, node.loops().count())
            .mapToObj(index -> new Crew(node, node.loops().at(index)))
            .toList();
  }

  @Nullable ReplicaHost get(int group) {
    return byGroup.get(group);
  }

  Collection<ReplicaHost> all() {
    return byGroup.values();
  }

  /** Only that loop may call it. */
  Collection<ReplicaHost> onLoop(int index) {
    return crews.get(index).hosts();
  }

  /**
   * Hosts the replica in place of any earlier one of its group. It waits for the loop, but not for
   * {@link ReplicaHost#whenSynced}.
   *
   * @param listener has the state of the replica's snapshot already. Without one, the replica
   *     answers its peers, but replays and copies nothing until it is {@link ReplicaHost#attach
   *     given} one.
   */
  ReplicaHost open(int group, StoredReplica stored, Start start, @Nullable LogListener listener) {
    Crew crew = crews.get(node.loops().of(group).index());
    Supplier<ReplicaHost> opening =
        () -> {
          Optional.ofNullable(get(group)).ifPresent(ReplicaHost::stop);
          ReplicaHost host = new ReplicaHost(node, crew, group, stored, start);
          byGroup.put(group, host);
          host.begin(listener);
          if (stopped || !host.isAdmitted()) {
            host.stop();
          }
          Optional.ofNullable(early.asMap().remove(group)).ifPresent(host::receive);
          return host;
        };
    return Services.outcomeOf(CompletableFuture.supplyAsync(opening, crew.loop));
  }

  /** For one that has stopped. */
  void forget(ReplicaHost host) {
    byGroup.remove(host.group, host);
  }

  /** A split's child asks for votes a moment before the other nodes have founded it. */
  void keepForNextHost(int group, Envelope envelope) {
    early.put(group, envelope);
  }

  void diskHasSynced() {
    crews.forEach(Crew::diskHasSynced);
  }

  /** Once that is done, no replica stores, sends or replays any more. */
  CompletableFuture<Void> stop() {
    stopped = true;
    return CompletableFuture.allOf(
        crews.stream()
            .map(
                crew ->
                    CompletableFuture.runAsync(
                        () -> List.copyOf(crew.hosts()).forEach(ReplicaHost::stop), crew.loop))
            .toArray(CompletableFuture[]::new));
  }
}
