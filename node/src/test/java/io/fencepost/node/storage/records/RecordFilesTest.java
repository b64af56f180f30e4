package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFilesTest {
  private static final int KEYS = 20_000;
  private static final int WRITES = 400_000;

  private record Snapshot(Path folder, CompletableFuture<List<String>> names, int[] versions) {}

  @TempDir Path root;
  private final AtomicIntegerArray versions = new AtomicIntegerArray(KEYS);

  @Test
  void snapshotsTakenWhileRowsAreCleanedAwayHoldExactlyWhatWasWrittenByThen() throws IOException {
    List<Snapshot> snapshots = new ArrayList<>();
    try (RecordFiles records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED)) {
      Random random = new Random(1);
      for (int write = 1; write <= WRITES; write++) {
        writeSome(records, random);
        if (write % 37_000 == 0) {
          snapshots.add(snapshot(records, "snapshot-" + write));
        }
      }
    }
    for (Snapshot snapshot : snapshots) {
      try (RecordFiles loaded = load(snapshot)) {
        for (int key = 0; key < KEYS; key++) {
          int version = snapshot.versions()[key];
          assertThat(checkedVersion(key, loaded.get(key(key)))).isEqualTo(version);
          assertThat(write(loaded, key, version + 2)).isFalse();
          assertThat(write(loaded, key, version + 1)).isTrue();
          assertThat(checkedVersion(key, loaded.get(key(key)))).isEqualTo(version + 1);
        }
      }
    }
  }

  @Test
  void aReaderNeverSeesLessThanWasWrittenWhileRowsMove() throws IOException {
    Path folder = folder("live");
    try (RecordFiles records = new RecordFiles(folder, Ranges.ALL, Commons.SHARED)) {
      AtomicBoolean writing = new AtomicBoolean(true);
      CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> read(records, writing));
      Random random = new Random(2);
      for (int write = 0; write < WRITES; write++) {
        writeSome(records, random);
      }
      writing.set(false);
      reader.join();

      // About 45 MB are live, of 400 MB written.
      await().atMost(Duration.ofMinutes(1)).until(() -> bytesIn(folder) < 100 << 20);
      records.checkHealth();
    }
  }

  @Test
  void aRecordLargerThanASegmentIsKept() throws IOException {
    byte[] large = new byte[Segment.FULL_BYTES + 5_000];
    new Random(3).nextBytes(large);
    try (RecordFiles records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED)) {
      write(records, 1, 1);
      records.amend(key(2), 0, 1, large, joined -> joined);
      write(records, 3, 1);

      try (RecordFiles loaded = load(snapshot(records, "snapshot"))) {
        assertThat(loaded.get(key(2))).isEqualTo(large);
        assertThat(loaded.get(key(3))).isEqualTo(value(3, 1));
      }
    }
  }

  @Test
  void everyFlippedBitIsNoticed() throws IOException {
    try (RecordFiles records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED)) {
      records.amend(key(1), 0, 1, new byte[] {1, 2, 3}, joined -> joined);
      records.amend(key(1), 1, 2, new byte[] {4}, joined -> joined);
      Snapshot snapshot = snapshot(records, "snapshot");
      Path file = snapshot.folder().resolve(snapshot.names().join().get(0));
      byte[] good = Files.readAllBytes(file);

      for (int bit = 0; bit < 8 * good.length; bit++) {
        byte[] bad = good.clone();
        bad[bit / 8] ^= (byte) (1 << bit % 8);
        Files.write(file, bad);
        assertThatThrownBy(() -> records.get(key(1))).isInstanceOf(DamagedDataException.class);
        assertThatThrownBy(() -> RecordFiles.scrubSnapshot(snapshot.folder()))
            .isInstanceOf(DamagedDataException.class);
      }
    }
  }

  @Test
  void damageInAnyFileFailsALoadAsDamage() throws IOException {
    try (RecordFiles records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED)) {
      for (int key = 0; key < 12; key++) {
        write(records, key, 1);
        snapshot(records, "one-file-for-key-" + key);
      }
      Snapshot whole = snapshot(records, "snapshot");
      List<Path> files = whole.names().join().stream().map(whole.folder()::resolve).toList();

      for (Path file : files) {
        byte[] good = Files.readAllBytes(file);
        Files.write(file, new byte[good.length]);
        try (RecordFiles loaded =
            new RecordFiles(folder("without-" + file.getFileName()), Ranges.ALL, Commons.SHARED)) {
          assertThatThrownBy(() -> loaded.load(files)).isInstanceOf(DamagedDataException.class);
        }
        Files.write(file, good);
      }
    }
  }

  @Test
  void aChainThatHasLostARowIsCalledDamaged() throws IOException {
    try (RecordFiles records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED)) {
      for (int version = 1; version <= Chain.MAX_ROWS + 2; version++) {
        write(records, 1, version);
        snapshot(records, "one-file-for-version-" + version);
      }
      Snapshot whole = snapshot(records, "snapshot");
      List<String> names = new ArrayList<>(whole.names().join());
      names.remove(names.size() - 2);

      try (RecordFiles loaded = new RecordFiles(folder("loaded"), Ranges.ALL, Commons.SHARED)) {
        loaded.load(names.stream().map(whole.folder()::resolve).toList());
        assertThatThrownBy(() -> loaded.get(key(1))).isInstanceOf(DamagedDataException.class);
      }
    }
  }

  @Test
  void aScrubThatIsOvertakenByALoadDoesNotCallTheNewFilesDamaged() throws Exception {
    Path folder = folder("live");
    RecordFiles replaced = new RecordFiles(folder, Ranges.ALL, Commons.SHARED);
    write(replaced, 1, 1);
    Path file = folder.resolve(snapshot(replaced, "snapshot").names().join().get(0));
    byte[] rows = Files.readAllBytes(file);
    // A pipe holds the scrub up in the middle of its reading.
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();

    CompletableFuture<Void> scrub = CompletableFuture.runAsync(replaced::scrub);
    try (OutputStream pipe = Files.newOutputStream(file)) {
      replaced.close();
      Files.delete(file);
      Files.write(file, Bytes.concat(rows, rows));
      pipe.write(rows);
    }

    scrub.join();
  }

  /** A fold keeps only the last value. */
  private static boolean write(RecordFiles records, int key, int version) {
    byte[] value = value(key, version);
    return records.amend(
        key(key),
        version - 1,
        version,
        value,
        joined -> {
          assertThat(checkedVersion(key, joined)).isEqualTo(version);
          return value;
        });
  }

  /** Of the last in a run of values, which must be exactly as written and have none missing. */
  private static int checkedVersion(int key, byte @Nullable [] joined) {
    if (joined == null) {
      return 0;
    }
    int version = ByteBuffer.wrap(joined).getInt() - 1;
    ByteBuffer expected = ByteBuffer.allocate(joined.length);
    while (expected.hasRemaining()) {
      expected.put(value(key, ++version));
    }
    assertThat(joined).isEqualTo(expected.array());
    return version;
  }

  /** Uneven, so that segments empty at different speeds. */
  private void writeSome(RecordFiles records, Random random) {
    int key = (int) (KEYS * Math.pow(random.nextDouble(), 3));
    assertThat(write(records, key, versions.get(key) + 1)).isTrue();
    versions.incrementAndGet(key);
  }

  private void read(RecordFiles records, AtomicBoolean writing) {
    for (Random random = new Random(4); writing.get(); ) {
      int key = random.nextInt(KEYS);
      int written = versions.get(key);
      if (written > 0) {
        assertThat(checkedVersion(key, records.get(key(key)))).isGreaterThanOrEqualTo(written);
      }
    }
  }

  private Snapshot snapshot(RecordFiles records, String name) throws IOException {
    int[] now = new int[KEYS];
    Arrays.setAll(now, versions::get);
    Path folder = folder(name);
    return new Snapshot(folder, records.snapshot(folder), now);
  }

  private RecordFiles load(Snapshot snapshot) throws IOException {
    RecordFiles loaded =
        new RecordFiles(
            folder("from-" + snapshot.folder().getFileName()), Ranges.ALL, Commons.SHARED);
    loaded.load(snapshot.names().join().stream().map(snapshot.folder()::resolve).toList());
    return loaded;
  }

  private Path folder(String name) throws IOException {
    return Files.createDirectory(root.resolve(name));
  }

  private static long bytesIn(Path folder) throws IOException {
    return MoreFiles.listFiles(folder).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private static byte[] key(int key) {
    return ("patient/" + key).getBytes(UTF_8);
  }

  private static byte[] value(int key, int version) {
    return ByteBuffer.allocate(8 + (key + version) * 37 % 2_000)
        .putInt(version)
        .putInt(key)
        .array();
  }
}
