package io.fencepost.node.kept;

import io.fencepost.core.port.KeptUpdates;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives one shard this node's files to write to, and all the nodes' to read from. */
public record KeptPort(KeptFiles files, Executor shardThread) implements KeptUpdates {
  @Override
  public boolean hasRoom() {
    return files.hasRoom();
  }

  @Override
  public void keep(KeptBlock block, long bytes, Supplier<KeptEntries> entries) {
    files.keep(block, bytes, entries);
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
