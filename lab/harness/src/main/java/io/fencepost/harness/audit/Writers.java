package io.fencepost.harness.audit;

import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.cluster.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * A crowd of audited writers. Again and again, each picks an entity and adds one to a count that
 * every database holds for it, so that a lost update shows as a count that is too low.
 */
public final class Writers implements AutoCloseable {
  private static final Duration PROGRESS_LIMIT = Duration.ofMinutes(3);

  private final Audit audit;
  private final List<String> entities;
  private final List<String> databases;
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private final AtomicLong saved = new AtomicLong();
  private final AtomicLong longestWaitNanos = new AtomicLong();
  private volatile boolean stopping;

  /** Only the creating thread may add, await and close writers. */
  public Writers(Audit audit, List<String> entities, List<String> databases) {
    this.audit = audit;
    this.entities = entities;
    this.databases = databases;
  }

  /** The count in one database's part of a record. */
  public static long count(EntityRecord record, String database) {
    return record.part(database).map(json -> Long.valueOf(json.replaceAll("\\D", ""))).orElse(0L);
  }

  /** Sets this many more writers going. */
  public Writers add(int count, Fencepost client) {
    for (int i = 0; i < count; i++) {
      CompletableFuture<Void> finished = new CompletableFuture<>();
      writers.add(finished);
      writeNext(client, finished);
    }
    return this;
  }

  public long saved() {
    return saved.get();
  }

  public Duration longestWait() {
    return Duration.ofNanos(longestWaitNanos.get());
  }

  /** Returns once this many further updates are saved, and throws if a writer fails first. */
  public void awaitMore(long updates) {
    long goal = saved() + updates;
    boolean reached =
        Polling.until(
            PROGRESS_LIMIT,
            () -> {
              writers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
              return saved() >= goal;
            });
    if (!reached) {
      throw new IllegalStateException("the writers stalled after " + saved() + " updates");
    }
  }

  /** Lets every writer finish its update, and throws if any update failed. */
  @Override
  public void close() {
    stopping = true;
    CompletableFuture.allOf(writers.toArray(CompletableFuture[]::new)).join();
  }

  private void writeNext(Fencepost client, CompletableFuture<Void> finished) {
    if (stopping) {
      finished.complete(null);
      return;
    }
    String entity = entities.get(ThreadLocalRandom.current().nextInt(entities.size()));
    long startNanos = System.nanoTime();
    audit
        .update(client, entity, this::countedOnceMore)
        .thenRun(
            () -> {
              saved.incrementAndGet();
              longestWaitNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
              writeNext(client, finished);
            })
        .exceptionally(
            failure -> {
              finished.completeExceptionally(failure);
              return null;
            });
  }

  private Map<String, String> countedOnceMore(EntityRecord record) {
    return databases.stream()
        .collect(
            Collectors.toMap(
                database -> database,
                database -> "{\"count\":" + (count(record, database) + 1) + "}"));
  }
}
