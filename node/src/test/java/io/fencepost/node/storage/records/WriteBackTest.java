package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.node.storage.memory.RecordMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disk takes a file only when the test says so. */
class WriteBackTest {
  private static final int RECORDS = 40;
  private static final int RECORD_BYTES = 1 << 20;

  @TempDir Path root;

  private final Queue<Runnable> unsynced = new ConcurrentLinkedQueue<>();
  private final RecordCommons commons =
      new RecordCommons(6 << 20, new RecordMemory(0, () -> false), threads -> unsynced::add);
  private RecordFiles records;

  /** Far more than the memtables hold. */
  @BeforeEach
  void write() throws IOException {
    records = new RecordFiles(folder("live"), Ranges.ALL, commons);
    for (int number = 0; number < RECORDS; number++) {
      while (!records.hasRoom()) {
        await().atMost(Duration.ofMinutes(1)).until(records::hasRoom);
      }
      records.amend(key(number), 0, 1, new byte[RECORD_BYTES], joined -> joined);
    }
  }

  @AfterEach
  void close() {
    records.close();
    unsynced.forEach(Runnable::run);
    commons.close();
  }

  @Test
  void aDiskThatTakesNothingHoldsUpOnlyTheSnapshotEvenOnceTheStoreHasClosed() throws IOException {
    CompletableFuture<List<String>> snapshot = records.snapshot(folder("snapshot"));
    assertThat(records.get(key(0))).hasSize(RECORD_BYTES);
    records.close();

    assertThat(unsynced).hasSizeGreaterThan(4);
    while (!unsynced.isEmpty()) {
      assertThat(snapshot).isNotDone();
      unsynced.remove().run();
    }
    assertThat(snapshot).isCompleted();
  }

  @Test
  void theSnapshotOfAChildWaitsForItsParentsFiles() throws IOException {
    RecordFiles child = records.split(Ranges.ALL.getUntil() / 2, folder("child")).join();
    CompletableFuture<List<String>> snapshot = child.snapshot(folder("snapshot"));
    child.close();

    assertThat(snapshot).isNotDone();
    while (!unsynced.isEmpty()) {
      unsynced.remove().run();
    }
    assertThat(snapshot).isCompleted();
  }

  @Test
  void aFailedSyncFailsTheStoreAndEverySnapshot() throws IOException {
    await().atMost(Duration.ofMinutes(1)).until(() -> !unsynced.isEmpty());
    Thread.currentThread().interrupt(); // That closes the file.
    unsynced.remove().run();
    assertThat(Thread.interrupted()).isTrue();

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(records::checkHealth).isInstanceOf(UncheckedIOException.class));
    assertThatThrownBy(records.snapshot(folder("snapshot"))::join)
        .hasCauseInstanceOf(UncheckedIOException.class);
  }

  private static byte[] key(int number) {
    return ("patient/" + number).getBytes(UTF_8);
  }

  private Path folder(String name) throws IOException {
    return Files.createDirectory(root.resolve(name));
  }
}
