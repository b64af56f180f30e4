package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.node.storage.memory.RecordMemory;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the files with a map, while they are written, read, cached, evicted, cleaned, pruned,
 * split and loaded again, all in one history. {@code -Drecords.seeds=100} runs more of them.
 */
class RecordModelTest {
  private static final int ROUNDS = 6;
  private static final int KEYS = 1_500;

  private record Snapshot(
      Path folder, CompletableFuture<List<String>> names, Map<String, StoredRecord> expected) {}

  @TempDir Path root;
  private final Map<String, StoredRecord> model = new ConcurrentHashMap<>();
  private final Set<Integer> removed = ConcurrentHashMap.newKeySet();

  /** Three of them share a bit in the index, and so do two others. */
  private final List<Integer> databases = new ArrayList<>(List.of(0, 1, 2, 3, 4, 33, 34, 65));

  /** The index takes most of it, and more with each load, so the cache holds only some records. */
  private final RecordMemory memory = new RecordMemory(24 << 20, () -> true);

  @AutoClose private final RecordCommons commons = new RecordCommons(1 << 20, memory);
  private final AtomicInteger readsFromMemory = new AtomicInteger();
  private final AtomicInteger readsFromFiles = new AtomicInteger();
  private HashRange range = Ranges.ALL;

  @SuppressWarnings("NullAway.Init") // Each run opens its own.
  private RecordFiles records;

  private long token;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("records.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadAndEverySnapshotAgreesWithAMap(long seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    records = new RecordFiles(newFolder(), range, commons);
    try {
      for (int round = 0; round < ROUNDS; round++) {
        writeWhileAnotherReads(random);
        switch ((int) (seed + round) % 3) {
          case 0 -> reload();
          case 1 -> split(random.nextBoolean());
          default -> removeDatabase(random);
        }
        check(records, model);
      }
    } finally {
      records.close();
    }
    assertThat(readsFromMemory).hasPositiveValue();
    assertThat(readsFromFiles).hasPositiveValue();
    assertThat(memory.pages.takenBytes()).as("memory that was not given back").isZero();
  }

  private void writeWhileAnotherReads(Random random) throws IOException {
    List<String> keys =
        LongStream.iterate(0, it -> it + 1)
            .mapToObj(it -> "patient/" + it)
            .filter(this::isInRange)
            .limit(KEYS)
            .toList();
    AtomicBoolean writing = new AtomicBoolean(true);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> read(keys, writing), it -> new Thread(it).start());
    List<Snapshot> snapshots = new ArrayList<>();
    try {
      for (int write = 0; write < 12_000; write++) {
        write(keys.get((int) (KEYS * Math.pow(random.nextDouble(), 2))), random);
        if (random.nextInt(3_000) == 0) {
          snapshots.add(snapshot());
        }
      }
    } finally {
      writing.set(false);
      reader.join();
    }
    for (Snapshot snapshot : snapshots) {
      Path folder = newFolder();
      try (RecordFiles loaded = load(snapshot, folder)) {
        check(loaded, snapshot.expected());
      }
      MoreFiles.deleteRecursively(folder);
      MoreFiles.deleteRecursively(snapshot.folder());
    }
  }

  /** The model changes after the files, so they may be ahead of it, but never behind. */
  private void read(List<String> keys, AtomicBoolean writing) {
    for (Random random = new Random(0); writing.get(); ) {
      String key = keys.get(random.nextInt(KEYS));
      StoredRecord before = model.get(key);
      if (before != null) {
        StoredRecord read = read(key);
        assertThat(read.getVersion()).isGreaterThanOrEqualTo(before.getVersion());
        assertThat(read.getVersion() > before.getVersion() || read.equals(listed(before)))
            .as("the record of %s", key)
            .isTrue();
      }
    }
  }

  private StoredRecord read(String key) {
    byte[] cached = records.getIfInMemory(key.getBytes(UTF_8));
    (cached == null ? readsFromFiles : readsFromMemory).incrementAndGet();
    return listed(cached == null ? requireNonNull(records.get(key.getBytes(UTF_8))) : cached);
  }

  private void write(String key, Random random) {
    StoredRecord before = model.getOrDefault(key, StoredRecord.getDefaultInstance());
    assertThat(read(key).equals(listed(before))).as("the record of %s", key).isTrue();
    while (!records.hasRoom()) {
      LockSupport.parkNanos(100_000);
    }
    Map<Integer, StoredPart> parts = new LinkedHashMap<>();
    before.getPartsList().forEach(part -> parts.put(part.getDatabase(), part));
    StoredRecord.Builder change = StoredRecord.newBuilder().setVersion(++token);
    int first = random.nextInt(databases.size());
    for (int each = random.nextInt(3); each >= 0; each--) {
      int database = databases.get((first + each) % databases.size());
      StoredPart old = parts.get(database);
      StoredPart.Builder part = StoredPart.newBuilder().setDatabase(database);
      part.setToken(old == null && random.nextInt(4) == 0 ? 0 : token).setValue(value(random));
      change.addParts(part.build());
      boolean adopted = old != null && old.getToken() == 0 && !old.getValue().isEmpty();
      part.setFromUnfencedRow(adopted || (old != null && old.getFromUnfencedRow()));
      parts.put(database, part.build());
    }
    byte[] bytes = change.build().toByteArray();
    assertThat(records.amend(key.getBytes(UTF_8), before.getVersion(), token, bytes, this::shorten))
        .isTrue();
    model.put(key, StoredRecord.newBuilder().setVersion(token).addAllParts(parts.values()).build());
  }

  /** Mostly small beside the record, so that changes merge as often as chains fold. */
  private ByteString value(Random random) {
    int kind = random.nextInt(30);
    int bytes = Long.BYTES + random.nextInt(kind == 6 ? 150_000 : kind < 6 ? 20_000 : 300);
    return kind == 0
        ? ByteString.EMPTY
        : ByteString.copyFrom(ByteBuffer.allocate(bytes).putLong(token).array());
  }

  private void reload() throws IOException {
    Snapshot snapshot = snapshot();
    records.close();
    records = load(snapshot, newFolder());
  }

  private void split(boolean goesOnWithChild) throws IOException {
    long at = range.getFrom() + (range.getUntil() - range.getFrom()) * 3 / 7;
    RecordFiles child = records.split(at, newFolder()).join();
    range = goesOnWithChild ? Ranges.of(at, range.getUntil()) : Ranges.of(range.getFrom(), at);
    Map<String, StoredRecord> ofOther = new HashMap<>(model);
    model.keySet().removeIf(key -> !isInRange(key));
    ofOther.keySet().removeAll(model.keySet());
    try (RecordFiles other = goesOnWithChild ? records : child) {
      records = goesOnWithChild ? child : records;
      check(other, ofOther);
    }
  }

  private void removeDatabase(Random random) {
    removed.add(databases.remove(random.nextInt(databases.size())));
    records.prune(this::shorten);
  }

  private Snapshot snapshot() throws IOException {
    Path folder = newFolder();
    return new Snapshot(folder, records.snapshot(folder), Map.copyOf(model));
  }

  private RecordFiles load(Snapshot snapshot, Path folder) throws IOException {
    RecordFiles loaded = new RecordFiles(folder, range, commons);
    loaded.load(snapshot.names().join().stream().map(snapshot.folder()::resolve).toList());
    return loaded;
  }

  private void check(RecordFiles files, Map<String, StoredRecord> expected) {
    List<String> seen = new ArrayList<>();
    files.scan(
        0,
        KeyHash.SPACE,
        (bytes, joined) -> {
          String key = new String(bytes, UTF_8);
          assertThat(listed(joined).equals(listed(requireNonNull(expected.get(key)))))
              .as("the record of %s", key)
              .isTrue();
          return seen.add(key);
        });
    assertThat(seen).hasSameSizeAs(expected.keySet());
    files.checkHealth();
  }

  private boolean isInRange(String key) {
    return KeyHash.contains(range, KeyHash.of(key));
  }

  private byte[] shorten(byte[] joined) {
    return listed(joined).toByteArray();
  }

  private StoredRecord listed(byte[] joined) {
    try {
      return listed(RecordDraft.withoutReplacedParts(StoredRecord.parseFrom(joined)));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private StoredRecord listed(StoredRecord record) {
    List<StoredPart> parts =
        record.getPartsList().stream().filter(it -> !removed.contains(it.getDatabase())).toList();
    return record.toBuilder().clearParts().addAllParts(parts).build();
  }

  private Path newFolder() throws IOException {
    return Files.createTempDirectory(root, "");
  }
}
