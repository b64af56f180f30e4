package io.fencepost.node.compare;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.fencepost.core.compare.Expectations.Latest;
import io.fencepost.core.compare.Expectations.Page;
import io.fencepost.core.compare.Expected;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.CompareRequest.Deletions;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.FindUnknownRequest;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.InspectedPart;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.RecordCursor;
import io.fencepost.protocol.Write;
import io.fencepost.targets.RowSource;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Compares one page of a shard with a database: first what the database must hold, then what it
 * does hold, and then a second look at whatever seems ahead or different. In any other order an
 * update that passes meanwhile would look like damage (journal/resync.md).
 *
 * <p>It writes only committed parts, under their own tokens, which a database takes only if it has
 * nothing newer. So a page may be repeated, also at the same time or by a deposed leader.
 */
public final class Comparer {
  private static final int MAX_PAGE_RECORDS = 2_000;
  private static final int MAX_MESSAGE_CHARS = 500;
  private static final int INSPECTION_SECONDS = 3;
  private static final int ALL = Integer.MAX_VALUE;

  /** The one failure that no later try can mend. */
  public static final class CannotRestore extends RuntimeException {
    private static final long serialVersionUID = 1;

    CannotRestore(String database) {
      super(
          database
              + " cannot be resynced: it is written by the department's own statement, and has no"
              + " `restore` statement that sets an entity's state whatever it was. Give it one with"
              + " `fencepost database set`, or roll it forward from its own log.");
    }
  }

  private record Pair(Expected expected, HeldRow row, ComparedEntity.Builder result) {
    boolean isToBeRestored(CompareRequest request) {
      if (request.hasReconcile()) {
        // Once the decision has made the part like the row, that lacks only its token.
        boolean isKept = is(Standing.BEHIND) && row.getToken() == 0 && !row.getValue().isEmpty();
        return isKept
            || is(Standing.UNADOPTED)
            || (is(Standing.AHEAD) && row.getToken() < expected.token());
      }
      return is(Standing.BEHIND)
          || is(Standing.DIFFERENT)
          || (is(Standing.UNADOPTED) && (request.getReplaceUnadopted() || isOwn(request)));
    }

    /** Only an operator can tell. Whatever the database says of itself may come from a backup. */
    boolean isOwn(CompareRequest request) {
      return request.getOnlyFenceLost() && expected.isOwnAndOutdated();
    }

    /** If there was no row, one that is inserted before the write arrives must not be replaced. */
    Write toRestore(CompareRequest request) {
      boolean first = !expected.adopted() && row.getToken() == 0 && row.getValue().isEmpty();
      return expected.toRestore().toBuilder()
          .setFirst(first)
          .setMayBeHeld(mayBeHeld(request))
          .build();
    }

    /** The row may be from before Fencepost, or may never have been there. No token tells which. */
    boolean isUnfencedDeletion() {
      return is(Standing.BEHIND) && expected.value().isEmpty() && row.getToken() == 0;
    }

    boolean mayBeHeld(CompareRequest request) {
      return isUnfencedDeletion() && (request.getDeletions() == Deletions.RUN || isOwn(request));
    }

    boolean is(Standing standing) {
      return result.getStanding() == standing;
    }

    boolean isSuspect() {
      return result.getDatabaseToken() > expected.token() || is(Standing.DIFFERENT);
    }

    /** It may be an update whose confirmation is on the way. */
    boolean mayBeForeign() {
      return (is(Standing.LAGGING) || is(Standing.PARKED))
          && expected.confirmed() < row.getToken()
          && row.getToken() < expected.token();
    }

    /** Giving an update up leaves the earlier value, and so does not explain a row that is gone. */
    boolean explainsRow(GiveUp decision) {
      return !(is(Standing.DIFFERENT) && decision.getKeepsRow() && row.getValue().isEmpty());
    }

    void settle(Latest latest) {
      long held = result.getDatabaseToken();
      result.setToken(latest.token());
      if (held < latest.token()) {
        result.setStanding(Standing.LAGGING);
      } else if (held == latest.token() && latest.givenUp().filter(this::explainsRow).isPresent()) {
        result.setStanding(Standing.GIVEN_UP);
      } else if (held == latest.token() && is(Standing.AHEAD)) {
        result.setStanding(Standing.IN_STEP);
      }
    }
  }

  private final Leader leader;
  private final Executor worker;

  /**
   * @param worker takes the work off the threads of the shard and of the database's driver
   */
  public Comparer(Leader leader, Executor worker) {
    this.leader = leader;
    this.worker = worker;
  }

  public CompletableFuture<ComparedPage> compare(CompareRequest request) {
    int most = Ints.constrainToRange(request.getMostRecords(), 1, MAX_PAGE_RECORDS);
    return leader
        .ask(it -> it.page(request.getDatabase(), request.getFrom(), request.getUntilHash(), most))
        .thenComposeAsync(page -> compare(page, request), worker);
  }

  /** A part is never forgotten, so one that is missing now was missing when the row was read. */
  public CompletableFuture<HeldRows> findUnknown(FindUnknownRequest request) {
    List<String> entities = request.getRowsList().stream().map(HeldRow::getEntity).toList();
    return leader
        .ask(it -> it.latest(request.getDatabase(), entities))
        .thenApplyAsync(
            known -> {
              HeldRows.Builder unknown = HeldRows.newBuilder();
              request.getRowsList().stream()
                  .filter(row -> !known.containsKey(row.getEntity()))
                  .forEach(unknown::addRows);
              return unknown.build();
            },
            worker);
  }

  /** Empty if the entity has no part for that database. One that is away is not waited for long. */
  public CompletableFuture<Optional<InspectedPart>> inspect(String database, String entity) {
    long hash = KeyHash.of(entity);
    RecordCursor from = RecordCursor.newBuilder().setHash(hash).build();
    return leader
        .ask(it -> it.page(database, from, hash + 1, MAX_PAGE_RECORDS))
        .thenComposeAsync(
            page ->
                page.expected().stream()
                    .filter(it -> it.entity().equals(entity))
                    .findAny()
                    .map(part -> inspect(page.database(), part).thenApply(Optional::of))
                    .orElseGet(
                        () ->
                            lookAgain(page.database(), List.of())
                                .thenApply(no -> Optional.empty())),
            worker);
  }

  private CompletableFuture<InspectedPart> inspect(Database database, Expected part) {
    Target target = leader.target(database);
    InspectedPart.Builder result = InspectedPart.newBuilder().setDatabase(database.getName());
    return target
        .onlooker()
        .read(List.of(part.entity()), true)
        .thenApplyAsync(rows -> pair(List.of(part), rows, target), worker)
        .exceptionally(away -> List.of())
        .completeOnTimeout(List.of(), INSPECTION_SECONDS, TimeUnit.SECONDS)
        .thenCompose(pairs -> lookAgain(database, pairs).thenApply(done -> pairs))
        .thenApply(
            pairs ->
                result
                    .setUnanswered(pairs.isEmpty())
                    .setCompared(
                        pairs.isEmpty()
                            ? ComparedEntity.newBuilder()
                                .setToken(part.token())
                                .setDatabaseToken(part.confirmed())
                            : pairs.get(0).result)
                    .build());
  }

  private CompletableFuture<ComparedPage> compare(Page page, CompareRequest request) {
    boolean restore = request.getRestore();
    if (restore || request.hasDecision()) {
      requireRestorable(page.database());
    }
    Target target = leader.target(page.database());
    List<Expected> expected =
        page.expected().stream()
            .filter(it -> !request.hasReconcile() || it.entity().equals(request.getReconcile()))
            .toList();
    List<String> entities = expected.stream().map(Expected::entity).toList();
    RowSource source = request.getAsOnlooker() ? target.onlooker() : target;
    CompletableFuture<List<HeldRow>> reading =
        entities.isEmpty() ? completedFuture(List.of()) : source.read(entities, true);
    return reading.thenComposeAsync(
        rows -> {
          List<Pair> pairs = pair(expected, rows, target);
          if (request.hasReconcile()) {
            pairs.stream()
                .filter(it -> it.row.hasValue())
                .forEach(it -> it.result.setRow(it.row.getValue()).setMessage(it.row.getUnfit()));
          }
          boolean tokensOnly = !rows.stream().allMatch(HeldRow::hasValue);
          if (restore && !request.hasReconcile()) {
            leaveUndecided(page.database(), pairs, request);
          }
          return lookAgain(page.database(), pairs)
              .thenCompose(done -> restore(restore ? pairs : List.of(), request, target))
              .thenCompose(
                  done -> getPastForeignToken(pairs, request, target).thenApply(past -> done))
              .thenApply(
                  done ->
                      summarize(page, pairs, done, request)
                          .setTokensOnly(tokensOnly)
                          .setKnowsDecisions(request.hasDecision())
                          .build());
        },
        worker);
  }

  private static List<Pair> pair(List<Expected> expected, List<HeldRow> rows, Target target) {
    checkState(rows.size() == expected.size(), "The database did not answer for every entity");
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      Expected part = expected.get(i);
      pairs.add(
          new Pair(
              part,
              rows.get(i),
              ComparedEntity.newBuilder()
                  .setEntity(part.entity())
                  .setToken(part.token())
                  .setDatabaseToken(rows.get(i).getToken())
                  .setStanding(part.standingOf(rows.get(i), target::matches))));
    }
    return pairs;
  }

  /** It asks even about none, so that a deposed leader's page is never taken for the whole. */
  private CompletableFuture<Void> lookAgain(Database database, List<Pair> pairs) {
    List<Pair> suspects = pairs.stream().filter(Pair::isSuspect).toList();
    List<String> entities = suspects.stream().map(it -> it.expected.entity()).toList();
    return leader
        .ask(it -> it.latest(database.getName(), entities))
        .thenAcceptAsync(
            latest ->
                suspects.forEach(it -> it.settle(requireNonNull(latest.get(it.expected.entity())))),
            worker)
        .thenCompose(done -> findForeign(database, pairs));
  }

  private CompletableFuture<Void> findForeign(Database database, List<Pair> pairs) {
    Map<String, Long> held = new LinkedHashMap<>();
    pairs.stream()
        .filter(Pair::mayBeForeign)
        .forEach(it -> held.put(it.expected.entity(), it.row.getToken()));
    if (held.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return leader
        .ask(it -> it.foreign(database.getName(), held))
        .thenAcceptAsync(
            foreign ->
                pairs.stream()
                    .filter(it -> foreign.contains(it.expected.entity()))
                    .forEach(it -> it.result.setStanding(Standing.AHEAD)),
            worker);
  }

  /** The department's `delete` need not be right for an entity that it does not have. */
  private static void leaveUndecided(Database database, List<Pair> pairs, CompareRequest request) {
    if (!database.getJdbc().getStatements().getDelete().isBlank()
        && !request.getOnlyFenceLost()
        && request.getDeletions() != Deletions.SKIP) {
      pairs.stream()
          .filter(it -> it.isUnfencedDeletion() && !it.mayBeHeld(request))
          .forEach(it -> it.result.setStanding(Standing.UNDECIDED));
    }
  }

  /** Says how many of the pairs are done with. A database that is short of time answers in part. */
  private static CompletableFuture<Integer> restore(
      List<Pair> pairs, CompareRequest request, Target target) {
    List<Pair> wrong = pairs.stream().filter(it -> it.isToBeRestored(request)).toList();
    if (wrong.isEmpty()) {
      return completedFuture(ALL);
    }
    return target
        .apply(wrong.stream().map(it -> it.toRestore(request)).toList())
        .thenApply(
            answers -> {
              for (int i = 0; i < wrong.size(); i++) {
                note(answers.get(i), wrong.get(i).result);
              }
              int open =
                  Lists.transform(answers, Answer::getVerdict)
                      .indexOf(Answer.Verdict.VERDICT_UNSPECIFIED);
              if (open < 0 || request.hasReconcile()) {
                return ALL;
              }
              // Every page must get somewhere. The verify that follows finds one that is passed
              // over.
              boolean isStuck =
                  open == 0 && wrong.stream().noneMatch(it -> it.is(Standing.RESTORED));
              return pairs.indexOf(wrong.get(open)) + (isStuck ? 1 : 0);
            });
  }

  private CompletableFuture<Void> getPastForeignToken(
      List<Pair> pairs, CompareRequest request, Target target) {
    Pair ahead = pairs.stream().filter(it -> it.is(Standing.AHEAD)).findAny().orElse(null);
    if (request.hasReconcile() && ahead != null && request.getOutbid()) {
      return leader.ask(it -> it.outbid(ahead.row.getToken())).thenRunAsync(() -> {}, worker);
    }
    if (request.hasReconcile() && ahead != null && request.getBridge()) {
      return bridge(ahead, request.getDatabase(), target);
    }
    if (request.hasReconcile() && request.hasDecision() && !pairs.isEmpty()) {
      return restoreDecision(pairs.get(0), request, target);
    }
    return CompletableFuture.allOf();
  }

  /** The part may be later than the decision, and a restore of it would pass over updates. */
  private CompletableFuture<Void> restoreDecision(
      Pair pair, CompareRequest request, Target target) {
    long token = request.getDecision();
    if (token <= pair.row.getToken() || !pair.isToBeRestored(request)) {
      return CompletableFuture.allOf();
    }
    Write.Builder restore = pair.toRestore(request).toBuilder().setToken(token);
    return leader
        .ask(it -> it.queued(request.getDatabase(), pair.expected.entity(), token - 1, token))
        .thenComposeAsync(
            update ->
                target.apply(
                    update.stream()
                        .filter(it -> it.getKind() == Write.Kind.UPDATE)
                        .map(it -> restore.setValue(it.getValue()).build())
                        .toList()),
            worker)
        .thenAccept(answers -> answers.forEach(answer -> note(answer, pair.result)));
  }

  /** The database takes it only if it still holds the token that was read, so at most once. */
  private CompletableFuture<Void> bridge(Pair pair, String database, Target target) {
    long held = pair.row.getToken();
    long parked = pair.expected.parked().map(ParkedChain::getToken).orElse(0L);
    if (parked <= held) {
      return CompletableFuture.allOf();
    }
    return leader
        .ask(it -> it.queued(database, pair.expected.entity(), 0, parked))
        .thenComposeAsync(
            update ->
                target.apply(
                    update.stream().map(it -> it.toBuilder().setPrevious(held).build()).toList()),
            worker)
        .thenAccept(answers -> answers.forEach(answer -> note(answer, pair.result)));
  }

  private static void note(Answer answer, ComparedEntity.Builder result) {
    switch (answer.getVerdict()) {
      case APPLIED -> result.setStanding(Standing.RESTORED);
      // A later update, or another resync, came first.
      case STALE -> result.setStanding(Standing.IN_STEP);
      case UNADOPTED -> result.setStanding(Standing.UNADOPTED);
      case REJECTED ->
          result
              .setStanding(Standing.REJECTED)
              .setMessage(Ascii.truncate(answer.getMessage(), MAX_MESSAGE_CHARS, "..."));
      default -> {}
    }
  }

  /** The next page begins with the first pair that is not done with. */
  private static ComparedPage.Builder summarize(
      Page page, List<Pair> pairs, int done, CompareRequest request) {
    if (done >= pairs.size()) {
      return summarize(pairs).setNext(page.next()).setRecords(page.records());
    }
    RecordCursor next = request.getFrom();
    if (done > 0) {
      String last = pairs.get(done - 1).expected.entity();
      next = RecordCursor.newBuilder().setHash(KeyHash.of(last)).setAfter(last).build();
    }
    ComparedPage.Builder summary = summarize(pairs.subList(0, done));
    pairs.stream()
        .skip(done)
        .filter(it -> it.is(Standing.RESTORED))
        .forEach(it -> summary.addOthers(it.result));
    return summary.setNext(next).setRecords(done);
  }

  private static ComparedPage.Builder summarize(List<Pair> pairs) {
    ComparedPage.Builder summary = ComparedPage.newBuilder();
    pairs.stream()
        .filter(it -> !it.is(Standing.IN_STEP))
        .forEach(it -> summary.addOthers(it.result));
    return summary.setInStep(pairs.size() - summary.getOthersCount());
  }

  private static void requireRestorable(Database database) {
    JdbcOptions options = database.getJdbc();
    if (options.hasStatements() && options.getStatements().getRestore().isBlank()) {
      throw new CannotRestore(database.getName());
    }
  }
}
