package io.fencepost.targets;

import io.fencepost.protocol.HeldRow;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The reads of a {@link Target}. */
public interface RowSource {
  /**
   * What the database has committed for each entity, in order; never from a replica that lags. Like
   * all calls here it does not block, and fails within a bounded time if there is no answer. Values
   * may be large, so ask for a few hundred at a time, and for fewer if that fails.
   */
  CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues);

  /**
   * The next entities that have a token or a value, in an order of the database's own. A page may
   * be short anywhere, and is empty only at the end.
   *
   * @param after the last entity of the page before, or empty for the first page
   */
  CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues);

  /**
   * The next entities that have a token, in the fence's order and without values. A mapped table's
   * pages go by its keys, and so miss an entity that can have no row, or has lost it.
   */
  default CompletableFuture<List<HeldRow>> tokens(String after, int mostRows) {
    return page(after, mostRows, /* withValues= */ false);
  }
}
