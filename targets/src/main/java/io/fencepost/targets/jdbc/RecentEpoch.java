package io.fencepost.targets.jdbc;

import io.fencepost.protocol.ServerEpoch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets all the shards of a node share one question for the server's epoch. Thread-safe. */
final class RecentEpoch {
  private static final long FRESH_NANOS = 500_000_000;

  private @Nullable CompletableFuture<Optional<ServerEpoch>> last;
  private long askedNanos;
  private long forgottenNanos = System.nanoTime() - 2 * FRESH_NANOS;

  synchronized CompletableFuture<Optional<ServerEpoch>> get(
      Supplier<CompletableFuture<Optional<ServerEpoch>>> question) {
    if (last == null || last.isDone() && System.nanoTime() - askedNanos > FRESH_NANOS) {
      askedNanos = System.nanoTime();
      last = question.get();
    }
    return last.copy();
  }

  /** All the shards come with this wish at about the same time, and share that too. */
  synchronized void forgetAfter(Runnable retireConnections) {
    if (System.nanoTime() - forgottenNanos > FRESH_NANOS) {
      forgottenNanos = System.nanoTime();
      retireConnections.run();
      last = null;
    }
  }
}
