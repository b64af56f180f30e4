package io.fencepost.targets;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a database must do. Each has connections and time-outs of its own, so that one that hangs
 * holds up no other.
 */
public interface Target extends AutoCloseable {
  /**
   * Offers the writes in order, without blocking the calling thread. Several calls may be in
   * flight, also from a deposed leader and for the same entities.
   *
   * <p>A write is applied only if its token is above the database's for the entity and its {@code
   * previous} equals it, atomically with the data. Every answer reflects durable state.
   *
   * @return one answer for each write. It fails, within a bounded time, if the database cannot be
   *     reached; any of the writes may then have been applied.
   */
  CompletableFuture<List<Answer>> apply(List<Write> writes);

  @Override
  void close();
}
