package io.fencepost.node.replication;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import java.util.Comparator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a leader knows of its followers and does for them. Nothing happens unless it leads. */
final class Followers {
  private static final Logger LOG = LoggerFactory.getLogger(Followers.class);

  /** How long the log is kept for a follower that has gone silent. */
  private static final long AWAY_MS = 30_000;

  private final Group group;
  private final GuardedNode node;
  private final ReplicatorGroup replicators;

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
    for (PeerId peer : group.otherPeers()) {
      node.client().connect(peer.getEndpoint());
      if (node.client().checkConnection(peer.getEndpoint())
          && node.isLeader(false)
          && !replicators.contains(peer)) {
        node.whileLeading(() -> replicators.addReplicator(peer));
      }
    }
  }

  /** Drops all that either side holds about the stream to that follower; it then starts afresh. */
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
    if (node.isLeader(false) && answeredWithin(peer, Engine.ELECTION_TIMEOUT_MS)) {
      node.transferLeadershipTo(peer);
    }
  }

  /** Hands over to the live follower with the most log. Says whether a transfer began. */
  boolean handToBest() {
    return node.isLeader(false)
        && group.otherPeers().stream()
            .filter(peer -> answeredWithin(peer, Engine.ELECTION_TIMEOUT_MS) && nextIndex(peer) > 0)
            .max(Comparator.comparingLong(this::nextIndex))
            .map(peer -> node.transferLeadershipTo(peer).isOk())
            .orElse(false);
  }

  /** Whether a follower that is here, or was a moment ago, has yet to get that entry. */
  boolean anyNeeds(long index) {
    return node.isLeader(false)
        && group.otherPeers().stream()
            .anyMatch(peer -> answeredWithin(peer, AWAY_MS) && nextIndex(peer) <= index);
  }

  private boolean answeredWithin(PeerId peer, long millis) {
    return replicators.contains(peer)
        && Utils.monotonicMs() - replicators.getLastRpcSendTimestamp(peer) < millis;
  }

  /** 0 until the follower has acknowledged something. */
  private long nextIndex(PeerId peer) {
    ThreadId replicator = replicators.getReplicator(peer);
    return replicator == null ? 0 : Replicator.getNextIndex(replicator);
  }
}
