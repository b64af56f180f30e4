package io.fencepost.targets.jdbc.session;

import io.fencepost.protocol.Answer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a slow database's backlog from taking all of a node's connections, however many shards send
 * it. Two are left to live updates and their marks. Thread-safe.
 */
public final class BacklogPlaces {
  private static final int KEPT_CONNECTIONS = 2;

  private final ArrayDeque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private final int size;
  private int free;

  public BacklogPlaces(int connections) {
    size = Math.max(1, connections - KEPT_CONNECTIONS);
    free = size;
  }

  /** The lanes of one batch may take as many. */
  public int size() {
    return size;
  }

  /** A batch that gets no place in time is answered as one that the database did not reach. */
  public CompletableFuture<List<Answer>> inTurn(
      int writes, Supplier<CompletableFuture<List<Answer>>> delivery) {
    return take()
        .thenCompose(
            hasPlace ->
                hasPlace
                    ? delivery.get().whenComplete((answers, failure) -> passOn())
                    : CompletableFuture.completedFuture(
                        Collections.nCopies(writes, Answer.getDefaultInstance())));
  }

  private synchronized CompletableFuture<Boolean> take() {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> place = new CompletableFuture<>();
    waiting.add(place);
    return place.completeOnTimeout(false, DatabaseCalls.DEADLINE_SECONDS, TimeUnit.SECONDS);
  }

  private void passOn() {
    CompletableFuture<Boolean> next = nextOrFree();
    while (next != null && !next.complete(true)) {
      next = nextOrFree();
    }
  }

  private synchronized @Nullable CompletableFuture<Boolean> nextOrFree() {
    free += waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }
}
