package io.fencepost.node.kept;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fencepost.core.port.KeptUpdates.Listing;
import io.fencepost.core.port.KeptUpdates.Trimmed;
import io.fencepost.node.health.Room;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.KeptOutline;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.Standing;
import io.fencepost.protocol.StoredBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real files under a clock that the test moves. Each block has one update, with its number. */
class KeptWriterTest {
  private static final long RETAIN_MILLIS = 600_000;
  private static final int LAB = 1;
  private static final int WARD = 2;
  private static final int MEBIBYTE = 1 << 20;
  private static final HashRange KEYS = HashRange.newBuilder().setFrom(10).setUntil(20).build();

  @TempDir Path folder;

  private long nowMillis = 1_000_000;
  private long budgetBytes = Long.MAX_VALUE;
  private KeptWriter writer;

  @BeforeEach
  void start() {
    writer = writerOf("own");
  }

  @Test
  void anUpdateGoesSoonAfterItsTimeAndTheWindowSaysSo() {
    for (int minute = 0; minute < 15; minute++) {
      keep(LAB, minute, 10);
      pass(60_000, any -> true);
    }

    assertThat(tokensOf(LAB, "own")).isEqualTo(LongStream.range(5, 15).boxed().toList());
    assertThat(windowOf(LAB)).isEqualTo(RETAIN_MILLIS);
  }

  @Test
  void theTimeRunsOnlyWhileTheDatabaseIsWell() {
    keep(LAB, 0, 10);
    keep(WARD, 0, 10);

    pass(3_600_000, database -> database == LAB);
    assertThat(tokensOf(LAB, "own")).isEmpty();
    assertThat(tokensOf(WARD, "own")).containsExactly(0L);

    pass(RETAIN_MILLIS + 61_000, any -> true);
    assertThat(tokensOf(WARD, "own")).isEmpty();
  }

  @Test
  void theBudgetTakesTheOldestFromAWellDatabaseBeforeAnyOfOneThatIsInDoubt() {
    budgetBytes = 20 * MEBIBYTE;
    keep(WARD, 0, MEBIBYTE);
    for (int block = 0; block < 30; block++) {
      keep(LAB, block, MEBIBYTE);
      pass(1_000, database -> database == LAB);
    }

    assertThat(writer.bytes()).isLessThanOrEqualTo(budgetBytes);
    assertThat(tokensOf(LAB, "own")).isEqualTo(LongStream.range(16, 30).boxed().toList());
    assertThat(reportOf(LAB).getLacksRoom()).isTrue();
    assertThat(tokensOf(WARD, "own")).containsExactly(0L);

    budgetBytes = 0;
    pass(6_000, any -> false);
    assertThat(folder.resolve("own/1")).isEmptyDirectory();
    assertThat(folder.resolve("own/2")).isEmptyDirectory();
  }

  @Test
  void onATightDiskDroppingOneFileDoesNotTakeTheOthersAlong() throws IOException {
    long reserveBytes = 100 * MEBIBYTE;
    KeptBudget budget = new KeptBudget(0);
    for (int block = 0; block < 60; block++) {
      keep(LAB, block, MEBIBYTE);
      for (int review = 0; review < 8; review++) {
        long usedBytes = 0;
        for (Path file : MoreFiles.listFiles(folder.resolve("own/1"))) {
          usedBytes += Files.size(file);
        }
        Room room = new Room(reserveBytes + 60 * MEBIBYTE - usedBytes, reserveBytes, false);
        writer.review(
            any -> Standing.STANDING_TAKES_WRITES, budget.review(room, writer.bytesOnDisk()));
      }
      assertThat(writer.bytes() / MEBIBYTE).isBetween(Math.min(block, 16L), 38L);
    }
  }

  @Test
  void whatIsUnwrittenIsBoundedHoweverManyDatabasesThereAre() {
    KeptEntries.Builder entries = KeptEntries.newBuilder();
    entries.addEntriesBuilder().setValue(ByteString.copyFrom(new byte[200_000]));
    for (int database = 1; database <= 40; database++) {
      KeptBlock block = KeptBlock.newBuilder().setDatabase(database).setCount(1).build();
      writer.add(block, new Whole(entries.build()), List.of());
      assertThat(writer.unwrittenBytes()).isLessThan(4 * MEBIBYTE);
    }
  }

  @Test
  void aBufferThatHasBeenWrittenTakesNoMemory() throws IOException {
    KeptEntries.Builder entries = KeptEntries.newBuilder();
    entries.addEntriesBuilder().setValue(ByteString.copyFrom(new byte[MEBIBYTE]));
    Blocks buffer = new Blocks();
    buffer.add(
        KeptBlock.newBuilder().setCount(1).build(),
        StoredBlock.newBuilder().setEntries(entries).build(),
        /* file= */ 1,
        /* firstSegment= */ 0);

    buffer.clear();

    assertThat(buffer.content().capacity()).isZero();
  }

  @Test
  void afterARestartAPeersWordLetsTheFilesYieldThatAreOlderThanItsLastMinute() throws IOException {
    keep(LAB, 0, MEBIBYTE);
    writer.close();
    Files.setLastModifiedTime(onlyFileOf("own"), FileTime.fromMillis(nowMillis));
    nowMillis += 100_000;
    writer = writerOf("own");

    writer.hearOfLastMinutes(Map.of(LAB, 101_000L), nowMillis);
    assertThat(writer.yieldingBytes()).isZero();

    writer.hearOfLastMinutes(Map.of(LAB, 60_000L), nowMillis);
    assertThat(writer.yieldingBytes()).isGreaterThan(MEBIBYTE);
  }

  @Test
  void nothingThatAReusedFileHeldPassesForABlock() {
    LongStream.range(0, 8).forEach(block -> keep(LAB, block, MEBIBYTE));
    pass(RETAIN_MILLIS, any -> true);
    assertThat(folder.resolve("own/1")).isDirectoryContaining("glob:**.spare");

    keep(LAB, 0, MEBIBYTE);

    assertThat(folder.resolve("own/1")).isDirectoryNotContaining("glob:**.spare");
    assertThat(tokensOf(LAB, "own")).containsExactly(0L);
  }

  @Test
  void aRestartKeepsAllButATornBlockAndGivesItItsWholeTimeAgain() throws IOException {
    LongStream.range(0, 3).forEach(block -> keep(LAB, block, 100));
    byte[] content = Files.readAllBytes(onlyFileOf("own"));
    Files.write(onlyFileOf("own"), Arrays.copyOf(content, content.length - 1));
    nowMillis += 3_600_000;

    writer = writerOf("own");
    pass(RETAIN_MILLIS - 1_000, any -> true);
    assertThat(tokensOf(LAB, "own")).containsExactly(0L, 1L);

    pass(1_000, any -> true);
    assertThat(tokensOf(LAB, "own")).isEmpty();
  }

  @Test
  void whicheverByteIsDamagedTheOtherNodesCopyIsRead() throws IOException {
    LongStream.range(0, 2).forEach(block -> keep(LAB, block, 5));
    writer = writerOf("other");
    LongStream.range(0, 2).forEach(block -> keep(LAB, block, 5));
    byte[] content = Files.readAllBytes(onlyFileOf("own"));

    for (int at = 0; at < content.length; at++) {
      byte[] damaged = content.clone();
      damaged[at] ^= (byte) (1 << at % 8);
      Files.write(onlyFileOf("own"), damaged);

      assertThat(tokensOf(LAB, "own")).as("with byte %s", at).hasSizeLessThan(2).isSubsetOf(0L, 1L);
      assertThat(tokensOf(LAB, "own", "other")).containsExactly(0L, 1L);
    }
  }

  @Test
  void aGapShortensTheWindowOfItsShardAndAFailedWriteThatOfAll() throws IOException {
    keep(LAB, 0, 10);
    pass(5_000, any -> true);
    keep(LAB, 2, 10);
    Files.createFile(folder.resolve("own/2"));
    keep(WARD, 0, 10);
    pass(2_000, any -> true);

    assertThat(windowOf(LAB)).isEqualTo(2_000);
    assertThat(windowOf(WARD)).isEqualTo(2_000);

    Files.delete(folder.resolve("own/2"));
    keep(WARD, 1, 10);
    assertThat(tokensOf(WARD, "own")).containsExactly(1L);
  }

  private KeptWriter writerOf(String node) {
    KeptWriter started =
        new KeptWriter(
            folder.resolve(node),
            folder.resolve("log"),
            RETAIN_MILLIS,
            () -> nowMillis,
            () -> nowMillis);
    started.load();
    return started;
  }

  private void keep(int database, long number, int bytes) {
    KeptEntries.Builder entries = KeptEntries.newBuilder();
    entries.addEntriesBuilder().setToken(number).setValue(ByteString.copyFrom(new byte[bytes]));
    KeptBlock.Builder block = KeptBlock.newBuilder().setDatabase(database).setRange(KEYS);
    writer.add(block.setFirst(number).setCount(1).build(), new Whole(entries.build()), List.of());
    writer.write(/* waitedMillis= */ 0);
  }

  private void pass(long millis, IntPredicate isWell) {
    for (long passed = 0; passed < millis; passed += 1_000) {
      nowMillis += 1_000;
      writer.review(
          database ->
              isWell.test(database) ? Standing.STANDING_TAKES_WRITES : Standing.STANDING_AWAY,
          new KeptBudget.Bounds(budgetBytes, budgetBytes, budgetBytes));
    }
  }

  private KeptReport reportOf(int database) {
    return writer.report(List.of(LAB, WARD)).get(database - 1);
  }

  private long windowOf(int database) {
    return reportOf(database).getWindowsMsOrThrow(KEYS.getFrom());
  }

  private Path onlyFileOf(String node) throws IOException {
    Path files = KeptWriter.folderOf(folder.resolve(node), LAB);
    return DatabaseFiles.pathOf(files, DatabaseFiles.numbersIn(files).get(0));
  }

  private List<Long> tokensOf(int database, String... nodes) {
    KeptSources sources = new KeptSources(new Folders(folder, List.of(nodes)));
    Listing listing = sources.list(database, KEYS, 0).join();
    return listing.blocks().stream()
        .flatMap(block -> sources.read(List.of(block)).join().get(0).getEntriesList().stream())
        .map(entry -> entry.getToken())
        .sorted()
        .toList();
  }

  record Whole(KeptEntries entries) implements Trimmed {
    @Override
    public long heapBytes() {
      return entries.getSerializedSize();
    }

    @Override
    public long[] logIndexes() {
      return new long[0];
    }

    @Override
    public KeptOutline outline() {
      throw new UnsupportedOperationException();
    }
  }

  record Folders(Path root, List<String> names) implements KeptSources.Nodes {
    @Override
    public CompletableFuture<BlockPage> list(String node, ListBlocksRequest request) {
      KeptReader reader = new KeptReader(root.resolve(node));
      return reader.list(request).whenComplete((page, failure) -> reader.close());
    }

    @Override
    public CompletableFuture<BlockContents> read(String node, ReadBlocksRequest request) {
      KeptReader reader = new KeptReader(root.resolve(node));
      return reader.read(request).whenComplete((page, failure) -> reader.close());
    }
  }
}
