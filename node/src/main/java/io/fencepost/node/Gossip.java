package io.fencepost.node;

import com.google.common.util.concurrent.RateLimiter;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.DescribePlacementRequest;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.PlacementGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Swaps charters with one other node at a time. Members learn of changes sooner by watching each
 * other. This is for a node that knows of nobody to watch: its disk is empty or old, and the peers
 * in its config have been removed.
 */
final class Gossip {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(Gossip.class);
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private final NodeConfig config;
  private final Peers peers;
  private final Consumer<Charter> onHeard;
  private final Consumer<Charter> onConflict;
  private final RateLimiter reminders = RateLimiter.create(0.1);

  /** Nodes that started together must not all call on the same one. */
  private int turn = ThreadLocalRandom.current().nextInt();

  /**
   * @param onConflict gets what the placement group says to a node whose overrides conflict
   */
  Gossip(NodeConfig config, Peers peers, Consumer<Charter> onHeard, Consumer<Charter> onConflict) {
    this.onConflict = onConflict;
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
          .thenAccept(peer -> hear(next, own, peer.getCharter()));
    }
  }

  private void hear(String address, Charter own, Charter theirs) {
    if (!Histories.conflict(own, theirs)) {
      onHeard.accept(theirs);
      return;
    }
    if (reminders.tryAcquire()) {
      LOG.warn(
          "This node and {} have each missed an override that the other knows of, and so do not replicate. If the shards do not serve, stop whichever was silent at the later override, and empty its data folder.",
          address);
    }
    peers
        .call(
            address,
            PlacementGrpc.getDescribeMethod(),
            DescribePlacementRequest.getDefaultInstance(),
            PATIENCE)
        .thenAccept(view -> onConflict.accept(view.getCharter()));
  }
}
