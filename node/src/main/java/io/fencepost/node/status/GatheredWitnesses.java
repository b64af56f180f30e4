package io.fencepost.node.status;

import com.google.common.collect.Lists;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Witness;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * All shards' witnesses of one database. A witness stays true until a rewind, so a catch-up goes on
 * with the last ones while it asks again, and waits for a silent node only once. Thread-safe.
 */
final class GatheredWitnesses {
  private static final long ASK_AGAIN_NANOS = 1_000_000_000L;
  private static final long USABLE_NANOS = 3_000_000_000L;

  /** A transaction reads them all. Each shard has one place even beyond this. */
  private static final int MOST = 256;

  private final Supplier<CompletableFuture<List<QueueReport>>> ask;
  private final LongSupplier nanoClock;
  private CompletableFuture<List<QueueReport>> latest =
      CompletableFuture.completedFuture(List.of());
  private long askedNanos;
  private List<QueueReport> answered = List.of();
  private long answeredAsOfNanos;

  GatheredWitnesses(Supplier<CompletableFuture<List<QueueReport>>> ask, LongSupplier nanoClock) {
    this.ask = ask;
    this.nanoClock = nanoClock;
  }

  /** Empty if no shard has answered. It may wait. */
  Optional<List<Witness>> get(long afterRewind) {
    List<QueueReport> queues = through(afterRewind, recent(afterRewind).join());
    if (queues.isEmpty()) {
      return Optional.empty();
    }
    int ofEach = Math.max(1, MOST / queues.size());
    return Optional.of(
        queues.stream()
            .flatMap(it -> Lists.reverse(it.getWitnessesList()).stream().limit(ofEach))
            .toList());
  }

  /** The others may name writes that the rewind has queued again. */
  private static List<QueueReport> through(long rewind, List<QueueReport> queues) {
    return rewind == 0
        ? queues
        : queues.stream().filter(it -> it.getPastRewindsList().contains(rewind)).toList();
  }

  private synchronized CompletableFuture<List<QueueReport>> recent(long afterRewind) {
    long nowNanos = nanoClock.getAsLong();
    if (latest.isDone()) {
      answered = latest.exceptionally(failure -> List.of()).join();
      answeredAsOfNanos = askedNanos;
      if (through(afterRewind, answered).isEmpty() || nowNanos - askedNanos >= ASK_AGAIN_NANOS) {
        latest = ask.get();
        askedNanos = nowNanos;
      }
    }
    boolean isUsable =
        !through(afterRewind, answered).isEmpty() && nowNanos - answeredAsOfNanos < USABLE_NANOS;
    return isUsable ? CompletableFuture.completedFuture(answered) : latest;
  }
}
