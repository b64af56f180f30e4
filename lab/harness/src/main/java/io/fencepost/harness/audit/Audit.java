package io.fencepost.harness.audit;

import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Result;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.targets.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Remembers every update that a writer was told is saved, and compares them, value for value, with
 * the databases' own histories. It is for the demo and for tests, whose runs fit in memory and
 * leave no outcome unknown. Any thread may call it.
 */
public final class Audit {
  private static final Duration DELIVERY_LIMIT = Duration.ofSeconds(90);

  private final Queue<SavedUpdate> saved = new ConcurrentLinkedQueue<>();

  /** What is compared for each write: what a writer was told, or what a database did. */
  private record Write(long token, String value) {}

  /** Updates the entity with the parts that the function gives. */
  public CompletableFuture<Result> update(
      Fencepost client, String entity, Function<EntityRecord, Map<String, String>> function) {
    // The function may run again after a refusal, and only its last result is saved.
    AtomicLong baseVersion = new AtomicLong();
    Map<String, String> parts = new ConcurrentHashMap<>();
    return client
        .updateAsync(
            entity,
            record -> {
              baseVersion.set(record.version());
              parts.clear();
              parts.putAll(function.apply(record));
              return change(parts);
            })
        .thenApply(result -> remember(entity, baseVersion.get(), result, parts));
  }

  public CompletableFuture<Result> commit(String entity, Grant grant, Map<String, String> parts) {
    return grant
        .commitAsync(change(parts))
        .thenApply(result -> remember(entity, grant.record().version(), result, parts));
  }

  public int savedUpdates() {
    return saved.size();
  }

  public long savedUpdatesFor(String database) {
    return saved.stream().filter(update -> update.parts().containsKey(database)).count();
  }

  /** Finds the updates that were built on any record but the one just before them. */
  public List<String> checkNoUpdateWasLost() {
    List<String> problems = new ArrayList<>();
    Map<String, Long> versions = new HashMap<>();
    for (SavedUpdate update : inTokenOrder()) {
      long version = versions.getOrDefault(update.entity(), 0L);
      if (update.baseVersion() != version || update.token() == version) {
        problems.add(
            "%s: update %d was built on version %d, but follows %d"
                .formatted(update.entity(), update.token(), update.baseVersion(), version));
      }
      versions.put(update.entity(), update.token());
    }
    return problems;
  }

  /** Finds the entities that the cluster does not read back at their last saved version. */
  public List<String> checkReads(Fencepost client) {
    Map<String, Long> versions = new HashMap<>();
    saved.forEach(update -> versions.merge(update.entity(), update.token(), Math::max));
    List<String> problems = new ArrayList<>();
    versions.forEach(
        (entity, version) -> {
          long read = client.get(entity).version();
          if (read != version) {
            problems.add("%s: read version %d, but %d was saved".formatted(entity, read, version));
          }
        });
    return problems;
  }

  /** Waits for the database to have had its updates, then finds where its history differs. */
  public List<String> checkHistory(ClusterProcess database) {
    long expected = savedUpdatesFor(database.name());
    List<AppliedWrite> history = new ArrayList<>();
    try (StoreClient store = new StoreClient(database.address())) {
      Polling.until(DELIVERY_LIMIT, () -> store.stats().getApplied() >= expected);
      store.history(0, /* withValues= */ true, history::add);
    }
    return compare(database.name(), history);
  }

  List<String> compare(String database, List<AppliedWrite> history) {
    Map<String, List<Write>> told = new HashMap<>();
    for (SavedUpdate update : inTokenOrder()) {
      String value = update.parts().get(database);
      if (value != null) {
        writesOf(told, update.entity()).add(new Write(update.token(), value));
      }
    }
    Map<String, List<Write>> applied = new HashMap<>();
    for (AppliedWrite write : history) {
      writesOf(applied, write.getEntity())
          .add(new Write(write.getToken(), write.getValue().toStringUtf8()));
    }
    Set<String> entities = new TreeSet<>(told.keySet());
    entities.addAll(applied.keySet());
    return entities.stream()
        .filter(entity -> !writesOf(told, entity).equals(writesOf(applied, entity)))
        .map(
            entity ->
                "%s, %s: %s"
                    .formatted(
                        database,
                        entity,
                        firstDifference(writesOf(told, entity), writesOf(applied, entity))))
        .toList();
  }

  Result remember(String entity, long baseVersion, Result result, Map<String, String> parts) {
    saved.add(new SavedUpdate(entity, baseVersion, result.version(), Map.copyOf(parts)));
    return result;
  }

  private List<SavedUpdate> inTokenOrder() {
    return saved.stream().sorted(Comparator.comparingLong(SavedUpdate::token)).toList();
  }

  private static List<Write> writesOf(Map<String, List<Write>> writes, String entity) {
    return writes.computeIfAbsent(entity, absent -> new ArrayList<>());
  }

  private static String firstDifference(List<Write> told, List<Write> applied) {
    int same = 0;
    while (same < Math.min(told.size(), applied.size())
        && told.get(same).equals(applied.get(same))) {
      same++;
    }
    if (same == applied.size()) {
      return "update " + told.get(same).token() + " was saved, but never applied";
    }
    long token = applied.get(same).token();
    if (same == told.size()) {
      return "update " + token + " was applied after the last one that was saved";
    }
    return token == told.get(same).token()
        ? "update " + token + " was applied with another value"
        : "update " + token + " was applied in place of " + told.get(same).token();
  }

  private static Change change(Map<String, String> parts) {
    Change.Parts change = Change.none();
    for (Map.Entry<String, String> part : parts.entrySet()) {
      change = change.put(part.getKey(), part.getValue());
    }
    return change;
  }
}
