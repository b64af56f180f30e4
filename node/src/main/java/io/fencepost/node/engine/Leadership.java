package io.fencepost.node.engine;

import io.fencepost.raft.NodeId;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/** Steers the lead of one group to the replica that should have it. */
final class Leadership {
  private final ReplicaHost host;

  /** After a start, the replica that should lead gets the first try, which saves a hand-back. */
  private boolean yields;

  private boolean leaving;

  Leadership(ReplicaHost host) {
    this.host = host;
    yields = host.node.layoutOf(host.group).getReplicasList().indexOf(host.node.self().name()) > 0;
  }

  /** Comes before each tick of the replica, and returns in how long it wants the next. */
  long tick(long nowNanos) {
    yields &= host.status().leader() == null;
    host.replica.standAside(yields || leaving);
    return Long.MAX_VALUE;
  }

  /** Stops seeking to lead. Says whether it began to hand the lead over. */
  boolean leave() {
    leaving = true;
    Optional<NodeId> best =
        host.replica.followers().entrySet().stream()
            .filter(it -> host.status().latest().members().voters().contains(it.getKey()))
            .filter(it -> host.isAlive(it.getKey()))
            .max(Comparator.comparingLong(it -> it.getValue().index()))
            .map(Map.Entry::getKey);
    best.ifPresent(host.replica::transferTo);
    return best.isPresent();
  }
}
