package io.fencepost.node;

import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Swaps charters with one other node at a time. Members learn of changes sooner by watching each
 * other. This is for a node that knows of nobody to watch: its disk is empty or old, and the peers
 * in its config have been removed.
 */
final class Gossip {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private final NodeConfig config;
  private final Peers peers;
  private final Consumer<Charter> onHeard;

  /** Nodes that started together must not all call on the same one. */
  private int turn = ThreadLocalRandom.current().nextInt();

  Gossip(NodeConfig config, Peers peers, Consumer<Charter> onHeard) {
    this.config = config;
    this.peers = peers;
    this.onHeard = onHeard;
  }

  /** Called by one thread. It does not wait for the answer. */
  void swap(Charter own) {
    List<String> others =
        Stream.concat(
                own.getMembersList().stream().map(Member::getAddress), config.peers().stream())
            .filter(address -> !address.equals(config.member().getAddress()))
            .distinct()
            .toList();
    if (!others.isEmpty()) {
      String next = others.get(Math.floorMod(turn++, others.size()));
      peers
          .call(next, AdminGrpc.getShareMethod(), own, INTERVAL)
          .thenAccept(peer -> onHeard.accept(peer.getCharter()));
    }
  }
}
