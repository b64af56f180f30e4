package io.fencepost.client;

import java.util.concurrent.CompletableFuture;

/** An entity's lock, held. It allows one commit. */
public interface Grant extends AutoCloseable {
  /** The fencing token, which becomes the entity's version if the commit is saved. */
  long token();

  /**
   * The latest record when the lock was granted. Nobody else can change it while this grant lasts,
   * but only a commit tells whether it has lasted.
   */
  EntityRecord record();

  /**
   * Saves the change and frees the lock. It has the timeout of the grant's options, counted anew.
   * {@link Change#none} writes nothing, and succeeds only if {@link #record} is still the latest.
   *
   * @throws RefusedException with {@code FENCED} if the grant had ended: lock again and start over
   * @throws IllegalStateException if the grant was already committed or closed
   */
  Result commit(Change change);

  CompletableFuture<Result> commitAsync(Change change);

  /** Frees the lock without writing, and without waiting. Does nothing after a commit. */
  @Override
  void close();
}
