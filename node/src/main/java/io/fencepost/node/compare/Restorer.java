package io.fencepost.node.compare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencepost.core.compare.NextUpdate;
import io.fencepost.core.compare.Pair;
import io.fencepost.core.compare.Repair;
import io.fencepost.core.compare.RepairAttempt;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * Carries out one call's repairs of a database, in the steps of a {@link RepairAttempt}.
 *
 * <p>A database takes such a write only if it has nothing newer. So a call may be repeated, also at
 * the same time or by a deposed leader.
 */
final class Restorer {
  private final Leader leader;
  private final Database database;
  private final Executor worker;

  Restorer(Leader leader, Database database, Executor worker) {
    this.leader = leader;
    this.database = database;
    this.worker = worker;
  }

  void requireRestorable() {
    JdbcOptions options = database.getJdbc();
    if (options.hasStatements() && options.getStatements().getRestore().isBlank()) {
      throw new Refused(
          "Nothing was changed. "
              + database.getName()
              + " cannot be resynced or overwritten: it is written by the department's own statement, and has no"
              + " `restore` statement that sets an entity's state whatever it was. Give it one with"
              + " `fencepost database set`, or roll it forward from its own log.");
    }
  }

  /**
   * @param above for each pair, the token above which its next queued update is looked for
   * @param plan makes the repair from what was found, if there is to be one
   * @return the pairs that got no verdict, or failed for a reason that may pass, in order
   */
  CompletableFuture<List<Pair>> repair(
      List<Pair> pairs,
      ToLongFunction<Pair> above,
      BiFunction<Pair, NextUpdate, Optional<Repair>> plan) {
    return nextUpdates(pairs.stream().filter(Pair::hasQueued).toList(), above)
        .thenComposeAsync(
            found -> {
              List<Pair> reached =
                  pairs.stream().takeWhile(it -> !it.hasQueued() || found.containsKey(it)).toList();
              List<Repair> repairs =
                  reached.stream()
                      .flatMap(
                          it -> planned(it, found.getOrDefault(it, NextUpdate.NONE), plan).stream())
                      .toList();
              return carryOut(repairs)
                  .thenApply(
                      open -> {
                        open.addAll(pairs.subList(reached.size(), pairs.size()));
                        return open;
                      });
            },
            worker);
  }

  private Optional<Repair> planned(
      Pair pair, NextUpdate next, BiFunction<Pair, NextUpdate, Optional<Repair>> plan) {
    if (pair.isOutdatedBy(next)) {
      pair.standAs(Standing.LAGGING);
      return Optional.empty();
    }
    return plan.apply(pair, next).map(leader::traced);
  }

  private CompletableFuture<Map<Pair, NextUpdate>> nextUpdates(
      List<Pair> pairs, ToLongFunction<Pair> above) {
    if (pairs.isEmpty()) {
      return completedFuture(Map.of());
    }
    List<NextUpdate.Search> searches =
        pairs.stream().map(it -> it.search(above.applyAsLong(it))).toList();
    return leader
        .ask(it -> it.nextUpdates(database.getName(), searches))
        .thenApplyAsync(
            found -> {
              Map<Pair, NextUpdate> byPair = new HashMap<>();
              for (int i = 0; i < found.size(); i++) {
                byPair.put(pairs.get(i), found.get(i));
              }
              return byPair;
            },
            worker);
  }

  private CompletableFuture<List<Pair>> carryOut(List<Repair> repairs) {
    List<Pair> open = new ArrayList<>();
    if (repairs.isEmpty()) {
      return completedFuture(open);
    }
    RepairAttempt attempt =
        new RepairAttempt(
            database, repairs, ThreadLocalRandom.current().nextLong(), System.currentTimeMillis());
    return log(attempt.beforeWriting())
        .thenComposeAsync(logged -> apply(attempt.writes()), worker)
        .thenComposeAsync(answers -> log(attempt.afterWriting(answers, open::add)), worker)
        .thenApplyAsync(done -> open, worker);
  }

  private CompletableFuture<List<Answer>> apply(List<Write> writes) {
    return writes.isEmpty() ? completedFuture(List.of()) : leader.target(database).apply(writes);
  }

  private CompletableFuture<Void> log(List<QueueControl.Builder> controls) {
    return CompletableFuture.allOf(
        controls.stream().map(leader::log).toArray(CompletableFuture<?>[]::new));
  }
}
