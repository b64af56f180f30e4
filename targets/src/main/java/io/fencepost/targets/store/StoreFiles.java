package io.fencepost.targets.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.AppliedWrites;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.MarkRequest;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.ShardMarks;
import io.fencepost.protocol.StampRequest;
import io.fencepost.protocol.StoredEntity;
import io.fencepost.protocol.Write;
import io.fencepost.targets.MarkRule;
import io.fencepost.targets.rocks.DurableFolders;
import io.fencepost.targets.rocks.PrivateFolders;
import io.fencepost.targets.rocks.RocksLibrary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The store's data in RocksDB. One thread commits, and any may read. RocksDB shows a synced write
 * only after its sync, so whatever is read is durable.
 *
 * <pre>
 * rows      entity                        → {@link Row}
 *           the empty key                 → format, history mode, writes applied
 * history   writes applied after a group  → that group's {@link AppliedWrites}
 *           the empty key                 → {@link FenceState}, for its stamp and its pause
 *           one zero byte                 → {@link ShardMarks}
 *           the byte 0xfd and an entity   → {@link StoreLosses}
 *           the byte 0xfe and an entity   → {@link DataTokens}
 *           from the byte 0xff on         → {@link StoreKeys}
 * </pre>
 */
final class StoreFiles implements AutoCloseable {
  private static final byte FORMAT = 1;
  private static final byte[] HEADER_KEY = {};
  private static final byte[] FIRST_ENTITY_KEY = {0};
  private static final byte[] MARKS_KEY = {0};
  private static final byte[] HISTORY_FAMILY = "history".getBytes(UTF_8);

  /** Reads cost more than all the rest, so a catch-up's large groups spread them over the cores. */
  private static final int KEYS_PER_READER = 1_000;

  private final Tuning tuning;
  private final RocksDB rocks;
  private final ColumnFamilyHandle rows;
  private final ColumnFamilyHandle history;
  private final StoreKeys keys;
  private final DataTokens dataTokens;
  private final StoreLosses losses;
  private final HistoryMode mode;
  private final WriteOptions synced = new WriteOptions().setSync(true);
  private final ConfirmedMark confirmed;
  private volatile long applied;
  private volatile @Nullable FenceStamp stamp;
  private volatile long pause;
  private boolean hadTokens;
  private ShardMarks marks = ShardMarks.getDefaultInstance();

  private StoreFiles(Path folder, HistoryMode mode, Tuning tuning) throws RocksDBException {
    this.confirmed = new ConfirmedMark(folder);
    List<ColumnFamilyHandle> families = new ArrayList<>();
    this.tuning = tuning;
    this.mode = mode;
    this.rocks =
        RocksDB.open(
            tuning.database,
            folder.toString(),
            List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.rows),
                new ColumnFamilyDescriptor(HISTORY_FAMILY, tuning.history)),
            families);
    this.rows = families.get(0);
    this.history = families.get(1);
    this.keys = new StoreKeys(rocks, history);
    this.dataTokens = new DataTokens(rocks, history);
    this.losses = new StoreLosses(rocks, history);
  }

  static StoreFiles open(Path data, HistoryMode mode) throws IOException {
    RocksLibrary.load();
    Path folder = data.resolve("store");
    try {
      PrivateFolders.close(PrivateFolders.create(data), "store"::equals);
      DurableFolders.create(PrivateFolders.create(folder));
    } catch (IOException e) {
      throw new IOException("Cannot create " + folder + ". Choose a writable data folder.", e);
    }
    Tuning tuning = new Tuning();
    StoreFiles files;
    try {
      files = new StoreFiles(folder, mode, tuning);
    } catch (RocksDBException e) {
      tuning.close();
      throw explain(data, e);
    }
    try {
      files.readHeader(data);
      files.readStampAndMarks(data);
      files.confirmed.checkReachedBy(files.rocks.getLatestSequenceNumber());
      return files;
    } catch (IOException e) {
      files.close();
      throw e;
    }
  }

  HistoryMode historyMode() {
    return mode;
  }

  StoreKeys keys() {
    return keys;
  }

  StoreLosses losses() {
    return losses;
  }

  DataTokens dataTokens() {
    return dataTokens;
  }

  long applied() {
    return applied;
  }

  /**
   * The rows of these entities, whose keys must not be empty, in a map that is the caller's own.
   */
  Map<String, Row> read(List<String> entities) {
    List<Row> found =
        Lists.partition(entities, KEYS_PER_READER).parallelStream()
            .flatMap(some -> readStored(some).stream().map(Row::decode))
            .toList();
    Map<String, Row> byEntity = Maps.newHashMapWithExpectedSize(entities.size());
    for (int i = 0; i < entities.size(); i++) {
      byEntity.put(entities.get(i), found.get(i));
    }
    return byEntity;
  }

  /** Returns once the group's rows, history and count are synced, all or none. */
  void commit(Group group) throws RocksDBException, IOException {
    if (group.changed().isEmpty()) {
      return;
    }
    long appliedAfter = applied + group.applied().size();
    try (WriteBatch batch = new WriteBatch()) {
      batch.put(rows, HEADER_KEY, header(appliedAfter));
      // RocksDB inserts keys faster in order.
      for (Map.Entry<String, Row> row : new TreeMap<>(group.changed()).entrySet()) {
        batch.put(rows, row.getKey().getBytes(UTF_8), row.getValue().encode());
      }
      if (mode != HistoryMode.OFF && !group.applied().isEmpty()) {
        AppliedWrites writes = AppliedWrites.newBuilder().addAllWrites(group.applied()).build();
        batch.put(history, Longs.toByteArray(appliedAfter), writes.toByteArray());
      }
      keys.note(group.keys(), batch);
      for (List<Write> writes : group.unusual()) {
        dataTokens.note(writes, batch);
        losses.note(writes, batch);
      }
      rocks.write(synced, batch);
      confirmed.write(rocks.getLatestSequenceNumber());
      applied = appliedAfter;
      tuning.follow(batch.getDataSize(), rocks, rows);
    }
  }

  boolean bears(FenceStamp expected) {
    return Objects.equals(expected, stamp);
  }

  boolean bearsPause(long expected) {
    return expected == pause;
  }

  /** Returns how the store was before. A new stamp is synced by then. */
  synchronized FenceState stamp(StampRequest request) {
    FenceState.Builder state = FenceState.newBuilder().setPause(pause);
    Optional.ofNullable(stamp).ifPresent(state::setStamp);
    state.setHasTokens(hasTokens());
    if (request.hasPause()) {
      if (bears(request.getWanted())) {
        saveStamp(request.getWanted(), request.getPause());
      }
    } else if (request.hasWanted() && state.build().equals(request.getSeen())) {
      keys.begin(state.getHasTokens());
      saveStamp(request.getWanted(), pause);
    }
    return state.build();
  }

  /** A row that waits to be adopted has no token, and no row ever loses its own. */
  private boolean hasTokens() {
    if (!hadTokens) {
      try (Cursor<HeldRow> all = rowsAfter("", false)) {
        while (!hadTokens && all.hasNext()) {
          hadTokens = requireNonNull(all.next()).getToken() > 0;
        }
      }
    }
    return hadTokens;
  }

  /** Returns the marks once they are synced, or nothing if the stamp or a pause forbids it. */
  synchronized Optional<ShardMarks> mark(MarkRequest request) throws RocksDBException {
    if (request.getChangesCount() > 0
        && !(bears(request.getStamp()) && bearsPause(request.getPause()))) {
      return Optional.empty();
    }
    List<MarkChange> changes = request.getChangesList();
    Map<Integer, ShardMark> byShard = MarkRule.after(marks.getMarksList(), changes);
    ShardMarks after = ShardMarks.newBuilder().addAllMarks(byShard.values()).build();
    if (!after.equals(marks)) {
      rocks.put(history, synced, MARKS_KEY, after.toByteArray());
      marks = after;
    }
    if (changes.isEmpty() || !changes.stream().allMatch(MarkChange::hasSeen)) {
      return Optional.of(after);
    }
    ShardMarks.Builder asked = ShardMarks.newBuilder();
    changes.stream()
        .map(it -> it.getNext().getShard())
        .distinct()
        .filter(byShard::containsKey)
        .map(byShard::get)
        .forEach(asked::addMarks);
    return Optional.of(asked.build());
  }

  private void saveStamp(FenceStamp newStamp, long newPause) {
    FenceState saved = FenceState.newBuilder().setStamp(newStamp).setPause(newPause).build();
    try {
      rocks.put(history, synced, HEADER_KEY, saved.toByteArray());
    } catch (RocksDBException e) {
      throw new IllegalStateException("Cannot save the store's stamp: " + e.getMessage(), e);
    }
    stamp = newStamp;
    pause = newPause;
  }

  Cursor<StoredEntity> scan(boolean withValues) {
    return new Cursor<>(
        rocks.newIterator(rows),
        FIRST_ENTITY_KEY,
        (key, value) -> List.of(Row.decode(value).describe(new String(key, UTF_8), withValues)));
  }

  Cursor<HeldRow> rowsAfter(String entity, boolean withValues) {
    return new Cursor<>(
        rocks.newIterator(rows),
        (entity + '\0').getBytes(UTF_8),
        (key, value) ->
            List.of(
                dataTokens.addedTo(Row.decode(value).held(new String(key, UTF_8), withValues))));
  }

  Cursor<AppliedWrite> history(long from, boolean withValues) {
    return new Cursor<>(
        rocks.newIterator(history),
        Longs.toByteArray(from),
        (key, value) -> {
          if (StoreKeys.owns(key) || DataTokens.owns(key) || StoreLosses.owns(key)) {
            return List.of();
          }
          List<AppliedWrite> writes = AppliedWrites.parseFrom(value).getWritesList();
          long earlierWrites = Longs.fromByteArray(key) - writes.size();
          int skipped = (int) Math.max(0, from - earlierWrites);
          List<AppliedWrite> wanted = writes.subList(skipped, writes.size());
          return withValues ? wanted : Lists.transform(wanted, StoreFiles::withoutValues);
        });
  }

  @Override
  public void close() {
    rocks.close();
    confirmed.close();
    synced.close();
    tuning.close();
  }

  private List<byte[]> readStored(List<String> entities) {
    try {
      return rocks.multiGetAsList(entities.stream().map(key -> key.getBytes(UTF_8)).toList());
    } catch (RocksDBException e) {
      throw new IllegalStateException("Cannot read the store's files: " + e.getMessage(), e);
    }
  }

  private byte[] header(long appliedAfter) {
    return ByteBuffer.allocate(2 + Long.BYTES)
        .put(FORMAT)
        .put((byte) mode.ordinal())
        .putLong(appliedAfter)
        .array();
  }

  private void readHeader(Path data) throws IOException {
    byte[] stored;
    try {
      stored = rocks.get(rows, HEADER_KEY);
    } catch (RocksDBException e) {
      throw explain(data, e);
    }
    if (stored == null) {
      return;
    }
    ByteBuffer header = ByteBuffer.wrap(stored);
    if (header.get() != FORMAT) {
      throw new IOException("Another version of the store wrote " + data + ". Use that version.");
    }
    HistoryMode kept = HistoryMode.values()[header.get()];
    if (kept != mode) {
      throw new IOException(
          "The store in %s keeps another kind of history. Start it with --history %s."
              .formatted(data, kept.name().toLowerCase(Locale.ROOT)));
    }
    applied = header.getLong();
  }

  private synchronized void readStampAndMarks(Path data) throws IOException {
    try {
      byte[] stored = rocks.get(history, HEADER_KEY);
      if (stored != null) {
        FenceState saved = FenceState.parseFrom(stored);
        stamp = saved.getStamp();
        pause = saved.getPause();
      }
      byte[] storedMarks = rocks.get(history, MARKS_KEY);
      if (storedMarks != null) {
        marks = ShardMarks.parseFrom(storedMarks);
      }
    } catch (RocksDBException e) {
      throw explain(data, e);
    }
  }

  static AppliedWrite withoutValues(AppliedWrite write) {
    AppliedWrite.Builder bare = write.toBuilder().clearValue().clearEvents();
    write.getEventsList().forEach(event -> bare.addEvents(event.toBuilder().clearValue()));
    return bare.build();
  }

  private static IOException explain(Path data, RocksDBException cause) {
    if (String.valueOf(cause.getMessage()).contains("/LOCK:")) {
      return new IOException(
          "Another store is using " + data + ". Stop it, or choose another data folder.", cause);
    }
    return new IOException("Cannot open the store in " + data + ": " + cause.getMessage(), cause);
  }
}
