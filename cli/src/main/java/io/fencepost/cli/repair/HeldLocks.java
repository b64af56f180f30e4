package io.fencepost.cli.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The locks of as many of some entities as come at about the same time. It does not wait for the
 * rest, since a busy entity would hold up the updates of all the others, and two such callers each
 * other.
 */
public final class HeldLocks implements AutoCloseable {
  private static final long STRAGGLERS_MILLIS = 200;

  private final Map<String, Grant> grants = new LinkedHashMap<>();
  private final Map<String, String> missed = new LinkedHashMap<>();

  public HeldLocks(Fencepost client, Options options, List<String> entities) {
    Map<String, CompletableFuture<Grant>> asked = new LinkedHashMap<>();
    entities.forEach(entity -> asked.put(entity, client.lockAsync(entity, options)));
    if (asked.isEmpty()) {
      return;
    }
    CompletableFuture<?>[] all = asked.values().toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(all).handle((first, failure) -> true).join();
    CompletableFuture.allOf(all)
        .handle((done, failure) -> true)
        .completeOnTimeout(false, STRAGGLERS_MILLIS, MILLISECONDS)
        .join();
    asked.forEach(this::take);
  }

  public Map<String, Grant> grants() {
    return grants;
  }

  /** Why each of the others is not held. */
  public Map<String, String> missed() {
    return missed;
  }

  @Override
  public void close() {
    grants.values().forEach(Grant::close);
  }

  private void take(String entity, CompletableFuture<Grant> lock) {
    if (!lock.isDone()) {
      missed.put(entity, "Its lock is busy.");
      var unused = lock.thenAccept(Grant::close);
      return;
    }
    try {
      grants.put(entity, lock.join());
    } catch (CompletionException failed) {
      missed.put(entity, String.valueOf(Throwables.getRootCause(failed).getMessage()));
    }
  }
}
