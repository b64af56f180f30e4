package io.fencepost.core.state;

import static java.util.Objects.requireNonNull;

import io.fencepost.core.port.KeptUpdates;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueImage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Numbers the confirmed updates as they leave one queue, and hands them over to be kept. All
 * replicas cut them into the same blocks, so the numbers show whether any are missing.
 */
public final class Trims {
  private static final int FULL_BLOCK_BYTES = 512 << 10;

  private final ApplyQueue queue;
  private long count;

  /** The queue must have its witnesses already. */
  Trims(ApplyQueue queue, QueueImage image) {
    this.queue = queue;
    // What an earlier version has trimmed counts as one update that nobody has kept.
    count = image.hasTrimmed() ? image.getTrimmed() : queue.mayHaveBeenOffered() ? 1 : 0;
  }

  /** The number that the next one will get. */
  public long count() {
    return count;
  }

  /** Just before the queue replays that record. */
  void keep(Progress progress, HashRange range, long wallMillis, KeptUpdates kept) {
    if (progress.hasShed()) {
      return;
    }
    KeptBlock.Builder block =
        KeptBlock.newBuilder()
            .setDatabase(progress.getDatabase())
            .setRange(range)
            .setConfirmedMs(wallMillis);
    keep(
        progress.getConfirmedBacklogList(),
        BacklogEntryId::getBytes,
        queue.backlog()::entriesLater,
        block,
        kept);
    keep(ofLine(progress), QueueEntry::bytes, entries -> () -> entries, block, kept);
  }

  private List<QueueEntry> ofLine(Progress progress) {
    List<QueueEntry> entries = new ArrayList<>();
    for (int i = 0; i < progress.getConfirmedRangesCount(); i += 2) {
      long last = progress.getConfirmedRanges(i + 1);
      for (long position = progress.getConfirmedRanges(i); position <= last; position++) {
        entries.add(requireNonNull(queue.line().get(position), "An entry left the line twice"));
      }
    }
    return entries;
  }

  private <T> void keep(
      List<T> updates,
      ToIntFunction<T> bytesOf,
      Function<List<T>, Supplier<List<QueueEntry>>> later,
      KeptBlock.Builder block,
      KeptUpdates kept) {
    for (int from = 0, until = 0; from < updates.size(); from = until) {
      long bytes = 0;
      while (until < updates.size() && bytes < FULL_BLOCK_BYTES) {
        bytes += bytesOf.applyAsInt(updates.get(until++));
      }
      if (kept.hasRoom()) {
        Supplier<List<QueueEntry>> entries = later.apply(updates.subList(from, until));
        kept.keep(
            block.setFirst(count).setCount(until - from).build(),
            bytes,
            () -> asKept(entries.get()));
      }
      count += until - from;
    }
  }

  private static KeptEntries asKept(List<QueueEntry> entries) {
    KeptEntries.Builder kept = KeptEntries.newBuilder();
    for (QueueEntry entry : entries) {
      kept.addEntries(entry.content().setEntity(entry.entity()).setToken(entry.token()).build());
    }
    return kept.build();
  }
}
