package io.fencepost.node.engine;

import io.fencepost.raft.NodeId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** For how long one replica has missed each of its peers. Any thread may call it. */
final class Silences {
  private final Predicate<NodeId> isAlive;
  private final Map<NodeId, Long> sinceNanos = new ConcurrentHashMap<>();

  Silences(Predicate<NodeId> isAlive) {
    this.isAlive = isAlive;
  }

  /** 0 for a peer that is alive. It counts from the first call that finds it silent. */
  long nanosOf(NodeId peer) {
    if (isAlive.test(peer)) {
      sinceNanos.remove(peer);
      return 0;
    }
    long nowNanos = System.nanoTime();
    return nowNanos - sinceNanos.computeIfAbsent(peer, missed -> nowNanos);
  }

  void peerChanged(NodeId peer) {
    nanosOf(peer);
  }
}
