package io.fencepost.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateStoreTest {
  private static final int KEYS = 200;
  private static final long MIDDLE = KeyHash.SPACE / 2;
  private static final HashRange LOWER = HashRange.newBuilder().setUntil(MIDDLE).build();
  private static final HashRange UPPER =
      HashRange.newBuilder().setFrom(MIDDLE).setUntil(KeyHash.SPACE).build();

  @TempDir Path root;
  @AutoClose private final Stores stores = new Stores(256 << 20);

  @Test
  void aDroppedBacklogGivesItsDiskBackAndLeavesTheOthers() throws IOException {
    try (StateStore store = new StateStore(root.resolve("store"), stores)) {
      byte[] value = new byte[10_000];
      store.beginEntry(1);
      store.put(Table.BACKLOG, new byte[] {2}, key(0));
      for (int row = 0; row < 1_000; row++) {
        store.put(Table.BACKLOG, ByteBuffer.allocate(5).put((byte) 1).putInt(row).array(), value);
      }
      snapshot(store, LOWER);
      assertThat(tableBytesIn("store")).isGreaterThan(10_000_000);

      store.beginEntry(2);
      store.deleteRange(Table.BACKLOG, new byte[] {1}, new byte[] {2});
      store.takeCompaction().orElseThrow().run();

      await().atMost(Duration.ofMinutes(1)).until(() -> tableBytesIn("store") < 100_000);
      assertThat(store.get(Table.BACKLOG, new byte[] {2})).isEqualTo(key(0));
      assertThat(store.takeCompaction()).isEmpty();
    }
  }

  @Test
  void aSnapshotIsCalledOffIfItsFilesHoldALaterEntry() throws IOException {
    try (StateStore store = filled("store")) {
      // Twice, since each snapshot needs a mark of its own.
      for (int entry = 2; entry <= 3; entry++) {
        Path folder = Files.createTempDirectory(root, "snapshot");
        Runnable rest = store.beginSnapshot(ShardImage::getDefaultInstance, folder);
        store.beginEntry(entry);
        store.put(Table.BACKLOG, new byte[] {1, 1}, key(entry));
        // Compacting flushes, as a full memtable would.
        store.reclaim(Table.BACKLOG, new byte[] {1}, new byte[] {2});
        store.takeCompaction().orElseThrow().run();

        assertThatThrownBy(rest::run, "a snapshot that holds a later entry")
            .isInstanceOf(CancellationException.class);
      }
      snapshot(store, LOWER);
    }
  }

  @Test
  void aCopyThatCannotBeMadeLeavesTheStoreSound() throws IOException {
    try (StateStore store = filled("store")) {
      Runnable rest = store.beginCopy(ShardImage::getDefaultInstance, root.resolve("missing"));
      assertThatThrownBy(rest::run).hasMessageContaining("missing");

      store.beginEntry(2);
      store.load(snapshot(store, LOWER));
    }
  }

  private long tableBytesIn(String folder) throws IOException {
    return MoreFiles.listFiles(root.resolve(folder)).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  @Test
  void aChildHasItsOwnRecordsAndTheOtherTablesAsTheyWereAtTheSplit() throws IOException {
    try (StateStore parent = filled("parent")) {
      Supplier<StateStore> rest = parent.split(MIDDLE, root.resolve("child"));
      parent.beginEntry(2);
      RocksOptions.TABLES.forEach(table -> parent.put(table, key(0), key(1)));

      try (StateStore child = rest.get();
          StateStore reloaded = new StateStore(root.resolve("reloaded"), stores)) {
        reloaded.load(snapshot(child, UPPER));
        for (int key = 0; key < KEYS; key++) {
          boolean upper = KeyHash.of("patient/" + key) >= MIDDLE;
          assertThat(parent.get(Table.RECORDS, key(key))).isEqualTo(upper ? null : key(key));
          for (StateStore store : List.of(child, reloaded)) {
            assertThat(store.get(Table.RECORDS, key(key))).isEqualTo(upper ? key(key) : null);
            for (Table table : RocksOptions.TABLES) {
              assertThat(store.get(table, key(key))).isEqualTo(key(key));
            }
          }
        }
      }
    }
  }

  @Test
  void aSnapshotOfANewerFormatIsRefusedAndNoFileOfItIsTakenForDamaged() throws IOException {
    try (StateStore store = filled("live");
        StateStore older = new StateStore(root.resolve("older"), stores)) {
      Path snapshot = snapshot(store, LOWER);
      for (Path file : MoreFiles.listFiles(snapshot)) {
        Files.delete(file);
        Files.writeString(file, "as a later version writes it");
      }
      Files.writeString(
          snapshot.resolve(SnapshotFiles.FORMAT_FILE), "" + (SnapshotFiles.FORMAT + 1));

      for (ThrowingCallable reading :
          List.<ThrowingCallable>of(
              () -> StateStore.scrubSnapshot(snapshot), () -> older.load(snapshot))) {
        assertThatThrownBy(reading)
            .isNotInstanceOf(DamagedDataException.class)
            .hasMessageContaining("Upgrade this node");
      }
    }
  }

  @Test
  void aSnapshotFromBeforeFormatsWereNamedIsRead() throws IOException {
    try (StateStore store = filled("live")) {
      Path snapshot = snapshot(store, LOWER);
      Files.delete(snapshot.resolve(SnapshotFiles.FORMAT_FILE));

      assertThat(store.load(snapshot).getRange()).isEqualTo(LOWER);
    }
  }

  private StateStore filled(String name) throws IOException {
    StateStore store = new StateStore(root.resolve(name), stores);
    store.beginEntry(1);
    for (int key = 0; key < KEYS; key++) {
      store.amend(key(key), 0, 1, key(key), joined -> joined);
      for (Table table : RocksOptions.TABLES) {
        store.put(table, key(key), key(key));
      }
    }
    return store;
  }

  private Path snapshot(StateStore store, HashRange range) throws IOException {
    Path folder = Files.createTempDirectory(root, "snapshot");
    store.beginSnapshot(() -> ShardImage.newBuilder().setRange(range).build(), folder).run();
    return folder;
  }

  private static byte[] key(int key) {
    return ("patient/" + key).getBytes(UTF_8);
  }
}
