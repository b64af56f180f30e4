package io.fencepost.core.state;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fencepost.core.port.KeptUpdates;
import io.fencepost.core.port.KeptUpdates.Trimmed;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.KeptOutline;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the confirmed updates as they leave one queue, and hands them over to be kept. All
 * replicas cut them into the same blocks, so the numbers show whether any are missing.
 */
public final class Trims {
  private static final int FULL_BLOCK_BYTES = 512 << 10;
  private static final int BYTES_BESIDE_KEY = 64;

  private record Handed(Witness before, Supplier<List<QueueEntry>> updates, long heapBytes)
      implements Trimmed {
    @Override
    public KeptEntries entries() {
      return asKept(before, updates.get());
    }

    @Override
    public long[] logIndexes() {
      long[] indexes = updates.get().stream().mapToLong(QueueEntry::logIndex).toArray();
      return Longs.contains(indexes, 0) ? new long[0] : indexes;
    }

    @Override
    public KeptOutline outline() {
      KeptOutline.Builder outline = KeptOutline.newBuilder().setBefore(before);
      for (QueueEntry update : updates.get()) {
        outline.addTokens(update.token()).addTimesMs(update.timeMillis());
        if (update.replaces() != null) {
          outline.putReplaces(update.token(), update.replaces());
        }
      }
      return outline.build();
    }
  }

  private final ApplyQueue queue;
  private long count;
  private Witness last;

  /** The queue must have its witnesses already. */
  Trims(ApplyQueue queue, QueueImage image) {
    this.queue = queue;
    // What an earlier version has trimmed counts as one update that nobody has kept.
    count = image.hasTrimmed() ? image.getTrimmed() : queue.mayHaveBeenOffered() ? 1 : 0;
    last =
        image.hasTrimmed()
            ? image.getLastTrimmed()
            : Streams.findLast(queue.witnesses().oldestFirst().stream())
                .orElse(Witness.getDefaultInstance());
  }

  /**
   * The updates of an outline, or none if one of them is not in its log entry.
   *
   * @param logged for each update
   */
  public static KeptEntries filledIn(KeptOutline outline, int database, List<LogEntry> logged) {
    List<QueueEntry> updates = new ArrayList<>();
    for (int at = 0; at < outline.getTokensCount(); at++) {
      QueueEntry update = find(outline, at, database, logged.get(at));
      if (update == null) {
        return KeptEntries.getDefaultInstance();
      }
      updates.add(update);
    }
    return asKept(outline.getBefore(), updates);
  }

  private static @Nullable QueueEntry find(
      KeptOutline outline, int at, int database, LogEntry logged) {
    long token = outline.getTokens(at);
    for (Intent intent : logged.getIntentsList()) {
      for (Step step : intent.getStepsList()) {
        for (StepPart part : step.getPartsList()) {
          if (step.getToken() == token && part.getDatabase() == database && !part.getAdopted()) {
            ByteString replaces = outline.getReplacesMap().get(token);
            return QueueEntry.of(
                0, logged, 0, intent.getEntity(), step, part, replaces, outline.getTimesMs(at));
          }
        }
      }
    }
    return null;
  }

  /** The number that the next one will get. */
  public long count() {
    return count;
  }

  /** The update that was trimmed last. It has no entity if none is known. */
  public Witness last() {
    return last;
  }

  void addTo(QueueImage.Builder image) {
    image.setTrimmed(count).setLastTrimmed(last);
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
        id -> id.getSerializedSize() + BYTES_BESIDE_KEY,
        id -> write(id.getEntity(), id.getToken()),
        queue.backlog()::entriesLater,
        block,
        kept);
    keep(
        ofLine(progress),
        QueueEntry::bytes,
        QueueEntry::bytes,
        entry -> write(entry.entity(), entry.token()),
        entries -> () -> entries,
        block,
        kept);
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
      ToIntFunction<T> heapBytesOf,
      Function<T, Witness> writeOf,
      Function<List<T>, Supplier<List<QueueEntry>>> later,
      KeptBlock.Builder block,
      KeptUpdates kept) {
    for (int from = 0, until = 0; from < updates.size(); from = until) {
      long bytes = 0;
      long heapBytes = 0;
      while (until < updates.size() && bytes < FULL_BLOCK_BYTES) {
        heapBytes += heapBytesOf.applyAsInt(updates.get(until));
        bytes += bytesOf.applyAsInt(updates.get(until++));
      }
      if (kept.hasRoom()) {
        Supplier<List<QueueEntry>> entries = later.apply(updates.subList(from, until));
        kept.keep(
            block.setFirst(count).setCount(until - from).build(),
            bytes,
            new Handed(last, Suppliers.memoize(entries::get), heapBytes));
      }
      count += until - from;
      last = writeOf.apply(updates.get(until - 1));
    }
  }

  private static Witness write(String entity, long token) {
    return Witness.newBuilder().setEntity(entity).setToken(token).build();
  }

  private static KeptEntries asKept(Witness before, List<QueueEntry> entries) {
    KeptEntries.Builder kept = KeptEntries.newBuilder().setBefore(before);
    for (QueueEntry entry : entries) {
      kept.addEntries(entry.content().setEntity(entry.entity()).setToken(entry.token()).build());
    }
    return kept.build();
  }
}
