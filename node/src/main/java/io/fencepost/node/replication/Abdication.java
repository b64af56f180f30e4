package io.fencepost.node.replication;

import io.fencepost.node.health.Health;
import io.fencepost.protocol.NodeHealth;
import java.time.Duration;
import java.util.List;

/** Hands a shard over while this node cannot reach a database that another of its voters can. */
final class Abdication {
  /** A hand-over that fails stalls the shard for a moment. */
  private static final Duration PAUSE = Duration.ofSeconds(3);

  private final Group group;
  private final Followers followers;
  private final ReplicaStorage storage;
  private final Health health;
  private long triedNanos = System.nanoTime();

  Abdication(Group group, Followers followers, ReplicaStorage storage, Health health) {
    this.group = group;
    this.followers = followers;
    this.storage = storage;
    this.health = health;
  }

  /** Called by one thread, while the replica leads. */
  void tick(long nowNanos) {
    if (!health.condition().isCutFromADatabase() || nowNanos - triedNanos < PAUSE.toNanos()) {
      return;
    }
    triedNanos = nowNanos;
    List<String> voters = storage.configurations().latest().voters();
    group.wishedVoters().stream()
        .filter(voters::contains)
        .filter(voter -> health.of(group.nameAt(voter)).filter(this::wouldDoBetter).isPresent())
        .findFirst()
        .ifPresent(heir -> followers.handTo(heir, storage.snapshotIndex()));
  }

  private boolean wouldDoBetter(NodeHealth other) {
    return !other.getCutFromDatabase()
        && !other.getAsideList().contains(group.shard())
        && !other.getBehindList().contains(group.shard())
        && health.own().getDatabases().getMissedMsMap().keySet().stream()
            .anyMatch(other.getDatabases()::containsAnsweredMs);
  }
}
