package io.fencepost.cli.database;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.fencepost.cli.entity.RecordJson;
import io.fencepost.cli.repair.ComparisonCalls;
import io.fencepost.cli.repair.HeldLocks;
import io.fencepost.cli.repair.Reconciliation;
import io.fencepost.cli.repair.ShownSides;
import io.fencepost.cli.repair.Sweep;
import io.fencepost.cli.repair.Tally;
import io.fencepost.cli.text.ProgressBar;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.QueueControl;
import io.fencepost.targets.jdbc.AdoptedColumns;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/**
 * Brings columns' values into the parts, by one ordinary update for each entity. Meanwhile the
 * database is listed as adopting them, so other updates pass and leave those values alone.
 *
 * <p>An entity is judged under its lock, and only once its row has had all of its updates. A row
 * that lags could otherwise bring back a value that an application has just removed.
 */
final class ColumnAdoption {
  private static final int ENTITIES_AT_ONCE = 200;
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final long PAUSE_MILLIS = 100;

  /** A busy entity's row catches up only while its lock is held. */
  private static final int LOOKS_UNDER_LOCK = 4;

  /**
   * @param left why each entity is not adopted that may have to be
   */
  record Result(long adopted, Map<String, String> left) {}

  private final Fencepost client;
  private final ComparisonCalls calls;
  private final String database;
  private final AdoptedColumns columns;
  private final Reconciliation rows;

  /** Those that another round may settle, and those that none will. */
  private final Map<String, String> postponed = new LinkedHashMap<>();

  private final Map<String, String> refused = new TreeMap<>();
  private long adopted;

  ColumnAdoption(Fencepost client, ComparisonCalls calls, String database, AdoptedColumns columns) {
    this.client = client;
    this.calls = calls;
    this.database = database;
    this.columns = columns;
    rows =
        new Reconciliation(
            client, Options.DEFAULTS, calls, database, Set.of(), ShownSides.ofAll(found -> {}));
  }

  Result run() throws InterruptedException, ExecutionException {
    calls.control(database, QueueControl.newBuilder().setRetryParked(true).build());
    Tally tally = new Tally(0, it -> true);
    try (Sweep sweep = new Sweep(calls, database, 0)) {
      sweep.records(CompareRequest.getDefaultInstance(), tally);
    }
    List<String> open = Lists.transform(tally.chosen(), ComparedEntity::getEntity);
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    try (ProgressBar bar = new ProgressBar("Adopting")) {
      double all = open.size();
      while (!open.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
        postponed.clear();
        for (List<String> some : Lists.partition(open, ENTITIES_AT_ONCE)) {
          int before = postponed.size();
          adopt(some);
          int settled = some.size() - (postponed.size() - before);
          bar.advance(settled / all, settled);
        }
        if (postponed.size() < open.size()) {
          deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        }
        open = List.copyOf(postponed.keySet());
        Thread.sleep(open.isEmpty() ? 0 : PAUSE_MILLIS);
      }
      bar.finish();
    }
    refused.putAll(postponed);
    return new Result(adopted, refused);
  }

  private void adopt(List<String> entities) throws InterruptedException {
    try (HeldLocks locks = new HeldLocks(client, Options.DEFAULTS, entities)) {
      postponed.putAll(locks.missed());
      Map<String, Grant> waiting = new HashMap<>(locks.grants());
      Map<String, CompletableFuture<?>> commits = new HashMap<>();
      for (int look = 0; look < LOOKS_UNDER_LOCK && !waiting.isEmpty(); look++) {
        Thread.sleep(look == 0 ? 0 : PAUSE_MILLIS);
        for (ComparedEntity found : rows.look(List.copyOf(waiting.keySet()))) {
          boolean lags =
              found.getStanding() == Standing.LAGGING
                  || (found.getStanding() == Standing.DIFFERENT
                      && found.getDatabaseToken() < found.getToken());
          Grant grant = lags ? null : waiting.remove(found.getEntity());
          if (grant != null) {
            adopt(found, grant, commits);
          }
        }
      }
      waiting
          .keySet()
          .forEach(entity -> postponed.put(entity, "Its updates are still on the way."));
      commits.forEach(this::await);
    }
  }

  private void adopt(ComparedEntity found, Grant grant, Map<String, CompletableFuture<?>> commits) {
    String entity = found.getEntity();
    if (found.getDatabaseToken() != found.getToken()) {
      postponed.put(entity, "Its row lacks updates. See `fencepost database verify`.");
      grant.close();
      return;
    }
    try {
      columns
          .partWithRow(found)
          .map(RecordJson::withHalfPairsEscaped)
          .ifPresentOrElse(
              part -> commits.put(entity, grant.commitAsync(Change.put(database, part))),
              grant::close);
    } catch (IllegalArgumentException disputed) {
      refused.put(entity, String.valueOf(disputed.getMessage()));
    }
  }

  /** If it was saved after all, the next look finds nothing to take. */
  private void await(String entity, CompletableFuture<?> commit) {
    try {
      commit.join();
      adopted++;
    } catch (CompletionException failed) {
      postponed.put(entity, String.valueOf(Throwables.getRootCause(failed).getMessage()));
    }
  }
}
