package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.state.Backlog;
import io.fencepost.node.health.Room;
import io.fencepost.node.storage.StateStore;
import io.fencepost.node.storage.Stores;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReclaimerTest {
  private static final int DATABASES = 3;
  private static final int ROWS = 400;
  private static final long ROW_BYTES = 10_000;
  private static final Room SHORT = new Room(200 << 20, 256 << 20, true);

  @TempDir Path root;
  @AutoClose private final Stores stores = new Stores(256 << 20);
  private final Map<Integer, Long> queued = new HashMap<>();

  @ParameterizedTest
  @CsvSource({
    "2, 0, false, false",
    "2, 0, false, true",
    "2, 1, false, false",
    "2, 250, false, true",
    "2, 0, true, true",
    "3, 0, true, true"
  })
  void rowsThatLeftOneOfSeveralBacklogsGiveTheirRoomBack(
      int database, int rowsLeft, boolean isRemoved, boolean restarts) throws IOException {
    try (StateStore store = withBacklogs()) {
      trim(store, database, rowsLeft);
      if (isRemoved) {
        queued.remove(database);
      }
      if (restarts) {
        store.load(snapshot(store));
      }
      Reclaimer reclaimer = new Reclaimer(store);
      assertThat(reclaimer.wantsSnapshot(SHORT)).isFalse();

      reclaimer.compactIfDue(queued, SHORT);

      assertThat(fileBytes(store, database)).isLessThan((rowsLeft + 5) * ROW_BYTES);
      assertThat(store.get(Table.BACKLOG, key(1, ROWS - 1))).hasSize((int) ROW_BYTES);
      await().atMost(Duration.ofMinutes(1)).until(() -> reclaimer.wantsSnapshot(SHORT));
      snapshot(store);
      assertThat(reclaimer.wantsSnapshot(SHORT)).isFalse();
    }
  }

  @Test
  void aBacklogThatWasCompactedHalfwayGivesBackTheRestThoughNothingIsFlushed() throws IOException {
    try (StateStore store = withBacklogs()) {
      Reclaimer reclaimer = new Reclaimer(store);
      trim(store, 2, ROWS / 2);
      reclaimer.compactIfDue(queued, SHORT);

      trim(store, 2, 0);
      reclaimer.compactIfDue(queued, SHORT);

      assertThat(fileBytes(store, 2)).isLessThan(5 * ROW_BYTES);
    }
  }

  @Test
  void nothingIsRewrittenThatTheDiskHasNoRoomFor() throws IOException {
    try (StateStore store = withBacklogs()) {
      trim(store, 2, ROWS / 2);

      new Reclaimer(store).compactIfDue(queued, new Room(3 << 20, 256 << 20, true));

      assertThat(fileBytes(store, 2)).isGreaterThan((ROWS - 5) * ROW_BYTES);
    }
  }

  @ParameterizedTest
  @CsvSource({"BACKLOG, 1", "BACKLOG, -1", "PARKED, 1", "RECEIPTS, 1"})
  void theTablesThatBackupsFlushAreMergedThoughNoneOverlaps(Table table, int step)
      throws IOException {
    Room plenty = new Room(1L << 40, 256 << 20, false);
    try (StateStore store = new StateStore(root.resolve("state"), stores)) {
      Reclaimer reclaimer = new Reclaimer(store);
      for (int backup = 1; backup <= 40; backup++) {
        store.beginEntry(backup);
        store.put(table, key(1, 100 + step * backup), new byte[backup]);
        snapshot(store);
      }

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                reclaimer.compactIfDue(queued, plenty);
                return root.resolve("state").toFile().list((in, it) -> it.endsWith(".sst")).length
                    < 16;
              });
      store.load(snapshot(store));
      for (int backup = 1; backup <= 40; backup++) {
        assertThat(store.get(table, key(1, 100 + step * backup))).hasSize(backup);
      }
    }
  }

  private StateStore withBacklogs() throws IOException {
    StateStore store = new StateStore(root.resolve("state"), stores);
    store.beginEntry(1);
    for (int database = 1; database <= DATABASES; database++) {
      for (int row = 0; row < ROWS; row++) {
        store.put(Table.BACKLOG, key(database, row), new byte[(int) ROW_BYTES]);
      }
      queued.put(database, ROWS * ROW_BYTES);
    }
    snapshot(store);
    store.beginEntry(2);
    return store;
  }

  private void trim(StateStore store, int database, int rowsLeft) {
    for (int row = rowsLeft; row < ROWS; row++) {
      store.delete(Table.BACKLOG, key(database, row));
    }
    queued.put(database, rowsLeft * ROW_BYTES);
  }

  private Path snapshot(StateStore store) throws IOException {
    Path folder = Files.createTempDirectory(root, "snapshot");
    store.beginSnapshot(ShardImage::getDefaultInstance, folder).run();
    return folder;
  }

  private static long fileBytes(StateStore store, int database) {
    return store.fileBytes(Table.BACKLOG, Backlog.prefix(database), Backlog.prefix(database + 1));
  }

  private static byte[] key(int database, int row) {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(database).putInt(row).array();
  }
}
