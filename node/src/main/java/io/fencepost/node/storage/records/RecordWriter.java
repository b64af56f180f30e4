package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import io.fencepost.node.storage.records.Memtable.Change;
import io.fencepost.node.storage.records.Rows.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes rows of changes, and folds a chain that is full. It alone changes which rows a chain has.
 * It runs on one thread at a time, and never on the shard's, because a fold reads the files.
 */
final class RecordWriter {
  /** A record this many times as large as all its changes is not written again for their sake. */
  private static final int LARGE_RECORD_TIMES = 4;

  private record Appended(Fingerprint key, long version, int depth, long place, int parts) {}

  private final Index index;
  private final Segments segments;
  private final RecordReader reader;
  private final RecordCommons commons;
  private final BooleanSupplier urgent;
  private final Runnable onSealed;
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
      BooleanSupplier urgent,
      Runnable onSealed) {
    this.index = index;
    this.segments = segments;
    this.reader = reader;
    this.commons = commons;
    this.urgent = urgent;
    this.onSealed = onSealed;
  }

  /** Afterwards the index has all its changes. After a failure, nothing more may be written. */
  void write(Memtable memtable) throws IOException {
    for (Map.Entry<Fingerprint, Change> each : memtable.changes()) {
      write(each.getKey(), each.getValue());
    }
    flushAndIndex();
  }

  /** Afterwards every row that the index points to is durable. */
  void sealFilling() throws IOException {
    Appender full = filling;
    if (full != null) {
      // First, or the cleaner would take these rows for dead.
      flushAndIndex();
      full.finish();
      filling = null;
      expectedBytes = Math.max(lastBytes, full.segment.bytes());
      lastBytes = full.segment.bytes();
      segments.seal(full.segment);
      onSealed.run();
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
    // A deleted value counts as live until its chain is folded.
    boolean deletes = chain != Chain.EMPTY && Parts.deletesAny(change.value());
    Row row =
        !deletes && chain.hasRoomFor(change.value().length)
            ? new Row(
                change.key(), chain.places.length, chain.version, change.version(), change.value())
            : fold(key, change, deletes);
    long place = append(row);
    unindexed.add(new Appended(key, row.version(), row.depth(), place, Parts.held(row.value())));
  }

  private Row fold(Fingerprint key, Change change, boolean deletes) {
    byte[] rows = reader.stored(key).rows();
    long baseVersion = Rows.version(rows, 0);
    int baseBytes = Rows.valueLength(rows, 0);
    byte[] joined = Rows.joinValues(rows, change.key(), change.follows());
    byte[] whole = change.fold().apply(Bytes.concat(joined, change.value()));
    if (!deletes && change.value().length * LARGE_RECORD_TIMES < whole.length) {
      byte[] earlier = Arrays.copyOfRange(joined, baseBytes, joined.length);
      byte[] changes = Parts.merge(earlier, change.value());
      // A part that the fold drops is being pruned, and must not get away into a new file.
      if (changes.length * LARGE_RECORD_TIMES < whole.length
          && Parts.databases(whole).containsAll(Parts.databases(changes))) {
        return new Row(change.key(), 1, baseVersion, change.version(), changes);
      }
    }
    return new Row(change.key(), 0, 0, change.version(), whole);
  }

  private long append(Row row) throws IOException {
    if (filling != null && !filling.hasRoomFor(row.length())) {
      sealFilling();
    }
    if (filling == null) {
      filling = commons.appender(segments.create(), expectedBytes, urgent);
    }
    return filling.append(row);
  }
}
