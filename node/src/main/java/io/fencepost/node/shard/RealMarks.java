package io.fencepost.node.shard;

import io.fencepost.core.port.Marks;
import io.fencepost.node.engine.ReplicatedLog;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Takes a shard's marks to the real databases, as warily as {@link WaryDatabases} its batches. */
record RealMarks(
    int shard,
    LongSupplier index,
    Supplier<ReplicatedLog> log,
    Surroundings node,
    Predicate<Database> mayDeliver,
    Executor shardThread)
    implements Marks {

  @Override
  public long replayedIndex() {
    return index.getAsLong();
  }

  @Override
  public boolean metAnothersStamp(Database database) {
    return node.target(database).markMetAnothersStamp();
  }

  @Override
  public void change(
      Database database,
      MarkChange change,
      boolean beforeDelivery,
      Consumer<List<ShardMark>> answered,
      Consumer<String> failed) {
    Runnable send =
        () -> {
          if (mayDeliver.test(database)) {
            node.bringBack(
                node.probes.watchMark(
                    database, node.call(database, target -> target.mark(change, beforeDelivery))),
                shardThread,
                answered,
                failed);
          } else {
            shardThread.execute(() -> failed.accept("The batch was held back."));
          }
        };
    if (log.get().isInTouch()) {
      send.run();
    } else {
      log.get().confirm(change.getNext().getTerm(), () -> shardThread.execute(send));
    }
  }
}
