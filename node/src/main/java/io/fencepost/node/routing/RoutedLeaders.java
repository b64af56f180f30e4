package io.fencepost.node.routing;

import io.fencepost.core.port.CommitClock;
import io.fencepost.core.port.OtherShards;
import io.fencepost.node.shard.ShardLeaders;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeGrpc;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.ShardLeader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends a courier's call to the node that the directory takes for that shard's leader. */
public record RoutedLeaders(Router router, String self, CommitClock commitClock)
    implements ShardLeaders {
  private static final Duration TIMEOUT = Duration.ofMillis(OtherShards.CALL_MILLIS);

  @Override
  public List<Long> firstHashes() {
    return router.owners().stream().map(ShardLeader::getFrom).toList();
  }

  @Override
  public CompletableFuture<MergeReply> call(MergeCall call) {
    String node = router.ownerOf(call.getLender()).getNode();
    return node.isEmpty() || node.equals(self)
        ? router.shards().merge(call)
        : router.call(node, MergeGrpc.getCallMethod(), call, TIMEOUT);
  }
}
