package io.fencepost.node.shard;

import io.fencepost.core.state.Remnants;
import io.fencepost.node.erasure.SweptNode;
import io.fencepost.protocol.Blanking;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives an erasure what it needs of one replica. Any thread but a loop may call it.
 *
 * @param copies as {@link Replica#copies} was
 */
record SweptReplica(Replica replica, long copies, ShardFolder folder, Surroundings node)
    implements SweptNode.Replica {
  @Override
  public int shard() {
    return replica.id();
  }

  @Override
  public boolean keepsUp() {
    return replica.hasState() && replica.keepsUp();
  }

  @Override
  public Path stateFolder() {
    return folder.state();
  }

  @Override
  public Path logFolder() {
    return folder.log();
  }

  @Override
  public CompletableFuture<Remnants> remnants(Map<String, Long> deletedAt) {
    return replica.operatorCalls().onThread(shard -> shard.remnants(deletedAt));
  }

  @Override
  public Remnants.Found search(Remnants remnants, long bornFromMillis) {
    return replica
        .store()
        .whileOpen(() -> remnants.search(bornFromMillis))
        .orElse(Remnants.Found.nothingYet("a replica is closing"));
  }

  @Override
  public void blank(Blanking blanking) {
    replica.operatorCalls().blank(blanking);
  }

  @Override
  public CompletableFuture<Void> settleRecords() {
    return replica
        .operatorCalls()
        .onThread(shard -> replica.store().settleRecords())
        .thenCompose(settled -> settled);
  }

  /** All replicas may do it at once, and the old files stay until their next snapshots. */
  @Override
  public boolean hasRoomToRewriteTables() {
    long bytes = node.holdings.all().stream().mapToLong(it -> it.store().tableBytes()).sum();
    return bytes <= node.health.room().spareBytes();
  }

  @Override
  public CompletableFuture<Void> rewriteTables() {
    return CompletableFuture.runAsync(replica.store()::rewriteTables, node.reclaimer);
  }

  @Override
  public void rewriteRecords(Set<Path> files) {
    replica.store().rewriteRecords(files);
  }

  @Override
  public void snapshot() {
    replica.log().snapshot();
  }
}
