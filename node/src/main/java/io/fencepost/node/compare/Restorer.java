package io.fencepost.node.compare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.CompareRequest.Deletions;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * Carries out one call's repairs of a database. It logs their losses before it writes, so that none
 * goes unreported however the call ends.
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

  /** Does nothing unless the request says so. It answers as {@link #repair} does. */
  CompletableFuture<List<Pair>> resync(List<Pair> pairs, CompareRequest request) {
    List<Pair> wrong =
        pairs.stream().filter(it -> request.getRestore() && isForResync(it, request)).toList();
    return repair(wrong, it -> it.row.getToken(), (pair, next) -> resync(pair, next, request));
  }

  /**
   * @param above for each pair, the token above which its next queued update is looked for
   * @param plan makes the repair from what was found, if there is to be one
   * @return the pairs that got no verdict, in order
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
                          it -> plan.apply(it, found.getOrDefault(it, NextUpdate.NONE)).stream())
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

  /** Only an operator can tell whose a row is. What the database says may come from a backup. */
  private boolean isForResync(Pair pair, CompareRequest request) {
    boolean isOwn = request.getOnlyFenceLost() && pair.expected.isOwnAndOutdated();
    boolean mayReplace = request.getReplaceChanged() || !pair.mayHoldAnothersValues();
    return pair.is(Standing.BEHIND)
        || hasLostAdoptedRow(pair)
        || (pair.is(Standing.DIFFERENT) && !pair.isSparedItsPart() && mayReplace)
        || (pair.is(Standing.UNADOPTED) && (request.getReplaceUnadopted() || isOwn));
  }

  /**
   * It seems only to lag, since it never had a token. But its update would find the row changed.
   */
  private boolean hasLostAdoptedRow(Pair pair) {
    return pair.row.getToken() == 0
        && pair.expected.awaitsChange()
        && pair.row.getValue().isEmpty()
        && pair.expected.adopted()
        && !database.getJdbc().hasStatements();
  }

  /** Where no row shows whether the database has a deleted entity, the operator must say. */
  private Optional<Repair> resync(Pair pair, NextUpdate next, CompareRequest request) {
    Repair repair = Repair.restoring(pair, next, /* asEvent= */ true, database, request);
    boolean isDecided =
        pair.row.hasValue()
            || request.getOnlyFenceLost()
            || request.getDeletions() == Deletions.SKIP;
    if (repair.skipsDeletion(database) && !isDecided) {
      pair.standAs(Standing.UNDECIDED);
      return Optional.empty();
    }
    return Optional.of(repair);
  }

  /** A foreign token says nothing of which updates the database has had. */
  private CompletableFuture<Map<Pair, NextUpdate>> nextUpdates(
      List<Pair> pairs, ToLongFunction<Pair> above) {
    if (pairs.isEmpty()) {
      return completedFuture(Map.of());
    }
    List<NextUpdate.Search> searches =
        pairs.stream()
            .map(
                it ->
                    new NextUpdate.Search(
                        it.expected.entity(),
                        it.is(Standing.AHEAD) ? 0 : it.row.getToken(),
                        it.row.getToken(),
                        above.applyAsLong(it)))
            .toList();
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
    Loss attempt =
        Loss.newBuilder()
            .setAttempt(ThreadLocalRandom.current().nextLong())
            .setAtMs(System.currentTimeMillis())
            .build();
    return log(repairs, attempt, QueueControl.Builder::addAllLosses)
        .thenComposeAsync(
            logged -> leader.target(database).apply(Lists.transform(repairs, Repair::write)),
            worker)
        .thenComposeAsync(
            answers -> {
              List<Repair> refused = new ArrayList<>();
              for (int i = 0; i < repairs.size(); i++) {
                Repair repair = repairs.get(i);
                if (answers.get(i).getVerdict() == Answer.Verdict.VERDICT_UNSPECIFIED) {
                  open.add(repair.pair());
                } else if (repair.pair().isRefusedBy(answers.get(i))) {
                  refused.add(repair);
                }
              }
              return log(refused, attempt, QueueControl.Builder::addAllForgottenLosses);
            },
            worker)
        .thenApplyAsync(done -> open, worker);
  }

  private CompletableFuture<Void> log(
      List<Repair> repairs, Loss attempt, BiConsumer<QueueControl.Builder, List<Loss>> as) {
    List<Loss> losses =
        repairs.stream()
            .flatMap(it -> it.losses().stream())
            .map(it -> it.toBuilder().mergeFrom(attempt).build())
            .toList();
    List<CompletableFuture<Void>> logging = new ArrayList<>();
    for (List<Loss> some : Lists.partition(losses, Expectations.LOSSES_PER_PAGE)) {
      QueueControl.Builder control = QueueControl.newBuilder().setDatabase(database.getName());
      as.accept(control, some);
      logging.add(leader.log(control));
    }
    return CompletableFuture.allOf(logging.toArray(CompletableFuture<?>[]::new));
  }
}
