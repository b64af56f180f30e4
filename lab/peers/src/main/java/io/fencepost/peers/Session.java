package io.fencepost.peers;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The job as one peer does it. No operation blocks its caller. Each write saves the record and an
 * outbox entry for each changed part at once, and answers with the record's new version.
 */
public interface Session extends Contents, AutoCloseable {
  /** Runs under the entity's lock. It runs again only if its last result can never be saved. */
  interface Change {
    CompletableFuture<List<Part>> of(StoredRecord record);
  }

  String description();

  CompletableFuture<StoredRecord> read(int entity);

  CompletableFuture<Long> update(int entity, Change change);

  /** A peer that cannot change a record by itself has to lock and read it first. */
  default CompletableFuture<Long> patch(int entity, List<Part> parts) {
    return update(entity, record -> CompletableFuture.completedFuture(parts));
  }

  @Override
  void close();
}
