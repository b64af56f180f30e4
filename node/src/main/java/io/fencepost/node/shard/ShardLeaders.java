package io.fencepost.node.shard;

import io.fencepost.core.port.CommitClock;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How this node's couriers reach those of other shards, wherever they are. Any thread may call. */
public interface ShardLeaders {
  ShardLeaders UNKNOWN =
      new ShardLeaders() {
        private final CommitClock clock =
            CommitClock.alone(() -> System.currentTimeMillis() * 1_000);

        @Override
        public CommitClock commitClock() {
          return clock;
        }

        @Override
        public List<Long> firstHashes() {
          return List.of();
        }

        @Override
        public CompletableFuture<MergeReply> call(MergeCall call) {
          return CompletableFuture.completedFuture(MergeReply.getDefaultInstance());
        }
      };

  List<Long> firstHashes();

  CommitClock commitClock();

  /** It may fail, or never complete. */
  CompletableFuture<MergeReply> call(MergeCall call);
}
