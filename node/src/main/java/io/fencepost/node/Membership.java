package io.fencepost.node;

import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node comes by its charter, and whether it counts as a founder.
 *
 * <p>Founding has two steps, so that empty disks are never taken for a new cluster, nor a founder
 * for a node that lost its disk. First {@code init} gives every member the charter. Then each sees
 * that all have it, and calls the cluster <em>founded</em>. Only a founded cluster can hold data,
 * and only from a founded cluster does a node take the charter by itself.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private final NodeConfig config;
  private final DataFolder folder;
  private final Peers peers;

  /** What the stamp says. Written under this object's lock. */
  private volatile Identity identity;

  Membership(NodeConfig config, DataFolder folder, Peers peers) {
    this.config = config;
    this.folder = folder;
    this.peers = peers;
    Optional<Identity> stamp = folder.readStamp();
    if (stamp.isPresent()) {
      StartChecks.folderIsOwn(config, stamp.get());
      if (config.clusterId().isEmpty()) {
        StartChecks.peersAgree(config, stamp.get(), peers.identify(config.peers()));
      }
    }
    identity = stamp.orElse(Identity.newBuilder().setMember(config.member()).build());
  }

  Identity identity() {
    return identity;
  }

  /**
   * The first step of founding.
   *
   * @throws IllegalArgumentException if this node cannot belong to that cluster
   */
  synchronized Identity accept(Charter charter) {
    if (identity.hasCharter()) {
      if (!identity.getCharter().equals(charter)) {
        throw new IllegalArgumentException(
            "This node already belongs to cluster %s. Start it on an empty data folder to found another."
                .formatted(identity.getCharter().getClusterId()));
      }
      return identity;
    }
    if (folder.hasShards()) {
      throw new IllegalArgumentException(
          "This node holds data under a damaged stamp. Start its peers, so that it can rejoin them.");
    }
    if (!isMeantForThisNode(Charters.checked(charter))) {
      throw new IllegalArgumentException(
          "The charter does not match this node's name, addresses and cluster_id. Compare them with its config file.");
    }
    stamp(identity.toBuilder().setCharter(charter).build());
    return identity;
  }

  /** Asks the peers once, if need be, and says whether the shards may now be opened. */
  boolean tryToJoin() {
    Identity known = identity;
    if (known.getFounded()) {
      return true;
    }
    if (known.hasCharter()) {
      return allHave(known.getCharter());
    }
    return peers.identify(config.peers()).stream()
        .filter(peer -> peer.getFounded() && isMeantForThisNode(peer.getCharter()))
        .findFirst()
        .map(peer -> adopt(peer.getCharter()))
        .orElse(false);
  }

  /** Called once the shards exist, so that a founder that dies before then is still a founder. */
  synchronized void markFounded() {
    stamp(identity.toBuilder().setFounded(true).build());
  }

  private boolean allHave(Charter charter) {
    List<String> others =
        charter.getMembersList().stream()
            .filter(member -> !member.equals(config.member()))
            .map(Member::getAddress)
            .toList();
    List<Identity> agreeing =
        peers.identify(others).stream().filter(peer -> peer.getCharter().equals(charter)).toList();
    return agreeing.size() == others.size() || agreeing.stream().anyMatch(Identity::getFounded);
  }

  private synchronized boolean adopt(Charter charter) {
    if (identity.hasCharter()) {
      return false;
    }
    if (folder.hasShards()) {
      LOG.warn(
          "The stamp is damaged, so nothing shows whose shards these are. They are now in {}. Delete that once this node has caught up.",
          folder.setShardsAside());
    }
    LOG.info("Rejoining cluster {}, and rebuilding from the peers", charter.getClusterId());
    stamp(identity.toBuilder().setCharter(charter).setFounded(true).build());
    return true;
  }

  private boolean isMeantForThisNode(Charter charter) {
    return charter.getMembersList().contains(config.member())
        && config.clusterId().map(charter.getClusterId()::equals).orElse(true);
  }

  private void stamp(Identity next) {
    folder.writeStamp(next);
    identity = next;
  }
}
