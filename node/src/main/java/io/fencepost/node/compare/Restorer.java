package io.fencepost.node.compare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.protocol.Answer;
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
 * goes unreported however the call ends. They count as unsure until the database has answered.
 *
 * <p>A database takes such a write only if it has nothing newer. So a call may be repeated, also at
 * the same time or by a deposed leader.
 */
final class Restorer {
  private static final String TOO_MANY_EVENTS =
      "Over 1 MiB of events is queued among its parts, so those parts cannot be passed over. Copy the row, let the updates arrive with `--keep part`, and then save the value that you want as an update.";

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
    return nextUpdates(pairs.stream().filter(Pair::hasQueued).toList(), above, it -> 0)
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

  /**
   * Those of the pairs for which a decision could be delivered. The others are left.
   *
   * @param intended for each pair, the token that its decision would have
   */
  CompletableFuture<List<Pair>> decidable(List<Pair> pairs, ToLongFunction<Pair> intended) {
    List<Pair> queued = pairs.stream().filter(Pair::hasQueued).toList();
    return nextUpdates(queued, intended, intended)
        .thenCompose(
            found -> {
              found.forEach(
                  (pair, next) -> {
                    if (next.leavesParts()) {
                      pair.leave(TOO_MANY_EVENTS);
                    }
                  });
              List<Pair> rest = queued.subList(found.size(), queued.size());
              return rest.isEmpty() ? completedFuture(rest) : decidable(rest, intended);
            })
        .thenApply(rest -> pairs.stream().filter(it -> !it.is(Standing.LEFT)).toList());
  }

  private static Optional<Repair> planned(
      Pair pair, NextUpdate next, BiFunction<Pair, NextUpdate, Optional<Repair>> plan) {
    Optional<Repair> repair = plan.apply(pair, next);
    return repair.isPresent() && next.leavesParts() ? pair.leave(TOO_MANY_EVENTS) : repair;
  }

  /** A foreign token says nothing of which updates the database has had. */
  private CompletableFuture<Map<Pair, NextUpdate>> nextUpdates(
      List<Pair> pairs, ToLongFunction<Pair> above, ToLongFunction<Pair> intended) {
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
                        above.applyAsLong(it),
                        intended.applyAsLong(it)))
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
    Loss unsure = attempt.toBuilder().setUnsure(true).build();
    return log(repairs, unsure, QueueControl.Builder::addAllLosses)
        .thenComposeAsync(
            logged -> leader.target(database).apply(Lists.transform(repairs, Repair::write)),
            worker)
        .thenComposeAsync(
            answers -> {
              List<Repair> applied = new ArrayList<>();
              List<Repair> refused = new ArrayList<>();
              for (int i = 0; i < repairs.size(); i++) {
                Repair repair = repairs.get(i);
                Answer answer = answers.get(i);
                repair.pair().take(answer);
                boolean hasVerdict = answer.getVerdict() != Answer.Verdict.VERDICT_UNSPECIFIED;
                if (!hasVerdict || answer.getVerdict() == Answer.Verdict.FAILED) {
                  open.add(repair.pair());
                }
                if (answer.getVerdict() == Answer.Verdict.APPLIED) {
                  applied.add(repair);
                } else if (hasVerdict && !answer.getTriedBefore()) {
                  refused.add(repair);
                }
              }
              return CompletableFuture.allOf(
                  log(applied, attempt, QueueControl.Builder::addAllLosses),
                  log(refused, attempt, QueueControl.Builder::addAllWithdrawnLosses));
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
