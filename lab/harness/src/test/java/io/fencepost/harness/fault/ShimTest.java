package io.fencepost.harness.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.fault.ControlFile.Dial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class ShimTest {
  @TempDir static Path shimFolder;
  @TempDir Path folder;

  private Path data;
  private ControlFile control;
  private VolatileDisk disk;

  @BeforeEach
  void rig() throws IOException {
    data = folder.resolve("data");
    disk = new VolatileDisk(data, folder.resolve("undo"), /* keepsEntries= */ false);
    disk.settle();
    control = new ControlFile(folder.resolve("control"));
    control.watchDisk(data, folder.resolve("undo"));
  }

  @Test
  void powerLossTakesBackUnsyncedAppendsOverwritesAndTruncations() throws IOException {
    run(
        "write log 0 synced",
        "sync log",
        "sync .",
        "write log 6 -appended",
        "write log 0 OVER",
        "truncate log 3");
    assertThat(data.resolve("log")).hasContent("OVE");

    disk.losePower(0, new Random(1));

    assertThat(data.resolve("log")).hasContent("synced");
  }

  @Test
  void unsyncedChangesFollowAFileThroughRenamesLinksAndRestarts() throws IOException {
    run("write a 0 old", "sync a", "write a 0 new", "rename a b", "link b c", "sync .");
    disk.mend();
    run("write c 3 er");

    disk.losePower(0, new Random(1));

    assertThat(data.resolve("b")).hasContent("old");
    assertThat(data.resolve("c")).hasContent("old");
  }

  @Test
  void aNewFileIsLostUnlessItsFolderWasSynced() throws IOException {
    run(
        "write kept 0 x",
        "sync kept",
        "sync .",
        "rename kept moved",
        "write lost 0 x",
        "sync lost");

    disk.losePower(0, new Random(1));

    assertThat(data.resolve("moved")).hasContent("x");
    assertThat(data.resolve("lost")).doesNotExist();
  }

  @Test
  void aTornWriteKeepsSomeBlocksAndLosesOthers() throws IOException {
    run("fill segment 200000 0", "sync segment", "sync .", "fill segment 200000 1");

    disk.losePower(0.5, new Random(1));

    assertThat(Files.readString(data.resolve("segment"))).hasSize(200_000).contains("01", "10");
  }

  @Test
  void rocksDbLosesExactlyTheWriteThatItDidNotSync() throws IOException, RocksDBException {
    run("rocksdb db", "sync .");

    disk.losePower(0, new Random(1));

    try (RocksDB database = RocksDB.open(data.resolve("db").toString())) {
      assertThat(database.get("synced".getBytes(UTF_8))).isNotNull();
      assertThat(database.get("unsynced".getBytes(UTF_8))).isNull();
    }
  }

  @Test
  void aFullDiskRefusesOnlyGrowth() throws IOException {
    run("write log 0 abc");
    control.set(Dial.DISK_FULL, 1);

    assertThat(run("write log 0 x", "write log 3 y")).contains("No space left on device");
    assertThat(data.resolve("log")).hasContent("xbc");
  }

  @Test
  void theFreeSpaceOfTheDataFolderAloneIsAsTold() throws IOException {
    control.set(Dial.FREE_BYTES, 1 << 20);
    assertThat(run("free .")).isEqualTo("1048576");

    control.set(Dial.DISK_FULL, 1);
    assertThat(run("free .")).isEqualTo("0");
    assertThat(Long.parseLong(run("free .."))).isGreaterThan(1 << 20);
  }

  @Test
  void writesAndSyncsHangUntilEachIsLifted() throws Exception {
    control.set(Dial.WRITES_HANG, 1);
    control.set(Dial.SYNCS_HANG, 1);
    Process scribe = start("write log 0 abc", "sync log");
    try {
      awaitLength(data.resolve("log"), 0);
      assertThat(scribe.waitFor(200, MILLISECONDS)).isFalse();
      assertThat(data.resolve("log")).isEmptyFile();

      control.set(Dial.WRITES_HANG, 0);
      awaitLength(data.resolve("log"), 3);
      assertThat(scribe.waitFor(200, MILLISECONDS)).isFalse();

      control.set(Dial.SYNCS_HANG, 0);
      assertThat(scribe.waitFor()).isZero();
    } finally {
      scribe.destroyForcibly();
    }
  }

  @Test
  void aFailedSyncMakesNothingDurable() throws IOException {
    run("write log 0 old", "sync log", "sync .");
    control.set(Dial.SYNCS_FAIL, 1);

    assertThat(run("write log 0 new", "sync log")).contains("Input/output error");
    disk.losePower(0, new Random(1));
    assertThat(data.resolve("log")).hasContent("old");
  }

  @Test
  void crashesAtTheChosenWrite() throws IOException {
    control.setCrashPattern("*/snapshot");
    control.set(Dial.CRASH_COUNTDOWN, 2);

    run("write snapshot 0 a", "write other 0 a", "write snapshot 1 b");

    assertThat(data.resolve("other")).hasContent("a");
    assertThat(data.resolve("snapshot")).hasContent("a");
  }

  @Test
  void clocksJumpAndRunSlow() throws IOException {
    control.set(Dial.WALL_OFFSET_NANOS, Duration.ofDays(-30).toNanos());
    control.set(Dial.CLOCK_SPEED_PERCENT, 20);
    Instant start = Instant.now();

    Instant itsTime = Instant.ofEpochMilli(Long.parseLong(run("sleep 200")));

    assertThat(Duration.between(itsTime, start).toDays()).isEqualTo(29);
    assertThat(Instant.now()).isAfter(start.plusSeconds(1));
  }

  @Test
  @Timeout(100) // At its false speed, the sleep would take twice as long.
  void aClockReturnsToTrueSpeedInMidSleep() throws IOException {
    control.set(Dial.CLOCK_SPEED_PERCENT, 1);
    Instant start = Instant.now();
    control.set(Dial.CLOCK_RIGHTED_NANOS, System.nanoTime() + Duration.ofSeconds(1).toNanos());

    run("sleep 2000");

    assertThat(Instant.now()).isAfter(start.plusMillis(2_900));
  }

  private static void awaitLength(Path file, long bytes) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plusSeconds(60);
    while (Files.notExists(file) || Files.size(file) < bytes) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(10);
    }
  }

  /** Returns what it printed. */
  private String run(String... steps) throws IOException {
    Process scribe = start(steps);
    String output = new String(scribe.getInputStream().readAllBytes(), UTF_8);
    scribe.onExit().join();
    return output;
  }

  private Process start(String... steps) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Scribe.class.getName()));
    command.addAll(List.of(steps));
    ProcessBuilder builder = new ProcessBuilder(command).directory(data.toFile());
    builder.environment().putAll(Shim.environment(shimFolder, control));
    return builder.redirectErrorStream(true).start();
  }
}
