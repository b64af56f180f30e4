package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lost write leaves a file with an earlier one's rows, each of which passes its own check. */
class StaleFileTest {
  private static final byte[] KEY = "patient".getBytes(UTF_8);

  @TempDir Path root;
  private RecordFiles records;
  private Path snapshot;
  private List<Path> files;
  private long version;

  @BeforeEach
  void writeTwoFilesOfOneLength() throws IOException {
    records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED);
    records.amend(KEY, 0, 1, new byte[10], joined -> joined);
    records.snapshot(folder("first")).join();
    records.amend(KEY, 1, 2, new byte[10], joined -> joined);
    snapshot = folder("second");
    files = records.snapshot(snapshot).join().stream().map(snapshot::resolve).toList();
    assertThat(files.get(1)).hasSize(Files.size(files.get(0)));
  }

  @AfterEach
  void close() {
    records.close();
  }

  @Test
  void itIsNotLoaded() throws IOException {
    loseTheSecondWrite();
    try (RecordFiles loaded = new RecordFiles(folder("loaded"), Ranges.ALL, Commons.SHARED)) {
      assertThatThrownBy(() -> loaded.load(files))
          .as("loading a stale file")
          .isInstanceOf(DamagedDataException.class);
    }
  }

  @Test
  void bothScrubsNoticeIt() throws IOException {
    loseTheSecondWrite();

    assertThatThrownBy(records::scrub).isInstanceOf(DamagedDataException.class);
    assertThatThrownBy(() -> RecordFiles.scrubSnapshot(snapshot))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void theCleanerDoesNotCopyIt() throws IOException {
    loseTheSecondWrite();

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(this::makeWorkForTheCleaner)
                    .hasMessageContaining("does not hold what was written"));
  }

  @Test
  void anEarlierVersionsSnapshotLoadsAndIsCheckedFromThenOn() throws IOException {
    Files.delete(snapshot.resolve("record-checksums"));
    RecordFiles.scrubSnapshot(snapshot);
    try (RecordFiles loaded = new RecordFiles(folder("loaded"), Ranges.ALL, Commons.SHARED)) {
      loaded.load(files);
      Path next = folder("next");
      loaded.snapshot(next).join();
      RecordFiles.scrubSnapshot(next);
      loseTheSecondWrite();

      assertThatThrownBy(() -> RecordFiles.scrubSnapshot(next))
          .isInstanceOf(DamagedDataException.class);
    }
  }

  private void loseTheSecondWrite() throws IOException {
    Files.write(files.get(1), Files.readAllBytes(files.get(0)), StandardOpenOption.WRITE);
  }

  private void makeWorkForTheCleaner() {
    byte[] value = new byte[Segment.FULL_BYTES / 2];
    records.amend("busy".getBytes(UTF_8), version, ++version, value, joined -> value);
    records.checkHealth();
  }

  private Path folder(String name) throws IOException {
    return Files.createDirectory(root.resolve(name));
  }
}
