package io.fencepost.core.port;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.List;
import java.util.function.Consumer;

/** The way to the marks that the databases keep of one shard. Its callbacks are as in Ports. */
public interface Marks {
  int shard();

  /** The place in the log of the last entry that this replica has replayed. */
  long replayedIndex();

  /**
   * Within a bounded time exactly one callback follows: the marks that the database then holds, or
   * why it could not be reached. If the change has a {@code seen}, other shards' may be left out.
   *
   * @param beforeDelivery whether a batch waits for it. If not, a database that nothing has stamped
   *     yet is left as it is.
   */
  void change(
      Database database,
      MarkChange change,
      boolean beforeDelivery,
      Consumer<List<ShardMark>> answered,
      Consumer<String> failed);

  /** Whether the change that has just ended was refused for another cluster's stamp. */
  default boolean metAnothersStamp(Database database) {
    return false;
  }
}
