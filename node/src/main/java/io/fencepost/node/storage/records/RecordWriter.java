package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.node.storage.memory.Buffer;
import io.fencepost.node.storage.records.Memtable.Change;
import io.fencepost.node.storage.records.Rows.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes rows of changes, folds a chain that is full, and keeps cached records up to date. It alone
 * changes which rows a chain has. It runs on one thread at a time, and never on the shard's,
 * because a fold reads the files.
 */
final class RecordWriter {
  private record Appended(Fingerprint key, long version, int depth, long place, int parts) {}

  private static final ThreadLocal<Buffer> JOINED = ThreadLocal.withInitial(Buffer::new);
  private static final ThreadLocal<Buffer> WHOLE = ThreadLocal.withInitial(Buffer::new);

  private final Index index;
  private final Segments segments;
  private final RecordReader reader;
  private final RecordCommons commons;
  private final Consumer<Segment> onSealed;
  private List<Appended> unindexed = new ArrayList<>();
  private @Nullable Appender filling;

  /** A busy store fills its segments, and a quiet one's are cut short by each snapshot. */
  private long expectedBytes = Segment.FULL_BYTES;

  private long lastBytes;

  RecordWriter(
      Index index,
      Segments segments,
      RecordReader reader,
      RecordCommons commons,
      Consumer<Segment> onSealed) {
    this.index = index;
    this.segments = segments;
    this.reader = reader;
    this.commons = commons;
    this.onSealed = onSealed;
  }

  /** Afterwards the index has all its changes. After a failure, nothing more may be written. */
  void write(Memtable memtable) throws IOException {
    for (Map.Entry<Fingerprint, Change> each : memtable.changes()) {
      write(each.getKey(), each.getValue());
    }
    flushAndIndex();
  }

  /** Afterwards every row that the index points to is in a sealed segment. */
  void sealFilling() throws IOException {
    Appender full = filling;
    if (full != null) {
      // First, or the cleaner would take these rows for dead.
      flushAndIndex();
      full.finishLater();
      filling = null;
      expectedBytes = Math.max(lastBytes, full.segment.bytes());
      lastBytes = full.segment.bytes();
      segments.seal(full.segment);
      onSealed.accept(full.segment);
    }
  }

  private void flushAndIndex() throws IOException {
    if (filling != null) {
      filling.flush();
    }
    for (Appended row : unindexed) {
      index.put(row.key(), row.version(), row.depth(), row.place(), row.parts());
    }
    unindexed = new ArrayList<>();
  }

  private void write(Fingerprint key, Change change) throws IOException {
    Chain chain = index.get(key);
    checkState(chain.version == change.follows(), "A change does not follow its record");
    Buffer whole = wholeFromCache(key, change, chain);
    Row row = rowFor(key, change, chain, whole);
    whole = row.depth() == 0 ? Buffer.around(row.value()) : whole;
    if (whole != null) {
      long ticket = commons.memory.cache.replace(chain.ticket, key.low(), row.version(), whole);
      if (ticket != chain.ticket) {
        index.setTicket(key, ticket);
      }
    }
    long place = append(row);
    unindexed.add(
        new Appended(key, row.version(), row.depth(), place, index.bitsFor(Parts.of(row.value()))));
  }

  /** The record with the change, if the cache has it without. */
  private @Nullable Buffer wholeFromCache(Fingerprint key, Change change, Chain chain) {
    Buffer joined = JOINED.get().clear();
    return commons.memory.cache.read(chain.ticket, key.low(), chain.version, joined) == 0
        ? null
        : Parts.of(joined.append(change.value())).withoutReplacedParts(WHOLE.get());
  }

  private Row rowFor(Fingerprint key, Change change, Chain chain, @Nullable Buffer whole) {
    Parts parts = Parts.of(change.value());
    // A deleted value would count as live until its chain is folded.
    int depth = parts.deletesAny() ? 0 : chain.depthFor(change.value().length, parts.held());
    if (depth == chain.places.length) {
      return new Row(change.key(), depth, chain.version, change.version(), change.value());
    }
    if (depth > 0) {
      Row merged = mergeFrom(depth, key, change);
      if (chain.isMostlyLiveBefore(depth, Parts.of(merged.value()).held())
          && !hasPrunedPart(merged.value(), change)) {
        return merged;
      }
    }
    byte[] joined = whole == null ? joinedFromFiles(key, change) : whole.take();
    return new Row(change.key(), 0, 0, change.version(), change.fold().apply(joined));
  }

  /** A part that the fold drops is being pruned, and must not get away into a new file. */
  private static boolean hasPrunedPart(byte[] changes, Change last) {
    Set<Integer> databases = Parts.of(changes).databases();
    return !Parts.of(last.fold().apply(changes)).databases().containsAll(databases);
  }

  private Row mergeFrom(int depth, Fingerprint key, Change change) {
    byte[] rows = reader.stored(key, depth).rows();
    long follows = Rows.follows(rows, 0);
    byte[] earlier = Rows.joinValues(rows, change.key(), follows, change.follows()).take();
    return new Row(
        change.key(), depth, follows, change.version(), Parts.merge(earlier, change.value()));
  }

  private byte[] joinedFromFiles(Fingerprint key, Change change) {
    byte[] rows = reader.stored(key, 0).rows();
    return Rows.joinValues(rows, change.key(), change.follows()).append(change.value()).take();
  }

  private long append(Row row) throws IOException {
    if (filling != null && !filling.hasRoomFor(row.length())) {
      sealFilling();
    }
    if (filling == null) {
      filling = commons.appender(segments.create(), expectedBytes);
    }
    return filling.append(row);
  }
}
