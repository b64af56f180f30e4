package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that has lost whole rows passes every checksum. Its records must not just vanish. */
class ShortFileTest {
  @TempDir Path root;
  private RecordFiles records;
  private long version;

  @BeforeEach
  void emptyTheFileOfOneRecord() throws IOException {
    records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED);
    records.amend("quiet".getBytes(UTF_8), 0, 1, new byte[10], joined -> joined);
    String name = records.snapshot(folder("first")).join().get(0);
    Files.write(root.resolve("live").resolve(name), new byte[0]);
  }

  @AfterEach
  void close() {
    records.close();
  }

  @Test
  void noSnapshotIsMadeOfIt() throws IOException {
    assertThatThrownBy(records.snapshot(folder("second"))::join)
        .hasCauseInstanceOf(DamagedDataException.class);
  }

  @Test
  void theScrubNoticesIt() {
    assertThatThrownBy(records::scrub).isInstanceOf(DamagedDataException.class);
  }

  @Test
  void theCleanerDoesNotTakeItForEmpty() {
    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(
            () ->
                assertThatThrownBy(this::makeWorkForTheCleaner)
                    .isInstanceOf(DamagedDataException.class));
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
