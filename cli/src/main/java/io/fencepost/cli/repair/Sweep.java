package io.fencepost.cli.repair;

import com.google.common.util.concurrent.RateLimiter;
import io.fencepost.cli.text.ProgressBar;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.FindUnknownRequest;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ListRowsRequest;
import io.fencepost.protocol.RecordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * Goes through all of the coordinator's records, or all of a database's rows, page by page. Its
 * place is a key hash or a key, which means the same under any leader and after any split.
 */
public final class Sweep implements AutoCloseable {
  /** Each takes an equal piece of the hash space. No more than one node serves at once. */
  private static final int LANES = 4;

  private static final int RECORDS_PER_PAGE = 1_000;

  /** A capped sweep spreads its work over about this many pages a second. */
  private static final int PAGES_PER_SECOND = 10;

  private final ComparisonCalls calls;
  private final String database;
  private final RateLimiter rate;
  private final ExecutorService threads = Executors.newFixedThreadPool(LANES);

  /**
   * @param mostPerSecond entities, or 0 for no cap
   */
  public Sweep(ComparisonCalls calls, String database, int mostPerSecond) {
    this.calls = calls;
    this.database = database;
    rate = RateLimiter.create(mostPerSecond == 0 ? Double.MAX_VALUE : mostPerSecond);
  }

  /** Takes a request that says only what to restore. */
  public void records(CompareRequest wish, Tally tally)
      throws InterruptedException, ExecutionException {
    CompletionService<Tally> lanes = new ExecutorCompletionService<>(threads);
    try (ProgressBar bar = new ProgressBar(wish.getRestore() ? "Restoring" : "Comparing")) {
      for (long lane = 0; lane < LANES; lane++) {
        CompareRequest.Builder request =
            wish.toBuilder()
                .setDatabase(database)
                .setFrom(RecordCursor.newBuilder().setHash(KeyHash.SPACE * lane / LANES))
                .setUntilHash(KeyHash.SPACE * (lane + 1) / LANES);
        lanes.submit(() -> compare(request, tally, bar));
      }
      for (int lane = 0; lane < LANES; lane++) {
        lanes.take().get();
      }
      bar.finish();
    }
  }

  /** The database lists its rows in one sequence, and their shards look at them meanwhile. */
  void rows(boolean asOnlooker, Tally tally) throws InterruptedException, ExecutionException {
    for (Listing listing : calls.listingsOf(database)) {
      rows(listing, asOnlooker, tally);
    }
  }

  private void rows(Listing listing, boolean asOnlooker, Tally tally)
      throws InterruptedException, ExecutionException {
    double expectedRows = Math.max(1, tally.total());
    Queue<Future<Tally>> looking = new ArrayDeque<>();
    try (ProgressBar bar = new ProgressBar("Rows")) {
      for (List<HeldRow> rows = list(listing.after(""), asOnlooker, bar); !rows.isEmpty(); ) {
        List<HeldRow> page = rows;
        looking.add(threads.submit(() -> findUnknown(listing.onlyHere(page), tally, bar)));
        if (looking.size() == LANES - 1) {
          looking.remove().get();
        }
        bar.advance(page.size() / expectedRows, page.size());
        rate.acquire(page.size());
        rows = list(listing.after(page.get(page.size() - 1).getEntity()), asOnlooker, bar);
      }
      for (Future<Tally> last : looking) {
        last.get();
      }
      bar.finish();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Tally compare(CompareRequest.Builder request, Tally tally, ProgressBar bar)
      throws InterruptedException {
    PageSize size =
        new PageSize(
            (int) Math.max(1, Math.min(RECORDS_PER_PAGE, rate.getRate() / PAGES_PER_SECOND)));
    while (request.getFrom().getHash() < request.getUntilHash()) {
      long hash = request.getFrom().getHash();
      ComparedPage page =
          calls.persist(
              () -> calls.leaderOf(hash).compare(request.setMostRecords(size.get()).build()),
              why -> {
                size.shrink();
                bar.waitingFor(why);
              });
      size.grow();
      tally.add(page);
      bar.advance((double) (page.getNext().getHash() - hash) / KeyHash.SPACE, page.getRecords());
      request.setFrom(page.getNext());
      rate.acquire(Math.max(1, page.getRecords()));
    }
    return tally;
  }

  private List<HeldRow> list(ListRowsRequest.Builder request, boolean asOnlooker, ProgressBar bar)
      throws InterruptedException {
    return calls.persist(
        () -> calls.rowsAfter(request.setAsOnlooker(asOnlooker), database), bar::waitingFor);
  }

  private Tally findUnknown(List<HeldRow> rows, Tally tally, ProgressBar bar)
      throws InterruptedException {
    for (HeldRow row : calls.persist(() -> askShards(rows), bar::waitingFor)) {
      tally.add(
          ComparedEntity.newBuilder()
              .setEntity(row.getEntity())
              .setStanding(ComparedEntity.Standing.UNKNOWN)
              .setDatabaseToken(row.getToken())
              .build());
    }
    return tally;
  }

  private List<HeldRow> askShards(List<HeldRow> rows) {
    Map<Long, List<HeldRow>> byFirstHash =
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row -> calls.shardOf(KeyHash.of(row.getEntity())).range().from()));
    List<HeldRow> unknown = new ArrayList<>();
    byFirstHash.forEach(
        (hash, owned) -> {
          FindUnknownRequest request =
              FindUnknownRequest.newBuilder().setDatabase(database).addAllRows(owned).build();
          unknown.addAll(calls.leaderOf(hash).findUnknown(request).getRowsList());
        });
    return unknown;
  }
}
