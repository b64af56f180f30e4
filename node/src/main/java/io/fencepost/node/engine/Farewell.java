package io.fencepost.node.engine;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.raft.RaftReplica;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has silent voters suspended before an orderly stop, so that the next start need not hear them.
 */
final class Farewell {
  private static final Logger LOG = LoggerFactory.getLogger(Farewell.class);
  private static final Duration LONGEST = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(20);

  private Farewell() {}

  /** It returns at once if every peer is heard. No loop may call it. */
  static void prepareRestart(Collection<ReplicaHost> hosts) {
    Map<ReplicaHost, CompletableFuture<Boolean>> unready = new HashMap<>();
    hosts.forEach(host -> unready.put(host, prepare(host)));
    Stopwatch waited = Stopwatch.createStarted();
    while (!unready.isEmpty() && waited.elapsed().compareTo(LONGEST) < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      unready.values().removeIf(ready -> ready.getNow(false));
      unready.replaceAll((host, ready) -> ready.isDone() ? prepare(host) : ready);
    }
    if (!unready.isEmpty()) {
      LOG.warn(
          "Shards {} have a voter that is silent or still catching up, so they may stop with this node",
          unready.keySet().stream().map(host -> host.group).sorted().toList());
    }
  }

  private static CompletableFuture<Boolean> prepare(ReplicaHost host) {
    return host.ask(RaftReplica::prepareToStop).exceptionally(stopped -> true);
  }
}
