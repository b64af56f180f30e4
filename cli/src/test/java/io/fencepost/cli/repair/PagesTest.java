package io.fencepost.cli.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ListRowsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The table has the even numbers as its keys. */
@Timeout(30)
class PagesTest {
  private static final int END = 100_000;
  private static final int PAGE_ROWS = 4_096;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger pagesInTurn = new AtomicInteger();

  @AfterEach
  void endThreads() {
    threads.shutdownNow();
  }

  @Test
  void allPagesButTheFirstAndTheEndAreFetchedAhead() throws Exception {
    assertEachKeyComesOnce(key -> key + 7_000);
    assertThat(pagesInTurn).hasValue(2);
  }

  @Test
  void aLandmarkWhoseRowHasGoneSkipsNothing() throws Exception {
    assertEachKeyComesOnce(key -> key + (key < 20_000 ? 7_000 : 7_001));
  }

  @Test
  void aLandmarkBeyondThePageSkipsNothing() throws Exception {
    assertEachKeyComesOnce(key -> key + (key < 20_000 ? 7_000 : 9_000));
  }

  @Test
  void theListingGoesOnWithoutLandmarks() throws Exception {
    assertEachKeyComesOnce(
        key -> {
          throw new IllegalStateException("No landmarks.");
        });
  }

  private void assertEachKeyComesOnce(IntUnaryOperator landmarkAfter)
      throws InterruptedException, ExecutionException {
    Thread reader = Thread.currentThread();
    Pages.Source table =
        (ListRowsRequest.Builder request) -> {
          int after = request.getAfter().isEmpty() ? 0 : Integer.parseInt(request.getAfter());
          if (request.getLandmarks()) {
            return rows(IntStream.of(landmarkAfter.applyAsInt(after)).filter(it -> it < END));
          }
          pagesInTurn.addAndGet(Thread.currentThread().equals(reader) ? 1 : 0);
          return rows(keysAfter(after).limit(PAGE_ROWS));
        };

    List<HeldRow> listed = new ArrayList<>();
    try (Pages pages = new Pages(Listing.MAPPED_KEYS, "", table, threads)) {
      for (List<HeldRow> page = pages.next(); !page.isEmpty(); page = pages.next()) {
        listed.addAll(page);
      }
    }
    assertThat(listed).isEqualTo(rows(keysAfter(0)));
  }

  private static IntStream keysAfter(int after) {
    return IntStream.range(after + 1, END).filter(key -> key % 2 == 0);
  }

  private static List<HeldRow> rows(IntStream keys) {
    return keys.mapToObj(key -> HeldRow.newBuilder().setEntity("" + key).build()).toList();
  }
}
