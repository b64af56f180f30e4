package io.fencepost.node.kept;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.fencepost.core.port.KeptUpdates.Listed;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.LostUpdates;
import io.fencepost.protocol.ShowLossesRequest;
import io.fencepost.protocol.StoredQueueEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;

/** Looks through the kept updates for those that are listed as lost, one page for each call. */
public final class LostUpdateSearch {
  private static final int FULL_READ_BYTES = 512 << 10;
  private static final int FULL_PAGE_BYTES = 1 << 20;
  private static final long MOST_READ_FOR_PAGE_BYTES = 256 << 20;

  private final KeptSources sources;
  private final ListMultimap<String, Loss> losses;
  private final ArrayDeque<Listed> blocks = new ArrayDeque<>();
  private final LostUpdates.Builder page = LostUpdates.newBuilder();
  private long readBytes;
  private long foundBytes;

  private LostUpdateSearch(KeptSources sources, List<Loss> losses) {
    this.sources = sources;
    this.losses = Multimaps.index(losses, Loss::getEntity);
  }

  /** The request must name at least one loss. */
  public static CompletableFuture<LostUpdates> page(
      KeptSources sources, int database, ShowLossesRequest request) {
    LongSummaryStatistics hashes =
        request.getLossesList().stream()
            .mapToLong(loss -> KeyHash.of(loss.getEntity()))
            .summaryStatistics();
    HashRange range =
        HashRange.newBuilder().setFrom(hashes.getMin()).setUntil(hashes.getMax() + 1).build();
    LostUpdateSearch search = new LostUpdateSearch(sources, request.getLossesList());
    return sources
        .list(database, range, /* sinceMillis= */ 0)
        .thenCompose(
            listing -> {
              listing.blocks().stream()
                  .filter(it -> !request.hasBelow() || it.block().getFirst() < request.getBelow())
                  .sorted(comparingLong((Listed it) -> it.block().getFirst()).reversed())
                  .forEach(search.blocks::add);
              return search.readOn();
            });
  }

  private CompletableFuture<LostUpdates> readOn() {
    if (blocks.isEmpty()) {
      return completedFuture(page.clearNext().build());
    }
    if (foundBytes >= FULL_PAGE_BYTES || readBytes >= MOST_READ_FOR_PAGE_BYTES) {
      return completedFuture(page.build());
    }
    List<Listed> next = new ArrayList<>();
    for (long full = readBytes + FULL_READ_BYTES; !blocks.isEmpty() && readBytes < full; ) {
      readBytes += blocks.getFirst().block().getBytes();
      page.setNext(blocks.getFirst().block().getFirst());
      next.add(blocks.removeFirst());
    }
    return sources
        .read(next)
        .thenCompose(
            contents -> {
              contents.forEach(this::pickFrom);
              return readOn();
            });
  }

  private void pickFrom(KeptEntries content) {
    for (StoredQueueEntry update : content.getEntriesList()) {
      // A rewind has delivered that in place of a given-up update, which an older block may have.
      boolean isBareToken = update.getKeepsValue() && update.getEventsCount() == 0;
      if (!isBareToken
          && losses.get(update.getEntity()).stream()
              .anyMatch(
                  it ->
                      it.getAfter() < update.getToken() && update.getToken() <= it.getThrough())) {
        page.addUpdates(update.toBuilder().clearReplaces());
        foundBytes += update.getSerializedSize();
      }
    }
  }
}
