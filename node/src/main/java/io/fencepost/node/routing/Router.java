package io.fencepost.node.routing;

import io.fencepost.node.shard.Shards;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLayout;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A member's ways to the shards: its own directly, and all others through their leaders. */
public final class Router implements AutoCloseable {
  private final Member self;
  private final Shards shards;
  private final Peers peers;
  private final Directory directory;
  private final WriteIds writeIds = new WriteIds();

  private Router(Charter charter, Member self, Shards shards, Peers peers) {
    this.self = self;
    this.shards = shards;
    this.peers = peers;
    this.directory = new Directory(charter, self, shards::leaders, peers);
  }

  public static Router start(Charter charter, Member self, Shards shards, Peers peers) {
    Router router = new Router(charter, self, shards, peers);
    router.directory.start();
    return router;
  }

  public Charter charter() {
    return directory.charter();
  }

  /** Goes by this charter from now on, unless it has a newer one. Any thread may call. */
  public void adopt(Charter charter) {
    directory.adopt(charter);
  }

  /**
   * The listener is told of a peer's charter that is newer than the adopted one, perhaps more than
   * once, on the thread that watches the peers.
   */
  public void whenNewerCharter(Consumer<Charter> listener) {
    directory.whenNewerCharter(listener);
  }

  public Shards shards() {
    return shards;
  }

  /** The shards for which this node can reach no leader. */
  public List<Integer> leaderlessShards() {
    Directory.View view = directory.view();
    return charter().getShardsList().stream()
        .map(ShardLayout::getId)
        .filter(shard -> !view.leaders().containsKey(shard))
        .toList();
  }

  /**
   * Takes the request to its leader, wherever that is. A failure other than OUTCOME_UNKNOWN means
   * that no copy sent from here was or will be saved. Cancelling the future drops the request.
   *
   * @param loop the single thread that does the work, and on which this must be called
   */
  public CompletableFuture<Response> relay(
      Request request, String callerName, ScheduledExecutorService loop) {
    ShardLayout shard = KeyHash.shardOf(charter(), request.getEntity());
    Relay.Sender sender =
        (node, copy, timeout) ->
            node.equals(self.getName())
                ? submit(copy, callerName).orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                : peers.call(addressOf(node), CoordinatorGrpc.getCallMethod(), copy, timeout);
    return new Relay(new Copies(request, shard.getId(), writeIds), shard, directory, sender, loop)
        .start();
  }

  /** Hands the request to this node's own shards. Cancelling the future drops a waiting request. */
  public CompletableFuture<Response> submit(Request request, String callerName) {
    SingleCall call = new SingleCall(callerName, new CompletableFuture<>());
    shards.submit(request, call);
    if (request.hasLock()) {
      call.response()
          .whenComplete(
              (response, failure) -> {
                if (failure != null) {
                  shards.submit(
                      request.toBuilder().setCancel(Cancel.getDefaultInstance()).build(), call);
                }
              });
    }
    return call.response();
  }

  /** Fails at once for a node that is known to be silent, so that nobody waits for it. */
  public CompletableFuture<NodeReport> reportOf(String node, Duration timeout) {
    if (!directory.view().reachable().contains(node)) {
      return CompletableFuture.failedFuture(new IllegalStateException(node + " is silent"));
    }
    return peers.call(
        addressOf(node), AdminGrpc.getReportMethod(), ReportRequest.getDefaultInstance(), timeout);
  }

  private String addressOf(String node) {
    return charter().getMembersList().stream()
        .filter(it -> it.getName().equals(node))
        .findAny()
        .orElseThrow()
        .getAddress();
  }

  @Override
  public void close() {
    directory.close();
  }
}
