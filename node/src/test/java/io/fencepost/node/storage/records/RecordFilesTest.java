package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.fencepost.node.replication.DamagedDataException;
import java.io.IOException;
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
    try (RecordFiles records = new RecordFiles(folder("live"))) {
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
          assertThat(loaded.get(key(key))).isEqualTo(version == 0 ? null : value(key, version));
        }
      }
    }
  }

  @Test
  void aReaderNeverSeesLessThanWasWrittenWhileRowsMove() throws IOException {
    Path folder = folder("live");
    try (RecordFiles records = new RecordFiles(folder)) {
      AtomicBoolean writing = new AtomicBoolean(true);
      CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> read(records, writing));
      Random random = new Random(2);
      for (int write = 0; write < WRITES; write++) {
        writeSome(records, random);
      }
      writing.set(false);
      reader.join();

      // About 20 MB are live, of 400 MB written.
      await().atMost(Duration.ofMinutes(1)).until(() -> bytesIn(folder) < 100 << 20);
      records.checkHealth();
    }
  }

  @Test
  void aRecordLargerThanASegmentIsKept() throws IOException {
    byte[] large = new byte[Segment.FULL_BYTES + 5_000];
    new Random(3).nextBytes(large);
    try (RecordFiles records = new RecordFiles(folder("live"))) {
      records.put(key(1), value(1, 1));
      records.put(key(2), large);
      records.put(key(3), value(3, 1));

      try (RecordFiles loaded = load(snapshot(records, "snapshot"))) {
        assertThat(loaded.get(key(2))).isEqualTo(large);
        assertThat(loaded.get(key(3))).isEqualTo(value(3, 1));
      }
    }
  }

  @Test
  void everyFlippedBitIsNoticed() throws IOException {
    try (RecordFiles records = new RecordFiles(folder("live"))) {
      records.put(key(1), new byte[] {1, 2, 3});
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

  /** Uneven, so that segments empty at different speeds. */
  private void writeSome(RecordFiles records, Random random) {
    int key = (int) (KEYS * Math.pow(random.nextDouble(), 3));
    records.put(key(key), value(key, versions.get(key) + 1));
    versions.incrementAndGet(key);
  }

  private void read(RecordFiles records, AtomicBoolean writing) {
    for (Random random = new Random(4); writing.get(); ) {
      int key = random.nextInt(KEYS);
      int written = versions.get(key);
      if (written > 0) {
        byte[] value = requireNonNull(records.get(key(key)));
        assertThat(ByteBuffer.wrap(value).getInt()).isGreaterThanOrEqualTo(written);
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
    RecordFiles loaded = new RecordFiles(folder("from-" + snapshot.folder().getFileName()));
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
