package io.fencepost.cli.database;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.cli.repair.Listing;
import io.fencepost.cli.repair.Pages;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ImportBookmark;
import io.fencepost.protocol.UnfitRow;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Goes through a database's keys from the bookmark on, with a few pages under way. */
final class ImportRun {
  private static final int PAGES_IN_FLIGHT = 4;

  /** A capped rate is spread over the second, so that updates meet no bursts. */
  private static final int PAGES_PER_SECOND_AT_LEAST = 20;

  /** Under a cap too, since hardly any of them has a row to be read. */
  private static final int KEYS_CHECKED_AT_LEAST = 1_000;

  private record Page(List<String> keys, Future<AdoptResponse> outcome) {}

  private final ImportCalls calls;
  private final List<Listing> listings;
  private final ImportProgress progress;
  private final RateLimiter rate;
  private final int mostPageKeys;
  private final ArrayDeque<Page> inFlight = new ArrayDeque<>();
  private ImportBookmark bookmark = ImportBookmark.getDefaultInstance();

  ImportRun(
      ImportCalls calls, List<Listing> listings, ImportProgress progress, double rowsPerSecond) {
    this.listings = listings;
    this.calls = calls;
    this.progress = progress;
    rate = RateLimiter.create(rowsPerSecond);
    mostPageKeys = (int) Math.ceil(rowsPerSecond / PAGES_PER_SECOND_AT_LEAST);
  }

  void toTheEnd() throws InterruptedException, ExecutionException {
    bookmark = calls.adopt(List.of(), bookmark).getBookmark();
    progress.begin(bookmark.getRows());
    ExecutorService senders =
        Executors.newCachedThreadPool(new ThreadFactoryBuilder().setDaemon(true).build());
    try {
      try (Pages pages = new Pages(listings.get(0), bookmark.getAfter(), calls::list, senders)) {
        for (List<String> keys = nextKeys(pages); !keys.isEmpty(); keys = nextKeys(pages)) {
          for (List<String> page : Lists.partition(keys, Math.min(mostPageKeys, keys.size()))) {
            send(page, senders);
          }
        }
      }
      while (!inFlight.isEmpty()) {
        finishOldest();
      }
      for (Listing listing : listings) {
        try (Pages pages = new Pages(listing, "", calls::list, senders)) {
          adoptWhatWasPassedOver(pages, senders);
        }
      }
      List<UnfitRow> nameless = calls.rowsWithoutKey();
      progress.add(nameless.size(), AdoptResponse.newBuilder().addAllUnfit(nameless).build());
      calls.confirm(bookmark);
    } finally {
      senders.shutdownNow();
    }
  }

  /**
   * A repair may have given a row an earlier key, or a new collation all keys another order. So
   * they are listed once more. No row is read for an entity that has its part.
   */
  private void adoptWhatWasPassedOver(Pages pages, ExecutorService senders)
      throws InterruptedException, ExecutionException {
    ArrayDeque<Future<AdoptResponse>> checks = new ArrayDeque<>();
    List<String> keys = progress.unfit() == 0 ? nextKeys(pages) : List.of();
    for (; !keys.isEmpty(); keys = nextKeys(pages)) {
      int most = Math.min(keys.size(), Math.max(mostPageKeys, KEYS_CHECKED_AT_LEAST));
      for (List<String> page : Lists.partition(keys, most)) {
        if (checks.size() == PAGES_IN_FLIGHT) {
          countFound(checks.removeFirst().get());
        }
        checks.add(senders.submit(() -> calls.adopt(page, bookmark)));
      }
    }
    for (Future<AdoptResponse> check : checks) {
      countFound(check.get());
    }
  }

  private static List<String> nextKeys(Pages pages)
      throws InterruptedException, ExecutionException {
    return pages.next().stream().map(HeldRow::getEntity).toList();
  }

  private void countFound(AdoptResponse outcome) {
    int found = outcome.getAdopted() + outcome.getUnfitCount();
    progress.add(found, outcome);
    if (found > 0) {
      rate.acquire(found);
    }
  }

  private void send(List<String> keys, ExecutorService senders)
      throws InterruptedException, ExecutionException {
    rate.acquire(keys.size());
    while (inFlight.size() >= PAGES_IN_FLIGHT
        || (!inFlight.isEmpty() && inFlight.getFirst().outcome().isDone())) {
      finishOldest();
    }
    ImportBookmark reached = bookmark;
    inFlight.add(new Page(keys, senders.submit(() -> calls.adopt(keys, reached))));
  }

  /**
   * Pages end in order here, and the bookmark never passes an unfit row: it has to be met again.
   */
  private void finishOldest() throws InterruptedException, ExecutionException {
    Page page = inFlight.removeFirst();
    progress.add(page.keys().size(), page.outcome().get());
    if (progress.unfit() == 0) {
      bookmark =
          bookmark.toBuilder()
              .setAfter(page.keys().get(page.keys().size() - 1))
              .setRows(bookmark.getRows() + page.keys().size())
              .build();
    }
  }
}
