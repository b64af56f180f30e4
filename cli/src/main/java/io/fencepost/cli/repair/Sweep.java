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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Goes through all of the coordinator's records, or all of a database's rows, page by page. Its
 * place is a key hash or a key, which means the same under any leader and after any split.
 */
public final class Sweep implements AutoCloseable {
  /** More would only crowd the database. */
  private static final int MOST_LANES = 12;

  private static final int PAGES_OF_ROWS_IN_FLIGHT = 3;
  private static final long PROGRESS_MILLIS = 200;
  private static final int RECORDS_PER_PAGE = 1_000;

  /** A capped sweep spreads its work over about this many pages a second. */
  private static final int PAGES_PER_SECOND = 10;

  private final ComparisonCalls calls;
  private final String database;
  private final RateLimiter rate;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicLong rowsListed = new AtomicLong();
  private volatile boolean wentBackAgain;
  private volatile Consumer<String> rowsTroubled = why -> {};

  /**
   * @param mostPerSecond entities, or 0 for no cap
   */
  public Sweep(ComparisonCalls calls, String database, int mostPerSecond) {
    this.calls = calls;
    this.database = database;
    rate = RateLimiter.create(mostPerSecond == 0 ? Double.MAX_VALUE : mostPerSecond);
  }

  /** Has every shard note what the database has lost so far, which is that resync's to repair. */
  void beginResync(long resync) throws InterruptedException {
    CompareRequest.Builder request =
        CompareRequest.newBuilder()
            .setDatabase(database)
            .setUntilHash(KeyHash.SPACE)
            .setRestore(true)
            .setResync(resync)
            .setBeginsResync(true);
    while (request.getFrom().getHash() < KeyHash.SPACE) {
      long hash = request.getFrom().getHash();
      ComparedPage page =
          calls.persist(() -> calls.inTurnAt(hash, it -> it.compare(request.build())), why -> {});
      request.setFrom(page.getNext());
    }
  }

  /** Whether a resync has stopped short, because the database has lost more since it began. */
  boolean wentBackAgain() {
    return wentBackAgain;
  }

  /** Takes a request that says only what to restore. */
  public void records(CompareRequest wish, Tally tally)
      throws InterruptedException, ExecutionException {
    int count = lanesFor(wish);
    CompletionService<Tally> lanes = new ExecutorCompletionService<>(threads);
    try (ProgressBar bar = new ProgressBar(wish.getRestore() ? "Restoring" : "Comparing")) {
      for (long lane = 0; lane < count; lane++) {
        CompareRequest.Builder request =
            wish.toBuilder()
                .setDatabase(database)
                .setFrom(RecordCursor.newBuilder().setHash(KeyHash.SPACE * lane / count))
                .setUntilHash(KeyHash.SPACE * (lane + 1) / count);
        lanes.submit(() -> compare(request, tally, bar));
      }
      for (int lane = 0; lane < count; lane++) {
        lanes.take().get();
      }
      bar.finish();
    }
  }

  /**
   * Each takes an equal piece of the hash space. Those that write would meet each other's locks.
   */
  private int lanesFor(CompareRequest wish) {
    int nodes = wish.getRestore() ? 1 : calls.status().nodes().size();
    return Math.min(MOST_LANES, nodes * ComparisonCalls.CALLS_OF_A_NODE);
  }

  void rows(boolean asOnlooker, Tally tally) throws InterruptedException, ExecutionException {
    await(beginRows(asOnlooker, tally), tally);
  }

  /** The database lists its rows in one sequence, which may run beside {@link #records}. */
  Future<Tally> beginRows(boolean asOnlooker, Tally tally) {
    List<Listing> listings = calls.listingsOf(database);
    return threads.submit(
        () -> {
          for (Listing listing : listings) {
            rows(listing, asOnlooker, tally);
          }
          return tally;
        });
  }

  /** Shows the progress of {@link #beginRows}, by the records that the tally has. */
  void await(Future<Tally> rows, Tally tally) throws InterruptedException, ExecutionException {
    double expectedRows = Math.max(1, tally.total());
    try (ProgressBar bar = new ProgressBar("Rows")) {
      rowsTroubled = bar::waitingFor;
      for (boolean isDone = false; !isDone; ) {
        isDone = endsSoon(rows);
        long more = rowsListed.getAndSet(0);
        bar.advance(more / expectedRows, more);
      }
      bar.finish();
    }
  }

  private static boolean endsSoon(Future<?> work) throws InterruptedException, ExecutionException {
    try {
      work.get(PROGRESS_MILLIS, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException stillRunning) {
      return false;
    }
  }

  /** The shards look at each page while the next is listed. */
  private void rows(Listing listing, boolean asOnlooker, Tally tally)
      throws InterruptedException, ExecutionException {
    Queue<Future<Tally>> looking = new ArrayDeque<>();
    try (Pages pages = new Pages(listing, "", request -> list(request, asOnlooker), threads)) {
      for (List<HeldRow> rows = pages.next(); !rows.isEmpty(); rows = pages.next()) {
        List<HeldRow> page = rows;
        looking.add(threads.submit(() -> findUnknown(listing.onlyHere(page), tally)));
        if (looking.size() == PAGES_OF_ROWS_IN_FLIGHT) {
          looking.remove().get();
        }
        rowsListed.addAndGet(page.size());
        rate.acquire(page.size());
      }
    }
    for (Future<Tally> last : looking) {
      last.get();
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
              () ->
                  calls.inTurnAt(
                      hash, it -> it.compare(request.setMostRecords(size.get()).build())),
              why -> {
                size.shrink();
                bar.waitingFor(why);
              });
      if (page.getWentBackAgain()) {
        wentBackAgain = true;
        break;
      }
      size.grow();
      tally.add(page);
      bar.advance((double) (page.getNext().getHash() - hash) / KeyHash.SPACE, page.getRecords());
      request.setFrom(page.getNext());
      rate.acquire(Math.max(1, page.getRecords()));
    }
    return tally;
  }

  private List<HeldRow> list(ListRowsRequest.Builder request, boolean asOnlooker)
      throws InterruptedException {
    return calls.persist(
        () -> calls.rowsAfter(request.setAsOnlooker(asOnlooker), database),
        why -> rowsTroubled.accept(why));
  }

  private Tally findUnknown(List<HeldRow> rows, Tally tally) throws InterruptedException {
    for (HeldRow row : calls.persist(() -> askShards(rows), why -> rowsTroubled.accept(why))) {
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
          unknown.addAll(calls.inTurnAt(hash, it -> it.findUnknown(request)).getRowsList());
        });
    return unknown;
  }
}
