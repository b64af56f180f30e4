package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.core.base.Failures;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.ImportBookmark;
import io.fencepost.protocol.ImportGrpc.ImportFutureStub;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ListRowsRequest;
import io.fencepost.protocol.UnfitRow;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** An import's calls, repeated through elections, splits and outages. Any thread may make them. */
final class ImportCalls implements AutoCloseable {
  private static final long PAUSE_MILLIS = 200;

  private record Leader(int shard, ClusterStatus.Range range, String address) {
    boolean owns(String entity) {
      long hash = KeyHash.of(entity);
      return range.from() <= hash && hash < range.until();
    }
  }

  private record Sent(List<String> keys, Future<AdoptResponse> answer) {}

  private final NodeLinks links = new NodeLinks();
  private final StatusSource status;
  private final DatabaseList list;
  private final Database database;
  private final Duration patience;
  private final ImportProgress progress;

  /** It has only the operator's choices. */
  private final AdoptRequest choices;

  /** Of all shards, or empty until they are known again. */
  private volatile List<Leader> leaders = List.of();

  ImportCalls(
      Endpoints endpoints,
      DatabaseList list,
      Database database,
      Duration patience,
      ImportProgress progress,
      AdoptRequest choices) {
    this.choices = choices;
    status = new StatusSource(endpoints);
    this.list = list;
    this.database = database;
    this.patience = patience;
    this.progress = progress;
  }

  List<UnfitRow> rowsWithoutKey() throws InterruptedException {
    return list(ListRowsRequest.newBuilder().setWithoutKey(true)).stream()
        .map(
            row ->
                UnfitRow.newBuilder().setEntity(row.getEntity()).setReason(row.getUnfit()).build())
        .toList();
  }

  List<HeldRow> list(ListRowsRequest.Builder wish) throws InterruptedException {
    ListRowsRequest request = wish.setDatabase(database).build();
    long sinceNanos = System.nanoTime();
    for (int tries = 0; ; tries++) {
      List<Leader> known = leaders(sinceNanos);
      try {
        HeldRows rows = stub(known.get(tries % known.size())).listRows(request).get();
        return rows.getRowsList();
      } catch (ExecutionException failed) {
        pause(sinceNanos, explain(failed));
        // It throws if the database has been paused, in which a listing might make tables.
        adopt(List.of(), ImportBookmark.getDefaultInstance());
      }
    }
  }

  /**
   * Returns once every key's shard has answered for it, and all shards have answered at once. The
   * bookmark that comes back is the earliest of theirs, in case one of them has lost its latest
   * past. Its patience begins anew whenever a shard has got further.
   */
  AdoptResponse adopt(List<String> keys, ImportBookmark bookmark) throws InterruptedException {
    Set<String> left = new LinkedHashSet<>(keys);
    AdoptResponse.Builder sum = AdoptResponse.newBuilder();
    long sinceNanos = System.nanoTime();
    while (true) {
      String trouble = "Some keys belong to a shard that is not known yet.";
      List<Sent> round = send(leaders(sinceNanos), left, bookmark);
      List<ImportBookmark> bookmarks = new ArrayList<>();
      boolean gotFurther = false;
      for (Sent sent : round) {
        try {
          AdoptResponse answer = sent.answer().get();
          sum.setAdopted(sum.getAdopted() + answer.getAdopted()).addAllUnfit(answer.getUnfitList());
          bookmarks.add(answer.getBookmark());
          sent.keys().forEach(left::remove);
          gotFurther |= left.addAll(answer.getLeftList());
        } catch (ExecutionException failed) {
          trouble = explain(failed);
          stopIfAborted(failed);
        }
      }
      if (left.isEmpty() && bookmarks.size() == round.size()) {
        return sum.setBookmark(earliestOf(bookmarks)).build();
      }
      if (gotFurther) {
        sinceNanos = System.nanoTime();
        progress.waitFor("The database takes long over these rows.");
      } else {
        pause(sinceNanos, trouble);
      }
    }
  }

  /** Throws unless the bookmark still holds for every shard, also for one that is new. */
  void confirm(ImportBookmark bookmark) throws InterruptedException {
    leaders = List.of();
    adopt(List.of(), bookmark);
  }

  private static ImportBookmark.Builder earliestOf(List<ImportBookmark> bookmarks) {
    return Collections.min(bookmarks, Comparator.comparingLong(ImportBookmark::getRows)).toBuilder()
        .clearLeaps()
        .addAllLeaps(bookmarks.stream().flatMap(it -> it.getLeapsList().stream()).toList());
  }

  private void stopIfAborted(ExecutionException failed) {
    if (Status.fromThrowable(failed).getCode() == Status.Code.ABORTED) {
      throw new IllegalStateException(
          "The import of %s has not ended. %s Run this again."
              .formatted(database.getName(), explain(failed)));
    }
  }

  private List<Sent> send(List<Leader> known, Set<String> keys, ImportBookmark bookmark) {
    List<Sent> round = new ArrayList<>();
    for (Leader leader : known) {
      List<String> owned = keys.stream().filter(leader::owns).toList();
      AdoptRequest request =
          choices.toBuilder()
              .setShard(leader.shard())
              .setDatabase(database)
              .addAllEntities(owned)
              .setBookmark(bookmark)
              .setMayLeaveSome(true)
              .build();
      round.add(new Sent(owned, stub(leader).adopt(request)));
    }
    return round;
  }

  private synchronized ImportFutureStub stub(Leader leader) {
    return links.imports(leader.address());
  }

  private synchronized List<Leader> leaders(long sinceNanos) throws InterruptedException {
    List<Leader> known = leaders;
    while (known.isEmpty()) {
      Optional<ClusterStatus> now = status.tryFetch();
      now.ifPresent(links::expect);
      known = now.filter(ClusterStatus::complete).map(ImportCalls::leadersIn).orElse(List.of());
      if (known.isEmpty()) {
        pause(sinceNanos, now.isEmpty() ? status.silence() : "Some shard has no leader.");
      }
    }
    leaders = known;
    return known;
  }

  private static List<Leader> leadersIn(ClusterStatus status) {
    List<Leader> all = new ArrayList<>();
    for (ClusterStatus.Shard shard : status.shards()) {
      status.nodes().stream()
          .filter(node -> node.name().equals(shard.leader()))
          .forEach(node -> all.add(new Leader(shard.id(), shard.range(), node.address())));
    }
    return all;
  }

  private void pause(long sinceNanos, String trouble) throws InterruptedException {
    if (trouble.contains(Failures.OTHER_DESCRIPTION) && !isStillListed()) {
      throw new IllegalStateException(
          "%s was changed or removed meanwhile, so this import has not ended. See `fencepost database list`."
              .formatted(database.getName()));
    }
    if (System.nanoTime() - sinceNanos > patience.toNanos()) {
      throw new IllegalStateException(
          "The import of %s has not ended. Run this again once the following is put right. %s"
              .formatted(database.getName(), trouble));
    }
    progress.waitFor(trouble);
    leaders = List.of();
    Thread.sleep(PAUSE_MILLIS);
  }

  private synchronized boolean isStillListed() throws InterruptedException {
    return list.tryCharter().map(it -> it.getDatabasesList().contains(database)).orElse(true);
  }

  private static String explain(ExecutionException failed) {
    return NodeLinks.explain(Status.fromThrowable(failed).asRuntimeException());
  }

  @Override
  public void close() {
    links.close();
  }
}
