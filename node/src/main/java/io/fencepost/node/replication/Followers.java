package io.fencepost.node.replication;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import java.time.Duration;
import java.util.Comparator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a leader knows of its followers and does for them. Nothing happens unless it leads. */
final class Followers {
  private static final Logger LOG = LoggerFactory.getLogger(Followers.class);

  private final Group group;
  private final GuardedNode node;
  private final ReplicatorGroup replicators;
  private volatile long lastNotLeadingMs = Utils.monotonicMs();

  Followers(Group group, GuardedNode node) {
    this.group = group;
    this.node = node;
    this.replicators = node.client().replicators();
  }

  /**
   * Keeps every connection open, so that an election need not wait for one. And after a failed
   * transfer JRaft forgets the followers that were down, so this takes them up again.
   */
  void connect() {
    if (!node.isLeader(false)) {
      lastNotLeadingMs = Utils.monotonicMs();
    }
    for (PeerId peer : group.otherPeers()) {
      node.client().connect(peer.getEndpoint());
      if (node.client().checkConnection(peer.getEndpoint())
          && node.isLeader(false)
          && !replicators.contains(peer)) {
        node.whileLeading(() -> replicators.addReplicator(peer));
      }
    }
  }

  /** Drops the stream, and its connection, to that follower; it then starts afresh. */
  void restartSending(String follower) {
    PeerId peer = group.peer(follower);
    node.whileLeading(
        () -> {
          LOG.warn(
              "Shard {}: {} makes no progress, so sending to it starts afresh",
              group.shard(),
              follower);
          replicators.stopReplicator(peer);
          node.client().closeConnection(peer.getEndpoint());
        });
  }

  void handTo(String follower) {
    PeerId peer = group.peer(follower);
    if (node.isLeader(false) && isAlive(peer)) {
      node.transferLeadershipTo(peer);
    }
  }

  /** Hands over to the live follower with the most log. Says whether a transfer began. */
  boolean handToBest() {
    return node.isLeader(false)
        && group.otherPeers().stream()
            .filter(this::isAlive)
            .max(Comparator.comparingLong(this::nextIndex))
            .map(peer -> node.transferLeadershipTo(peer).isOk())
            .orElse(false);
  }

  /** Whether a follower that has been silent for less than that has yet to get that entry. */
  boolean anyNeeds(long index, Duration silence) {
    return node.isLeader(false)
        && group.otherPeers().stream()
            .anyMatch(peer -> silentMs(peer) < silence.toMillis() && nextIndex(peer) <= index);
  }

  /** One that has never answered this leader has been silent since the election. */
  private long silentMs(PeerId peer) {
    return Utils.monotonicMs()
        - (replicators.contains(peer)
            ? replicators.getLastRpcSendTimestamp(peer)
            : lastNotLeadingMs);
  }

  private boolean isAlive(PeerId peer) {
    return nextIndex(peer) > 0 && silentMs(peer) < Engine.ELECTION_TIMEOUT_MS;
  }

  /** 0 until the follower has acknowledged something. */
  private long nextIndex(PeerId peer) {
    ThreadId replicator = replicators.getReplicator(peer);
    return replicator == null ? 0 : Replicator.getNextIndex(replicator);
  }
}
