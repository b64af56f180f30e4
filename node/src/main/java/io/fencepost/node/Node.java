package io.fencepost.node;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.node.api.ApiServer;
import io.fencepost.node.api.Host;
import io.fencepost.node.routing.Peers;
import io.fencepost.node.routing.Router;
import io.fencepost.node.shard.Shards;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLeader;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator node. It listens at once, and opens its shards when it belongs to a cluster. */
public final class Node implements Host, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long JOIN_INTERVAL_MILLIS = 100;
  private static final Duration JOIN_STOP_TIMEOUT = Duration.ofSeconds(30);

  private final NodeConfig config;
  private final DataFolder folder;
  private final Peers peers;
  private final Membership membership;
  private final ApiServer server;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final ScheduledExecutorService joiner =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("join").setDaemon(true).build());

  private volatile @Nullable Router router;

  private Node(NodeConfig config, DataFolder folder, Peers peers) {
    this.config = config;
    this.folder = folder;
    this.peers = peers;
    this.membership = new Membership(config, folder, peers);
    this.server =
        new ApiServer(this, StartChecks.listenAddress(config, config.member().getAddress()));
  }

  /**
   * Returns once the node listens.
   *
   * @throws StartException if the folder or a port is not this node's to use
   */
  public static Node start(NodeConfig config) {
    if (Files.notExists(config.data())) {
      // A start that fails is to leave no new folder behind.
      StartChecks.portsAreFree(config);
    }
    DataFolder folder = DataFolder.lock(config.data());
    Peers peers = new Peers();
    try {
      Node node = new Node(config, folder, peers);
      StartChecks.portsAreFree(config);
      node.listen();
      return node;
    } catch (RuntimeException failed) {
      peers.close();
      folder.close();
      throw failed;
    }
  }

  private void listen() {
    server.start();
    LOG.info("{} listens on {}", config.member().getName(), config.member().getAddress());
    if (!identity().getFounded()) {
      LOG.info("Waiting for `fencepost init`, or for a peer that knows this node's cluster");
    }
    joiner.scheduleWithFixedDelay(this::tryToJoin, 0, JOIN_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void tryToJoin() {
    try {
      if (membership.tryToJoin()) {
        openShards();
        joiner.shutdown();
      }
    } catch (RuntimeException | Error failed) {
      ended.completeExceptionally(failed);
      joiner.shutdown();
    }
  }

  private void openShards() {
    Charter charter = identity().getCharter();
    boolean founding = !identity().getFounded();
    Shards shards =
        Shards.open(
            charter,
            config.member(),
            config.listenHost(),
            folder.shards(),
            founding,
            config.settings(),
            this::beganServing);
    if (founding) {
      membership.markFounded();
    }
    router = Router.start(charter, config.member(), shards, peers);
    router.whenMembersChange(server::announceMembers);
    // Streams that opened meanwhile have been told of no leader.
    shards.leaders().forEach(server::announce);
    LOG.info("{} is a member of cluster {}", config.member().getName(), charter.getClusterId());
  }

  private void beganServing(ShardLeader leader) {
    if (router != null) {
      server.announce(leader);
    }
  }

  /** Completes when the node is closed, or fails if it cannot open its shards. */
  public CompletableFuture<Void> whenEnded() {
    return ended.copy();
  }

  @Override
  public Identity identity() {
    return membership.identity();
  }

  @Override
  public Identity found(Charter charter) {
    return membership.accept(charter);
  }

  @Override
  public Optional<Router> router() {
    return Optional.ofNullable(router);
  }

  @Override
  public CompletableFuture<NodeReport> report() {
    CompletableFuture<List<ReplicaReport>> replicas =
        router()
            .map(open -> open.shards().report())
            .orElse(CompletableFuture.completedFuture(List.of()));
    Runtime runtime = Runtime.getRuntime();
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setName(config.member().getName())
            .setHeapUsedBytes(runtime.totalMemory() - runtime.freeMemory())
            .setDiskFreeBytes(folder.freeBytes());
    return replicas.thenApply(all -> report.addAllReplicas(all).build());
  }

  /** The shards go first, so that clients hear of the hand-over while their streams are open. */
  @Override
  public void close() {
    MoreExecutors.shutdownAndAwaitTermination(joiner, JOIN_STOP_TIMEOUT);
    router().ifPresent(open -> open.shards().close());
    server.close();
    router().ifPresent(Router::close);
    peers.close();
    folder.close();
    ended.complete(null);
  }
}
