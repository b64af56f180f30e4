package io.fencepost.node.kept;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fencepost.core.port.KeptUpdates;
import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.state.ShardState;
import io.fencepost.node.disk.FileDisk;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Standing;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replay, a real log of small files that is cut all the time, and kept files that point into it.
 */
class LoggedUpdatesTest {
  private static final long RETAIN_MILLIS = 600_000;
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int LAB = 1;
  private static final int WARD = 2;
  private static final HashRange KEYS = HashRange.newBuilder().setUntil(1L << 32).build();

  @TempDir Path folder;

  private final Random random = new Random(1);
  private final ShardState state =
      new ShardState(new MemoryTables(), ShardImage.getDefaultInstance());
  private final List<KeptEntries> ofLab = new ArrayList<>();
  private final List<KeptEntries> ofWard = new ArrayList<>();
  private SegmentedLog log;
  private KeptWriter writer;
  private long index = 1;
  private long rounds;
  private long nowMillis = 1_000_000;
  private long budgetBytes = Long.MAX_VALUE;
  private boolean syncsInTime = true;

  @BeforeEach
  void begin() throws IOException {
    start();
    cutLog();
    LogEntry.Builder entry = LogEntry.newBuilder().setFormat(9);
    entry.getBeginReignBuilder().setRange(KEYS).setReserveTokens(1 << 20);
    entry.getBeginReignBuilder().addDatabasesBuilder().setId(LAB).setName("lab");
    entry.getBeginReignBuilder().addDatabasesBuilder().setId(WARD).setName("ward");
    replay(entry.build());
  }

  @AfterEach
  void stop() throws IOException {
    log.close();
  }

  @Test
  void valuesAreWrittenOnlyToTheLogAndOutliveItsCutsAndARestart() throws IOException {
    run(100, any -> true);
    log.close();
    start();
    run(100, any -> true);

    assertThat(read(LAB)).hasSize(200).isEqualTo(ofLab);
    assertThat(read(WARD)).isEqualTo(ofWard);
    assertThat(ofWard.get(99).getEntries(1).hasReplaces()).isTrue();
    assertThat(filesWith("value 150.", "own/" + LAB)).isEmpty();
    assertThat(filesWith("value 150.", "log")).isEmpty();
    assertThat(writer.bytes()).isGreaterThan(200 * 4_000);
  }

  @Test
  void anUpdateThatTheLogHasNotSyncedIsWrittenOut() throws IOException {
    syncsInTime = false;
    run(3, any -> true);

    assertThat(read(LAB)).hasSize(3).isEqualTo(ofLab);
    assertThat(filesWith("value 1.", "own/" + LAB)).hasSize(1);
  }

  @Test
  void aDatabaseInDoubtHoldsTheLogsFilesWhichThenGoBackToTheLog() throws IOException {
    run(50, any -> true);
    pass(2 * RETAIN_MILLIS, database -> database == LAB);
    assertThat(read(LAB)).isEmpty();
    assertThat(read(WARD)).hasSize(50).isEqualTo(ofWard);

    pass(2 * RETAIN_MILLIS, any -> true);
    long logBytes = log.bytes();
    log.keepSparesWithin(Long.MAX_VALUE);

    assertThat(folder.resolve("own/logged")).isEmptyDirectory();
    assertThat(log.bytes()).isGreaterThan(logBytes + 5 * SEGMENT_BYTES);
    ofLab.clear();
    run(50, any -> true);
    assertThat(read(LAB)).isEqualTo(ofLab);
  }

  @Test
  void theBudgetCountsTheLogsFilesAndLeavesEveryDatabaseItsNewestUpdates() throws IOException {
    budgetBytes = 12 * SEGMENT_BYTES;
    run(200, any -> true);

    long heldBytes = 0;
    for (Path file : MoreFiles.listFiles(folder.resolve("own/logged"))) {
      heldBytes += Files.size(file);
    }
    assertThat(heldBytes).isLessThan(budgetBytes + 2 * SEGMENT_BYTES);
    assertThat(ofLab).endsWith(read(LAB).toArray(KeptEntries[]::new));
    assertThat(ofWard).endsWith(read(WARD).toArray(KeptEntries[]::new));
    assertThat(List.of(read(LAB), read(WARD))).allMatch(blocks -> blocks.size() > 10);
  }

  @Test
  void aDamagedValueCostsItsBlockAndNoOther() throws IOException {
    run(30, any -> true);
    Path file = filesWith("value 5.", "own/logged").get(0);
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("value 5.", "value 6."), ISO_8859_1);

    ofLab.set(5, KeptEntries.getDefaultInstance());
    assertThat(read(LAB)).isEqualTo(ofLab);
  }

  private void start() throws IOException {
    Path files = Files.createDirectories(folder.resolve("log"));
    log =
        SegmentedLog.open(
            new FileDisk(files), new LogSettings(SEGMENT_BYTES, 512), random::nextLong);
    writer =
        new KeptWriter(
            folder.resolve("own"), files, RETAIN_MILLIS, () -> nowMillis, () -> nowMillis);
    writer.load();
  }

  /** Each round logs two updates of both databases, and then that they are confirmed. */
  private void run(int count, IntPredicate isWell) throws IOException {
    for (long last = rounds + count; rounds < last; rounds++) {
      LogEntry.Builder updates = nextEntry().addKeepingParts(WARD);
      Intent.Builder intent = updates.addIntentsBuilder().setEntity("a").setBaseVersion(2 * rounds);
      for (long token = 2 * rounds + 1; token <= 2 * rounds + 2; token++) {
        Step.Builder step = intent.addStepsBuilder().setToken(token);
        step.addPartsBuilder()
            .setDatabase(LAB)
            .setPrevious(token - 1)
            .setFirst(token == 1)
            .setValue(ByteString.copyFromUtf8("value " + rounds + "." + "x".repeat(2_000)));
        StepPart.Builder part = step.addPartsBuilder().setDatabase(WARD).setPrevious(token - 1);
        part.setKeepsValue(token % 2 == 1).setValue(ByteString.copyFromUtf8("bed " + token));
        part.addEventsBuilder().setType("charge").setValue(ByteString.copyFromUtf8("1"));
        part.getKeyBuilder();
      }
      replay(updates.build());
      LogEntry.Builder confirmed = nextEntry();
      for (int database : List.of(LAB, WARD)) {
        confirmed
            .addProgressBuilder()
            .setDatabase(database)
            .addAllConfirmedRanges(List.of(2 * rounds, 2 * rounds + 1));
      }
      replay(confirmed.build());
      cutLog();
      pass(1_000, isWell);
    }
  }

  private LogEntry.Builder nextEntry() {
    return LogEntry.newBuilder()
        .setFormat(9)
        .setReign(1)
        .setSequence(index - 2)
        .setTimeMs(index)
        .setWallMs(nowMillis)
        .setWallMoreUs(index);
  }

  private void replay(LogEntry entry) throws IOException {
    log.append(0, new Entry(new Position(1, ++index), entry.toByteString(), null));
    if (syncsInTime) {
      log.flush();
    }
    KeptUpdates kept =
        new KeptUpdates() {
          @Override
          public long replayingIndex() {
            return index;
          }

          @Override
          public boolean hasRoom() {
            return true;
          }

          @Override
          public void keep(KeptBlock block, long bytes, Trimmed trimmed) {
            (block.getDatabase() == LAB ? ofLab : ofWard).add(trimmed.entries());
            writer.add(block, trimmed, log.placesOf(0, trimmed.logIndexes()));
            writer.write(/* waitedMillis= */ 0);
          }
        };
    assertThat(state.replay(entry, (split, child) -> {}, kept))
        .isIn(ShardState.Replayed.APPLIED, ShardState.Replayed.BEGAN_REIGN);
  }

  private void cutLog() throws IOException {
    Members members = Members.of(List.of(new NodeId("a")));
    Snapshot snapshot = Snapshot.founding(new Position(1, index), members);
    log.append(0, ReplicaState.founder(1, snapshot, true).withLastIndex(index));
    log.flush();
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

  private List<KeptEntries> read(int database) {
    KeptSources sources = new KeptSources(new KeptWriterTest.Folders(folder, List.of("own")));
    List<KeptUpdates.Listed> blocks =
        new ArrayList<>(sources.list(database, KEYS, 0).join().blocks());
    blocks.sort(Comparator.comparingLong(it -> it.block().getFirst()));
    return sources.read(blocks).join();
  }

  private List<Path> filesWith(String text, String within) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder.resolve(within))) {
      for (Path file : files.toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file);
        }
      }
    }
    return found;
  }
}
