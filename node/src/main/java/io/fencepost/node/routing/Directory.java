package io.fencepost.node.routing;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLeader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes answer, and which of them lead, found by asking each a few times a second. Only ever
 * a hint: it decides where a request goes and when to stop waiting, never how the request ended.
 */
final class Directory implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 200;
  private static final Duration SILENCE = Duration.ofMillis(1500);

  private final Member self;
  private final Supplier<List<ShardLeader>> localLeaders;
  private final Peers peers;
  private final Set<Runnable> watchers = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("directory").setDaemon(true).build());

  /** What each node that answers says that it leads. Only {@link #thread} touches it. */
  private final Map<String, List<ShardLeader>> claims = new HashMap<>();

  private volatile Charter charter;
  private volatile Consumer<Charter> onNewerCharter = newer -> {};
  private volatile View view = new View(Set.of(), Map.of());

  /** One moment's knowledge. Every leader in it is also reachable. */
  record View(Set<String> reachable, Map<Integer, ShardLeader> leaders) {}

  Directory(Charter charter, Member self, Supplier<List<ShardLeader>> localLeaders, Peers peers) {
    this.charter = charter;
    this.self = self;
    this.localLeaders = localLeaders;
    this.peers = peers;
  }

  void start() {
    charter.getMembersList().forEach(member -> thread.execute(() -> ask(member)));
  }

  Charter charter() {
    return charter;
  }

  synchronized void adopt(Charter newer) {
    if (newer.getVersion() > charter.getVersion()) {
      List<Member> known = charter.getMembersList();
      charter = newer;
      newer.getMembersList().stream()
          .filter(it -> !known.contains(it))
          .forEach(member -> thread.execute(() -> ask(member)));
    }
  }

  void whenNewerCharter(Consumer<Charter> listener) {
    onNewerCharter = listener;
  }

  View view() {
    return view;
  }

  /** The watcher is run after each change of the view, and must not block. */
  void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  void unwatch(Runnable watcher) {
    watchers.remove(watcher);
  }

  private void ask(Member member) {
    if (member.equals(self)) {
      heard(member, localLeaders.get());
      return;
    }
    peers
        .probe(
            member.getAddress(),
            CoordinatorGrpc.getDescribeMethod(),
            DescribeRequest.getDefaultInstance(),
            SILENCE)
        .whenCompleteAsync((map, failure) -> heard(member, leadersIn(map)), thread);
  }

  /** A node of another cluster at a member's address is as good as silent. */
  private @Nullable List<ShardLeader> leadersIn(@Nullable ClusterMap map) {
    if (map == null || !map.getCharter().getClusterId().equals(charter.getClusterId())) {
      return null;
    }
    if (map.getCharter().getVersion() > charter.getVersion()) {
      onNewerCharter.accept(map.getCharter());
    }
    return map.getLeadersList();
  }

  private void heard(Member member, @Nullable List<ShardLeader> leaders) {
    String name = member.getName();
    if (leaders == null) {
      claims.remove(name);
    } else {
      claims.put(name, leaders.stream().filter(leader -> leader.getNode().equals(name)).toList());
    }
    publish();
    thread.schedule(() -> ask(member), INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void publish() {
    Map<Integer, ShardLeader> leaders = new HashMap<>();
    for (List<ShardLeader> ofNode : claims.values()) {
      for (ShardLeader claim : ofNode) {
        leaders.merge(claim.getShard(), claim, (a, b) -> a.getTerm() >= b.getTerm() ? a : b);
      }
    }
    View next = new View(Set.copyOf(claims.keySet()), Map.copyOf(leaders));
    if (!next.equals(view)) {
      view = next;
      watchers.forEach(Runnable::run);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
