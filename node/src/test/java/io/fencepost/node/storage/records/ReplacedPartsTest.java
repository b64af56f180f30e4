package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.node.storage.memory.Buffer;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With real records, whose parts the files tell apart. The disk claims to have nothing free. */
class ReplacedPartsTest {
  private static final int MIB = 1 << 20;

  private record Snapshot(
      Path folder, CompletableFuture<List<String>> names, Map<Integer, StoredRecord> expected) {}

  @TempDir Path root;
  private final Map<Integer, StoredRecord> expected = new HashMap<>();
  private final Set<Thread> folders = ConcurrentHashMap.newKeySet();
  private RecordFiles records;
  private long token;

  @BeforeEach
  void open() throws IOException {
    records = new RecordFiles(newFolder(), Ranges.ALL, Commons.SHARED, () -> 0);
  }

  @AfterEach
  void close() {
    records.close();
  }

  @Test
  void recordsAndEverySnapshotOfThemAreExactWhileReplacedValuesAreDropped() throws IOException {
    Random random = new Random(1);
    List<Snapshot> snapshots = new ArrayList<>();
    for (int write = 1; write <= 100_000; write++) {
      int key = (int) (6_000 * Math.pow(random.nextDouble(), 2));
      // Databases 1 and 33 share a bit in the index, and so do 2 and 34.
      int database = 1 + random.nextInt(3) + 32 * random.nextInt(2);
      StoredPart part = part(database, random.nextInt(50) == 0 ? 0 : random.nextInt(3_000));
      boolean adopted = !expected.containsKey(key) && random.nextBoolean();
      write(key, adopted ? part.toBuilder().setToken(0).build() : part);
      int other = random.nextInt(6_000);
      assertThat(read(records, other)).isEqualTo(expected(other));
      if (write % 20_000 == 0) {
        snapshots.add(snapshot());
      }
    }

    for (Snapshot snapshot : snapshots) {
      checkReloaded(snapshot);
    }
    assertThat(folders).as("threads that fold").isNotEmpty().doesNotContain(Thread.currentThread());
  }

  @Test
  void droppingAReplacedValueKeepsWhetherItsPartWasAdoptedOrBlank() {
    StoredRecord.Builder first = StoredRecord.newBuilder();
    first.addParts(part(1, 100).toBuilder().setToken(0));
    first.addParts(part(2, 0).toBuilder().setToken(0));
    byte[] later =
        StoredRecord.newBuilder().addParts(part(1, 9)).addParts(part(2, 9)).build().toByteArray();

    byte[] emptied =
        Parts.of(first.build().toByteArray()).withoutValuesOf(both -> true, new Buffer()).take();

    assertThat(latest(Bytes.concat(emptied, later)).getPartsList())
        .map(StoredPart::getFromUnfencedRow)
        .containsExactly(true, false);
  }

  @Test
  void valuesThatWereReplacedInsideAChainAreCleanedAway() throws IOException {
    for (int key = 0; key < 4_000; key++) {
      write(key, part(1, 5_000), part(2, 5_000), part(3, 5_000), part(4, 5_000));
    }
    for (int key = 0; key < 4_000; key++) {
      write(key, part(1, 5_000), part(2, 5_000), part(3, 5_000));
    }
    snapshot().names().join();

    // No chain has folded. 77 MiB are live, of 135 written.
    assertThat(folders).isEmpty();
    assertThat(records.liveBytes()).as("live bytes").isBetween(76L * MIB, 79L * MIB);
    await().atMost(Duration.ofMinutes(1)).until(() -> records.bytes() < 126 * MIB);
    checkReloaded(snapshot());
  }

  @Test
  void aFullDiskIsNotAnsweredWithMoreWrites() throws IOException {
    for (int key = 0; key < 8_000; key++) {
      write(key, part(1, 10_000), part(2, 10_000));
    }
    snapshot().names().join();
    for (int key = 0; key < 4_000; key++) {
      write(key, part(1, 10_000));
    }
    List<String> written = snapshot().names().join();

    // A quarter as much is dead as is live.
    awaitPruning();

    assertThat(folders).isEmpty();
    assertThat(snapshot().names().join()).containsAll(written);
  }

  @Test
  void databasesThatShareABitKeepTheirValuesAndDoNotKeepTheCleanerBusy() throws IOException {
    for (int database : List.of(1, 33)) {
      for (int key = 0; key < 3_000; key++) {
        write(key, part(database, 15_000 - 10 * database));
      }
    }

    awaitPruning();

    checkReloaded(snapshot());
  }

  @Test
  void aLargeRecordIsNotWrittenAgainForSmallChanges() throws IOException {
    write(0, part(1, MIB));
    for (int change = 0; change < 12; change++) {
      snapshot().names().join();
      write(0, part(2 + change % 3, 100));
    }

    checkReloaded(snapshot());
    assertThat(records.bytes()).isLessThan(MIB + 20_000);
  }

  @Test
  void aLargePartIsWrittenOnceAndStaysLiveWhileTheSmallOnesBesideItAreReplaced()
      throws IOException {
    write(0, part(1, MIB), part(2, 100), part(3, 100), part(4, 100));
    for (int change = 0; change < 24; change++) {
      snapshot().names().join();
      write(0, change == 8 ? part(5, MIB) : part(2 + change % 3, 100));
    }

    checkReloaded(snapshot());
    assertThat(records.bytes()).isLessThan(2 * MIB + 20_000);
    assertThat(records.liveBytes()).isGreaterThan(2 * MIB);
  }

  @Test
  void aLargePartThatASmallOneReplacedIsLetGo() throws IOException {
    write(0, part(1, MIB), part(2, 100));
    for (int change = 0; change < 2 * Chain.MAX_ROWS; change++) {
      snapshot().names().join();
      write(0, part(change == 0 ? 1 : 2, 100), part(3, 10_000));
    }

    checkReloaded(snapshot());
    assertThat(records.liveBytes()).isLessThan(50_000);
  }

  @Test
  void aBusyEntitysChangesMergeBeforeTheyAreWritten() throws IOException {
    for (int change = 0; change < 20_000; change++) {
      write(0, part(1 + change % 3, 500));
    }

    assertThat(records.get(key(0))).hasSizeLessThan(10_000);
    checkReloaded(snapshot());
    assertThat(records.bytes()).isLessThan(20_000);
  }

  @Test
  void aDeletedValueNoLongerCountsAsLive() throws IOException {
    write(0, part(1, MIB), part(2, 100_000));
    snapshot().names().join();
    write(0, part(1, 0));

    checkReloaded(snapshot());
    assertThat(records.liveBytes()).isLessThan(101_000);
  }

  /** Which is what erasing an entity will need. */
  @Test
  void pruningReachesEveryRowOfEveryFileWhileTheCleanerIsAtWork() throws IOException {
    Random random = new Random(2);
    StoredPart secret =
        part(9, 0).toBuilder().setValue(ByteString.copyFromUtf8("top secret")).build();
    for (int write = 0; write < 40_000; write++) {
      write(random.nextInt(8_000), part(1 + random.nextInt(3), 2_000), secret);
    }

    records.prune(value -> without(9, value));
    await().atMost(Duration.ofMinutes(1)).until(() -> filesWith("top secret") == 0);
  }

  @Test
  void changesThatMergeDoNotCarryAPrunedValueIntoANewFile() throws IOException {
    StoredPart secret =
        part(9, 0).toBuilder().setValue(ByteString.copyFromUtf8("top secret")).build();
    for (StoredPart part : List.of(part(1, 10_000), secret, part(2, 10), part(3, 10))) {
      write(0, part);
      snapshot().names().join();
    }
    CountDownLatch merged = new CountDownLatch(1);
    records.prune(
        value -> {
          Uninterruptibles.awaitUninterruptibly(merged);
          return without(9, value);
        });

    long version = expected(0).getVersion();
    StoredRecord change = StoredRecord.newBuilder().setVersion(version + 1).build();
    records.amend(key(0), version, version + 1, change.toByteArray(), it -> without(9, it));
    snapshot().names().join();
    merged.countDown();

    await().atMost(Duration.ofMinutes(1)).until(() -> filesWith("top secret") == 0);
  }

  @Test
  void aSmallFileDoesNotKeepTheCleanerFromRowsThatFillAFileAlone() throws IOException {
    write(100, part(1, 10_000));
    for (int parts : List.of(8, 7)) {
      int bytes = parts == 8 ? MIB - 8 : 100; // Large changes would fold, and leave no row to copy.
      for (int key = 0; key < 6; key++) {
        write(
            key,
            IntStream.range(0, parts).mapToObj(it -> part(it, bytes)).toArray(StoredPart[]::new));
      }
    }
    snapshot().names().join();

    // 6 MiB are live, of 48 written.
    await().atMost(Duration.ofMinutes(1)).until(() -> records.bytes() < 26 * MIB);
    checkReloaded(snapshot());
  }

  /** The JVM does not exit when it runs out of direct memory, which reading a file needs. */
  @Test
  void anErrorOnTheWritersThreadFailsTheStoreAndLosesNoChange() throws IOException {
    write(0, part(1, 100));
    snapshot().names().join();
    long version = expected(0).getVersion();
    StoredRecord deletion =
        StoredRecord.newBuilder().setVersion(++token).addParts(part(1, 0)).build();
    write(1, part(1, 100));
    records.amend(
        key(0),
        version,
        deletion.getVersion(),
        deletion.toByteArray(),
        joined -> {
          throw new OutOfMemoryError("Cannot reserve direct buffer memory");
        });

    assertThatThrownBy(() -> snapshot().names().join(), "a snapshot that lacks a change")
        .hasRootCauseInstanceOf(OutOfMemoryError.class);
    assertThat(read(records, 0)).isEqualTo(deletion);
    assertThat(read(records, 1)).isEqualTo(expected(1));
  }

  private long filesWith(String text) throws IOException {
    Path folder = newFolder();
    long found = 0;
    for (String name : records.snapshot(folder).join()) {
      found += Files.readString(folder.resolve(name), ISO_8859_1).contains(text) ? 1 : 0;
    }
    MoreFiles.deleteRecursively(folder);
    return found;
  }

  /** The cleaner prunes only when it is otherwise idle, and here finds nothing to prune. */
  private void awaitPruning() {
    records.prune(value -> value);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              records.snapshot(newFolder()).join();
              return !records.isPruning();
            });
  }

  private void write(int key, StoredPart... parts) {
    StoredRecord before = expected(key);
    byte[] change =
        StoredRecord.newBuilder()
            .setVersion(++token)
            .addAllParts(List.of(parts))
            .build()
            .toByteArray();
    assertThat(records.amend(key(key), before.getVersion(), token, change, this::fold)).isTrue();
    expected.put(key, latest(Bytes.concat(before.toByteArray(), change)));
  }

  private byte[] fold(byte[] joined) {
    folders.add(Thread.currentThread());
    return latest(joined).toByteArray();
  }

  private StoredPart part(int database, int bytes) {
    ByteBuffer value = ByteBuffer.allocate(bytes + Long.BYTES).putLong(++token);
    return StoredPart.newBuilder()
        .setDatabase(database)
        .setToken(token)
        .setValue(bytes == 0 ? ByteString.EMPTY : ByteString.copyFrom(value.array()))
        .build();
  }

  private StoredRecord expected(int key) {
    return expected.getOrDefault(key, StoredRecord.getDefaultInstance());
  }

  private Snapshot snapshot() throws IOException {
    Path folder = newFolder();
    return new Snapshot(folder, records.snapshot(folder), Map.copyOf(expected));
  }

  private void checkReloaded(Snapshot snapshot) throws IOException {
    try (RecordFiles loaded = new RecordFiles(newFolder(), Ranges.ALL, Commons.SHARED)) {
      loaded.load(snapshot.names().join().stream().map(snapshot.folder()::resolve).toList());
      snapshot
          .expected()
          .forEach(
              (key, it) ->
                  assertThat(read(loaded, key).equals(it))
                      .as("the record of patient %d", key)
                      .isTrue());
    }
  }

  private Path newFolder() throws IOException {
    return Files.createTempDirectory(root, "");
  }

  private static StoredRecord read(RecordFiles from, int key) {
    byte[] joined = from.get(key(key));
    return joined == null ? StoredRecord.getDefaultInstance() : latest(joined);
  }

  private static byte[] without(int database, byte[] value) {
    StoredRecord record = latest(value);
    return record.toBuilder()
        .clearParts()
        .addAllParts(
            record.getPartsList().stream().filter(it -> it.getDatabase() != database).toList())
        .build()
        .toByteArray();
  }

  private static StoredRecord latest(byte[] joined) {
    try {
      return RecordDraft.withoutReplacedParts(StoredRecord.parseFrom(joined));
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private static byte[] key(int key) {
    return ("patient/" + key).getBytes(UTF_8);
  }
}
