package io.fencepost.cli.repair;

import com.google.common.collect.Iterables;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ListRowsRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A listing's pages, one after another. Each begins after the last key of the one before it, so a
 * long listing would wait for one page at a time. The pages that follow some landmarks, which are a
 * little less than a page apart, are therefore fetched ahead. One is used only if the page before
 * it has its landmark, so a wrong landmark skips nothing. One thread uses it. See
 * journal/import-and-verify.md.
 */
public final class Pages implements AutoCloseable {
  private static final int MOST_AHEAD = 3;

  /** A listing with a shorter page is about to end. */
  private static final int LONG_PAGE_ROWS = 2_000;

  public interface Source {
    List<HeldRow> list(ListRowsRequest.Builder request) throws InterruptedException;
  }

  private record Ahead(String landmark, Future<List<HeldRow>> page) {}

  private final Listing listing;
  private final Source source;
  private final ExecutorService threads;

  /** An empty one follows the last. */
  private final BlockingQueue<Optional<Ahead>> ahead = new ArrayBlockingQueue<>(MOST_AHEAD);

  private String after;
  private @Nullable Future<List<HeldRow>> fetched;
  private @Nullable Future<?> scout;
  private boolean looksAhead;

  /**
   * @param threads must have as many as are asked of it
   */
  public Pages(Listing listing, String after, Source source, ExecutorService threads) {
    this.listing = listing;
    this.after = after;
    this.source = source;
    this.threads = threads;
    looksAhead = listing == Listing.MAPPED_KEYS;
  }

  /** Empty only at the end. */
  public List<HeldRow> next() throws InterruptedException, ExecutionException {
    List<HeldRow> page = fetched == null ? source.list(listing.after(after)) : fetched.get();
    fetched = null;
    if (looksAhead && page.size() >= LONG_PAGE_ROWS) {
      page = upToNextLandmark(page);
    } else {
      close();
    }
    if (!page.isEmpty()) {
      after = lastEntityOf(page);
    }
    return page;
  }

  /** It lists the rest one page at a time, if it is still asked. */
  @Override
  public void close() {
    looksAhead = false;
    if (scout != null) {
      scout.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private List<HeldRow> upToNextLandmark(List<HeldRow> page) throws InterruptedException {
    if (scout == null) {
      String from = after;
      scout = threads.submit(() -> fetchAhead(from));
    }
    Ahead next = ahead.take().orElse(null);
    int place =
        next == null ? -1 : Iterables.indexOf(page, it -> it.getEntity().equals(next.landmark));
    if (next == null || place < 0) {
      close();
      return page;
    }
    fetched = next.page;
    return page.subList(0, place + 1);
  }

  private boolean fetchAhead(String from) throws InterruptedException {
    try {
      for (List<HeldRow> some = landmarksAfter(from);
          !some.isEmpty();
          some = landmarksAfter(lastEntityOf(some))) {
        for (HeldRow row : some) {
          Future<List<HeldRow>> page =
              threads.submit(() -> source.list(listing.after(row.getEntity())));
          ahead.put(Optional.of(new Ahead(row.getEntity(), page)));
        }
      }
    } catch (RuntimeException unavailable) {
      // If the trouble lasts, the next page reports it.
    }
    ahead.put(Optional.empty());
    return true;
  }

  private static String lastEntityOf(List<HeldRow> rows) {
    return rows.get(rows.size() - 1).getEntity();
  }

  private List<HeldRow> landmarksAfter(String entity) throws InterruptedException {
    return source.list(listing.after(entity).setLandmarks(true));
  }
}
