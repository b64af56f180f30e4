package io.fencepost.node.kept;

import io.fencepost.core.port.KeptUpdates;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.raft.log.EntryPlace;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Gives one shard this node's files to write to, and all the nodes' to read from. */
public record KeptPort(
    KeptFiles files,
    LongSupplier index,
    Function<long[], List<EntryPlace>> log,
    Executor shardThread)
    implements KeptUpdates {
  @Override
  public long replayingIndex() {
    return index.getAsLong();
  }

  @Override
  public boolean hasRoom() {
    return files.keepsAny();
  }

  @Override
  public boolean isBehind() {
    return files.isBehind();
  }

  @Override
  public void keep(KeptBlock block, long bytes, Trimmed trimmed) {
    files.keep(block.toBuilder().setBytes(Math.toIntExact(bytes)).build(), trimmed, log);
  }

  @Override
  public void list(int database, HashRange range, long sinceMillis, Consumer<Listing> listed) {
    bringBack(files.sources().thenCompose(all -> all.list(database, range, sinceMillis)), listed);
  }

  @Override
  public void read(List<Listed> blocks, Consumer<List<KeptEntries>> read) {
    bringBack(files.sources().thenCompose(all -> all.read(blocks)), read);
  }

  /** As a task of its own, so that what it throws stops the shard. */
  private <T> void bringBack(CompletableFuture<T> answer, Consumer<T> done) {
    var unused =
        answer.whenComplete((any, bug) -> shardThread.execute(() -> done.accept(answer.join())));
  }
}
