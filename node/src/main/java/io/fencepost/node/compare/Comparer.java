package io.fencepost.node.compare;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.fencepost.core.compare.Expectations.Page;
import io.fencepost.core.compare.Expected;
import io.fencepost.core.compare.Pair;
import io.fencepost.core.compare.Resync;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.FindUnknownRequest;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.InspectedPart;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ListLossesRequest;
import io.fencepost.protocol.LossPage;
import io.fencepost.protocol.PreviewRewindRequest;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconciledEntities;
import io.fencepost.protocol.RecordCursor;
import io.fencepost.protocol.RewindPreview;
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
 */
public final class Comparer {
  /** The most entities that one step of a reconciliation may name. */
  public static final int MAX_RECONCILED = 500;

  private static final int MAX_PAGE_RECORDS = 2_000;
  private static final int INSPECTION_SECONDS = 3;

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
    if (!request.getUnknownFields().asMap().isEmpty()) {
      return CompletableFuture.failedFuture(Refused.otherVersion());
    }
    int most = Ints.constrainToRange(request.getMostRecords(), 1, MAX_PAGE_RECORDS);
    return leader
        .ask(it -> it.page(request.getDatabase(), request.getFrom(), request.getUntilHash(), most))
        .thenComposeAsync(page -> compare(page, request), worker);
  }

  public CompletableFuture<ReconciledEntities> reconcile(ReconcileRequest request) {
    List<String> entities = Lists.transform(request.getEntitiesList(), Decision::getEntity);
    return leader
        .ask(it -> it.pageOf(request.getDatabase(), entities))
        .thenComposeAsync(
            page -> {
              Reconciler reconciler = new Reconciler(request, leader, page.database(), worker);
              return judge(page, leader.target(page.database()))
                  .thenComposeAsync(pairs -> reconciler.take(page, pairs), worker);
            },
            worker);
  }

  public CompletableFuture<LossPage> losses(ListLossesRequest request) {
    return leader.ask(it -> it.losses(request)).thenApplyAsync(page -> page, worker);
  }

  public CompletableFuture<RewindPreview> previewRewind(PreviewRewindRequest request) {
    return leader.previewRewind(request).thenApplyAsync(preview -> preview, worker);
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
                                .build()
                            : pairs.get(0).result())
                    .build());
  }

  private CompletableFuture<ComparedPage> compare(Page page, CompareRequest request) {
    Restorer restorer = new Restorer(leader, page.database(), worker);
    if (request.getRestore()) {
      restorer.requireRestorable();
    }
    if (request.getBeginsResync()) {
      return beginResync(request);
    }
    Target target = leader.target(page.database());
    return judge(page, request.getAsOnlooker() ? target.onlooker() : target)
        .thenComposeAsync(
            pairs ->
                request.getRestore()
                    ? restore(page, pairs, request, restorer)
                    : completedFuture(summarize(page, pairs, pairs.size(), request)),
            worker);
  }

  private CompletableFuture<ComparedPage> beginResync(CompareRequest request) {
    long hash = request.getFrom().getHash();
    return leader
        .ask(it -> it.beginResync(request.getDatabase(), hash, request.getResync()))
        .thenApplyAsync(
            until ->
                ComparedPage.newBuilder().setNext(RecordCursor.newBuilder().setHash(until)).build(),
            worker);
  }

  /** The witnesses are read after the rows, and so show any loss that those do. */
  private CompletableFuture<ComparedPage> restore(
      Page page, List<Pair> pairs, CompareRequest request, Restorer restorer) {
    Resync resync = new Resync(request, page.database());
    CompletableFuture<Boolean> mayGoOn =
        request.getResync() == 0
            ? completedFuture(true)
            : leader.ask(it -> it.isUndisturbed(request.getDatabase(), request.getResync()));
    return mayGoOn.thenComposeAsync(
        isUndisturbed ->
            isUndisturbed
                ? restorer
                    .repair(
                        pairs.stream().filter(resync::isWrong).toList(), Pair::held, resync::plan)
                    .thenApply(open -> summarize(page, pairs, doneOf(pairs, open), request))
                : completedFuture(ComparedPage.newBuilder().setWentBackAgain(true).build()),
        worker);
  }

  private CompletableFuture<List<Pair>> judge(Page page, RowSource source) {
    List<String> entities = page.expected().stream().map(Expected::entity).toList();
    CompletableFuture<List<HeldRow>> reading =
        entities.isEmpty() ? completedFuture(List.of()) : source.read(entities, true);
    return reading.thenComposeAsync(
        rows -> {
          List<Pair> pairs = pair(page.expected(), rows, leader.target(page.database()));
          return lookAgain(page.database(), pairs).thenApply(done -> pairs);
        },
        worker);
  }

  private static List<Pair> pair(List<Expected> expected, List<HeldRow> rows, Target target) {
    checkState(rows.size() == expected.size(), "The database did not answer for every entity");
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      pairs.add(new Pair(expected.get(i), rows.get(i), target::matches, target::spelledAs));
    }
    return pairs;
  }

  /** It asks even about none, so that a deposed leader's page is never taken for the whole. */
  private CompletableFuture<Void> lookAgain(Database database, List<Pair> pairs) {
    List<Pair> suspects = pairs.stream().filter(Pair::isSuspect).toList();
    List<String> entities = suspects.stream().map(Pair::entity).toList();
    return leader
        .ask(it -> it.latest(database.getName(), entities))
        .thenAcceptAsync(
            latest -> suspects.forEach(it -> it.settle(requireNonNull(latest.get(it.entity())))),
            worker)
        .thenCompose(done -> findForeign(database, pairs));
  }

  private CompletableFuture<Void> findForeign(Database database, List<Pair> pairs) {
    Map<String, Long> held = new LinkedHashMap<>();
    pairs.stream().filter(Pair::mayBeForeign).forEach(it -> held.put(it.entity(), it.held()));
    if (held.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return leader
        .ask(it -> it.foreign(database.getName(), held))
        .thenAcceptAsync(
            foreign ->
                pairs.stream()
                    .filter(it -> foreign.contains(it.entity()))
                    .forEach(it -> it.standAs(Standing.AHEAD)),
            worker);
  }

  /**
   * How many of the pairs are done with. Every page must get somewhere, and the verify that follows
   * finds one that is left out for that.
   *
   * @param open those whose writes got no verdict, as from a database that is short of time
   */
  private static int doneOf(List<Pair> pairs, List<Pair> open) {
    if (open.isEmpty()) {
      return pairs.size();
    }
    int first = pairs.indexOf(open.get(0));
    boolean isStuck = first == 0 && pairs.stream().noneMatch(it -> it.is(Standing.RESTORED));
    return isStuck ? 1 : first;
  }

  /** The next page begins with the first pair that is not done with. */
  private static ComparedPage summarize(
      Page page, List<Pair> pairs, int done, CompareRequest request) {
    ComparedPage.Builder summary = ComparedPage.newBuilder();
    pairs.subList(0, done).stream()
        .filter(it -> !it.is(Standing.IN_STEP))
        .forEach(it -> summary.addOthers(it.result()));
    summary.setInStep(done - summary.getOthersCount());
    summary.setTokensOnly(!pairs.stream().allMatch(Pair::hasValue));
    if (done == pairs.size()) {
      return summary.setNext(page.next()).setRecords(page.records()).build();
    }
    RecordCursor next = request.getFrom();
    if (done > 0) {
      String last = pairs.get(done - 1).entity();
      next = RecordCursor.newBuilder().setHash(KeyHash.of(last)).setAfter(last).build();
    }
    pairs.stream()
        .skip(done)
        .filter(it -> it.is(Standing.RESTORED))
        .forEach(it -> summary.addOthers(it.result()));
    return summary.setNext(next).setRecords(done).build();
  }
}
