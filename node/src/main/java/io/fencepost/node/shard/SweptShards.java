package io.fencepost.node.shard;

import io.fencepost.node.engine.Logs;
import io.fencepost.node.erasure.SweptNode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives an erasure what it needs of this node. Any thread but a loop may call it. */
record SweptShards(Surroundings node, Logs logs, Path data) implements SweptNode {
  @Override
  public boolean hasFailedDisk() {
    return node.latch.isTripped();
  }

  @Override
  public List<SweptNode.Replica> replicas() {
    return node.holdings.all().stream()
        .<SweptNode.Replica>map(
            it -> new SweptReplica(it, it.copies(), ShardFolder.of(data, it.id()), node))
        .toList();
  }

  @Override
  public CompletableFuture<Void> writeKeptUpdates() {
    return node.kept.whenAtRest();
  }

  @Override
  public long logCarries() {
    return logs.carries();
  }

  @Override
  public void turnLogOver(long throughSequence, boolean dropsSpares) {
    logs.turnOver(throughSequence, dropsSpares);
  }
}
