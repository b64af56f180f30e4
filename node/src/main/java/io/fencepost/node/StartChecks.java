package io.fencepost.node;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.fencepost.core.state.Formats;
import io.fencepost.node.audit.AccessLog;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.tls.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The mistakes that stop a node before it has changed anything. */
final class StartChecks {
  private StartChecks() {}

  static AccessLog accessLogOf(NodeConfig config) {
    try {
      return config.accessLog().isEmpty()
          ? AccessLog.NONE
          : AccessLog.open(config.accessLog().get());
    } catch (IOException unwritable) {
      throw new StartException(
          "Cannot write the access_log %s. Check its folder and permissions."
              .formatted(config.accessLog().get()),
          unwritable);
    }
  }

  static InetSocketAddress listenAddress(NodeConfig config, String address) {
    return new InetSocketAddress(config.listenHost(), HostAndPort.fromString(address).getPort());
  }

  static void strangersAreKeptOut(NodeConfig config) {
    if (config.policy().tls().isPresent()) {
      Tls tls = config.policy().tls().get();
      tls.requireFitForANode();
      Stream.of(config.member().getAddress(), config.member().getReplicationAddress())
          .map(address -> HostAndPort.fromString(address).getHost())
          .distinct()
          .forEach(tls::requireFitFor);
      return;
    }
    InetAddress listen = listenAddress(config, config.member().getAddress()).getAddress();
    if (listen != null && !listen.isLoopbackAddress() && !config.insecure()) {
      throw new StartException(
          "%s is not a loopback address, and whoever reached this node there could read every record and remove every node. Set \"tls\" or --tls (see docs/security.md), or accept that with \"insecure\": true or --insecure."
              .formatted(config.listenHost()));
    }
  }

  /** Debian's hosts file gives a machine's own name a loopback address. */
  static void peersCanCall(NodeConfig config) {
    String host = HostAndPort.fromString(config.member().getAddress()).getHost();
    InetAddress listen = listenAddress(config, config.member().getAddress()).getAddress();
    if (host.equals(config.listenHost())
        && listen.isLoopbackAddress()
        && !InetAddresses.isInetAddress(host)
        && config.peers().stream()
            .map(peer -> new InetSocketAddress(HostAndPort.fromString(peer).getHost(), 0))
            .anyMatch(peer -> !peer.isUnresolved() && !peer.getAddress().isLoopbackAddress())) {
      throw new StartException(
          "On this machine, %s is the loopback address %s, where the peers cannot reach it. Put \"listen\": \"0.0.0.0\" into the config file, or correct /etc/hosts."
              .formatted(host, listen.getHostAddress()));
    }
  }

  /** Replication binds its port only once there is a charter, which is too late to find out. */
  static void portsAreFree(NodeConfig config) {
    portIsFree(config, "address", config.member().getAddress());
    portIsFree(config, "replication_address", config.member().getReplicationAddress());
    healthAddress(config).ifPresent(listen -> portIsFree("health_address", listen));
  }

  static Optional<InetSocketAddress> healthAddress(NodeConfig config) {
    return config
        .healthAddress()
        .map(HostAndPort::fromString)
        .map(it -> new InetSocketAddress(it.getHost(), it.getPort()));
  }

  private static void portIsFree(NodeConfig config, String key, String address) {
    portIsFree(key, listenAddress(config, address));
  }

  private static void portIsFree(String key, InetSocketAddress listen) {
    try (ServerSocket probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(listen);
    } catch (IOException refused) {
      throw new StartException(
          "Cannot listen on %s:%d (%s). Stop what uses that port, or change \"%s\" or \"listen\" in the config file."
              .formatted(listen.getHostString(), listen.getPort(), refused.getMessage(), key),
          refused);
    }
  }

  static void folderIsOwn(NodeConfig config, Identity stamp) {
    Member owner = stamp.getMember();
    String cluster = stamp.getCharter().getClusterId();
    if (!owner.getName().equals(config.member().getName())) {
      throw foreignFolder(
          config, "node %s, not %s".formatted(owner.getName(), config.member().getName()));
    }
    if (!config.clusterId().orElse(cluster).equals(cluster)) {
      throw foreignFolder(
          config, "cluster %s, not %s".formatted(cluster, config.clusterId().get()));
    }
    notRemoved(config, stamp.getCharter());
    if (!owner.getZone().equals(config.member().getZone())) {
      throw new StartException(
          "Cluster %s knows %s %s. Put that back in the config file. To change zones, replace the node."
              .formatted(
                  cluster,
                  owner.getName(),
                  owner.getZone().isEmpty() ? "without a zone" : "in zone " + owner.getZone()));
    }
    if (!owner.equals(config.member())) {
      throw new StartException(
          "The data folder %s belongs to cluster %s, which knows %s at %s and %s. Use those addresses, or another folder."
              .formatted(
                  config.data(),
                  cluster,
                  owner.getName(),
                  owner.getAddress(),
                  owner.getReplicationAddress()));
    }
  }

  static void notRemoved(NodeConfig config, Charter charter) {
    if (charter.getRemovedList().contains(config.member().getName())) {
      throw new StartException(removal(config, charter));
    }
  }

  static String removal(NodeConfig config, Charter charter) {
    return "%s has been removed from cluster %s, and no name is used twice. To use this machine again, start it under a new name on an empty folder, and add it."
        .formatted(config.member().getName(), charter.getClusterId());
  }

  /** Only a majority can show that the stranger is this folder rather than a peer's. */
  static void peersAgree(NodeConfig config, Identity stamp, List<Identity> peers) {
    String cluster = stamp.getCharter().getClusterId();
    List<String> others =
        peers.stream()
            .filter(Identity::hasCharter)
            .map(peer -> peer.getCharter().getClusterId())
            .filter(id -> !id.equals(cluster))
            .toList();
    if (areMost(config, others.size())) {
      throw foreignFolder(
          config, "cluster %s, but the peers belong to %s".formatted(cluster, others.get(0)));
    }
  }

  /** The same, for a second {@code init} under the same cluster id. */
  static void foundingsAgree(NodeConfig config, Identity stamp, List<Identity> peers) {
    Charter own = stamp.getCharter();
    long others =
        peers.stream()
            .map(Identity::getCharter)
            .filter(it -> it.getClusterId().equals(own.getClusterId()))
            .filter(it -> !Charters.isSameFounding(it, own))
            .count();
    if (areMost(config, others)) {
      throw foreignFolder(
          config,
          "another founding of cluster %s than the peers do, since `init` has been run twice"
              .formatted(own.getClusterId()));
    }
  }

  /**
   * Whoever upgrades node by node is stopped at the first, while the rest still serve. A few that
   * were forgotten keep nobody from starting, since the greeting turns them away.
   */
  static void earlierVersionHasStopped(NodeConfig config, List<Identity> peers) {
    List<String> earlier =
        peers.stream()
            .filter(peer -> peer.getFounded() && peer.getFormat() < Formats.OLDEST_PEER)
            .map(peer -> peer.getMember().getName())
            .sorted()
            .toList();
    if (areMost(config, earlier.size())) {
      throw new StartException(
          "%s run an earlier version, which cannot replicate with this one. Nothing was changed here. Stop all nodes, and then start each in the new version."
              .formatted(String.join(" and ", earlier)));
    }
  }

  private static boolean areMost(NodeConfig config, long nodes) {
    return nodes > (config.peers().size() + 1) / 2;
  }

  private static StartException foreignFolder(NodeConfig config, String owner) {
    return new StartException(
        "The data folder %s belongs to %s. Point \"data\" at this node's own folder, or at an empty one."
            .formatted(config.data(), owner));
  }
}
