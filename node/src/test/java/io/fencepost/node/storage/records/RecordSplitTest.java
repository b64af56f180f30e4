package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A split must come to the same as filtering the records by range. */
class RecordSplitTest {
  private static final int KEYS = 20_000;
  private static final int VALUE_BYTES = 2_000;

  private record Part(HashRange range, RecordFiles records, Path folder) {}

  @TempDir Path root;
  private final List<Part> parts = new ArrayList<>();
  private final Random random = new Random(1);
  private final int[] versions = new int[KEYS];
  private List<byte[]> keys =
      IntStream.range(0, KEYS).mapToObj(key -> ("patient/" + key).getBytes(UTF_8)).toList();

  @AfterEach
  void close() {
    parts.forEach(part -> part.records().close());
  }

  @Test
  void eachPartHasExactlyItsRecordsWhileTheCleanersRunAndAfterAReload() throws IOException {
    begin();
    for (int round = 0; round < 5; round++) {
      write(40_000);
      Part parent = parts.get(random.nextInt(parts.size()));
      split(parent, random.nextLong(parent.range().getFrom() + 1, parent.range().getUntil()));
      parts.forEach(this::check);
      write(5_000);
      for (Part part : parts) {
        checkReloaded(part);
      }
    }
    parts.forEach(this::check);
  }

  @Test
  void neitherReadersNorOldSnapshotsNoticeSplitsOrTheReuseOfFiles() throws IOException {
    begin();
    write(30_000);
    Part first = parts.get(0);
    int[] before = versions.clone();
    Path snapshot = newFolder();
    List<String> names = first.records().snapshot(snapshot).join();
    int rounds = 4;
    HashRange kept = Ranges.of(0, KeyHash.SPACE >> rounds);
    AtomicBoolean splitting = new AtomicBoolean(true);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> read(new Part(kept, first.records(), first.folder()), before, splitting));

    try {
      for (int round = 1; round <= rounds; round++) {
        split(parts.get(0), KeyHash.SPACE >> round);
        write(30_000);
      }
    } finally {
      splitting.set(false);
    }

    reader.join();
    parts.forEach(this::check);
    System.arraycopy(before, 0, versions, 0, KEYS);
    Path folder = newFolder();
    try (RecordFiles loaded = new RecordFiles(folder, Ranges.ALL, Commons.SHARED)) {
      loaded.load(names.stream().map(snapshot::resolve).toList());
      check(new Part(Ranges.ALL, loaded, folder));
    }
  }

  @Test
  void bothHalvesWinBackTheRoomOfTheOtherWithoutFurtherWrites() throws IOException {
    begin();
    write(60_000);
    split(parts.get(0), KeyHash.SPACE / 2);

    for (Part part : parts) {
      long liveBytes =
          IntStream.range(0, KEYS)
              .mapToObj(key -> part.records().get(keys.get(key)))
              .mapToLong(value -> value == null ? 0 : value.length)
              .sum();
      await().atMost(Duration.ofMinutes(1)).until(() -> !part.records().isShedding());
      assertThat(checkReloaded(part)).isLessThan(liveBytes * 8 / 5 + 3L * Segment.FULL_BYTES);
    }
  }

  @Test
  void nothingIsShedWhileALoadIsUnderWay() throws IOException {
    begin();
    write(20_000);
    Path snapshot = newFolder();
    List<String> names = parts.get(0).records().snapshot(snapshot).join();
    List<Path> slowFiles =
        Lists.transform(
            names,
            name -> {
              if (name.equals(Iterables.getLast(names))) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1_500));
              }
              return snapshot.resolve(name);
            });

    Path folder = newFolder();
    try (RecordFiles loaded = new RecordFiles(folder, Ranges.ALL, Commons.SHARED)) {
      loaded.load(slowFiles);
      check(new Part(Ranges.ALL, loaded, folder));
    }
  }

  @Test
  void keysThatWereChosenToShareAHashStayApartAndGoTogether() throws IOException {
    keys = keys.stream().map(RecordSplitTest::withItsOwnChecksum).toList();
    long shared = hash(keys.get(0));
    assertThat(keys).allMatch(key -> hash(key) == shared);
    begin();
    write(10_000);

    split(parts.get(0), shared);
    split(parts.get(1), shared + 1);
    write(10_000);

    for (Part part : parts) {
      check(part);
      checkReloaded(part);
    }
  }

  @Test
  void aParentThatFoundsNoChildForgetsItsRecordsAllTheSame() throws IOException {
    begin();
    write(10_000);
    Part whole = parts.get(0);

    whole.records().dropFrom(KeyHash.SPACE / 3);

    check(new Part(Ranges.of(0, KeyHash.SPACE / 3), whole.records(), whole.folder()));
  }

  private void begin() throws IOException {
    Path folder = newFolder();
    parts.add(new Part(Ranges.ALL, new RecordFiles(folder, Ranges.ALL, Commons.SHARED), folder));
  }

  private void split(Part parent, long at) throws IOException {
    Path folder = newFolder();
    RecordFiles child = parent.records().split(at, folder).join();
    parts.set(
        parts.indexOf(parent),
        new Part(Ranges.of(parent.range().getFrom(), at), parent.records(), parent.folder()));
    parts.add(new Part(Ranges.of(at, parent.range().getUntil()), child, folder));
  }

  private void write(int count) {
    for (int write = 0; write < count; write++) {
      int key = random.nextInt(KEYS);
      Part owner = parts.stream().filter(part -> owns(part, key)).findAny().orElseThrow();
      int version = ++versions[key];
      byte[] value = value(key, version);
      assertThat(owner.records().amend(keys.get(key), version - 1, version, value, all -> value))
          .isTrue();
    }
  }

  private void read(Part part, int[] leastVersions, AtomicBoolean goOn) {
    int[] seen = leastVersions.clone();
    for (int key = 0; goOn.get(); key = (key + 1) % KEYS) {
      if (owns(part, key) && seen[key] > 0) {
        byte[] joined = requireNonNull(part.records().get(keys.get(key)));
        int version = ByteBuffer.wrap(joined).getInt(joined.length - VALUE_BYTES + Integer.BYTES);
        assertThat(version).isGreaterThanOrEqualTo(seen[key]);
        assertThat(joined).endsWith(value(key, version));
        seen[key] = version;
      }
    }
  }

  private void check(Part part) {
    for (int key = 0; key < KEYS; key++) {
      byte[] joined = part.records().get(keys.get(key));
      if (owns(part, key) && versions[key] > 0) {
        assertThat(joined).endsWith(value(key, versions[key]));
      } else {
        assertThat(joined).isNull();
      }
    }
    part.records().checkHealth();
  }

  /** Returns the size of the snapshot. */
  private long checkReloaded(Part part) throws IOException {
    Path snapshot = newFolder();
    List<Path> files =
        part.records().snapshot(snapshot).join().stream().map(snapshot::resolve).toList();
    long bytes = files.stream().mapToLong(file -> file.toFile().length()).sum();
    Path folder = newFolder();
    try (RecordFiles loaded = new RecordFiles(folder, part.range(), Commons.SHARED)) {
      loaded.load(files);
      check(new Part(part.range(), loaded, folder));
    }
    // Their files may now be written anew, which must not harm another part that shares them.
    MoreFiles.deleteRecursively(snapshot);
    MoreFiles.deleteRecursively(folder);
    return bytes;
  }

  private boolean owns(Part part, int key) {
    return KeyHash.contains(part.range(), hash(keys.get(key)));
  }

  private Path newFolder() throws IOException {
    return Files.createTempDirectory(root, "");
  }

  private static byte[] value(int key, int version) {
    return ByteBuffer.allocate(VALUE_BYTES).putInt(key).putInt(version).array();
  }

  /** Whatever ends in its own CRC has the same CRC. */
  private static byte[] withItsOwnChecksum(byte[] key) {
    return ByteBuffer.allocate(key.length + Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(key)
        .putInt((int) hash(key))
        .array();
  }

  private static long hash(byte[] key) {
    CRC32C crc = new CRC32C();
    crc.update(key);
    return crc.getValue();
  }
}
