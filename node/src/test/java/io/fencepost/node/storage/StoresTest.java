package io.fencepost.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoresTest {
  private static final int MIB = 1 << 20;

  @TempDir Path root;
  private final Stores node = new Stores(32 * MIB);
  private final List<StateStore> stores = new ArrayList<>();
  private final CountDownLatch disk = new CountDownLatch(1);

  @AfterEach
  void close() {
    disk.countDown();
    node.close(); // Before the stores, which must still close well.
    stores.forEach(StateStore::close);
  }

  @Test
  void manyStoresWriteFarMoreThanTheBudgetOnAFewThreads() throws IOException {
    int threadsBefore = Thread.activeCount();
    for (int shard = 0; shard < 24; shard++) {
      open();
    }
    for (int row = 0; row < 2_400; row++) {
      StateStore store = stores.get(row % 24);
      store.whenRoom().join();
      store.beginEntry(row);
      store.put(Table.BACKLOG, key(row), value(row));
      store.amend(key(row), 0, 1, value(row), joined -> joined);
    }

    assertThat(Thread.activeCount() - threadsBefore).isLessThanOrEqualTo(12);
    for (int row = 0; row < 2_400; row++) {
      assertThat(stores.get(row % 24).get(Table.BACKLOG, key(row))).isEqualTo(value(row));
      assertThat(stores.get(row % 24).get(Table.RECORDS, key(row))).isEqualTo(value(row));
    }
  }

  @Test
  void whileRecordsCannotBeWrittenReplayIsHeldBackAndNoCallWaits() throws IOException {
    StateStore store = open();
    for (int version = 1; store.hasRoom(); version++) {
      assertThat(version).as("changes of 3 MiB that were taken").isLessThan(32);
      store.amend(key(0), version - 1, version, new byte[3 * MIB], joined -> afterDisk(key(0)));
    }
    CompletableFuture<Void> room = store.whenRoom();
    assertThat(room).isNotDone();

    disk.countDown();
    room.join();
  }

  @Test
  void whileTablesCannotBeFlushedReplayIsHeldBackAndNoCallWaits() throws IOException {
    StateStore store = open();
    node.flusher.execute(() -> afterDisk(key(0)));
    for (int row = 0; store.hasRoom(); row++) {
      assertThat(row).as("rows of 1 MiB that were taken").isLessThan(8);
      store.put(Table.BACKLOG, key(row), new byte[MIB]);
    }
    CompletableFuture<Void> room = open().whenRoom();
    assertThat(room).isNotDone();

    disk.countDown();
    room.join();
  }

  @Test
  void theBudgetDoesNotFlushLaterWritesIntoASnapshot() throws IOException {
    StateStore store = open();
    store.beginEntry(1);
    Path snapshot = Files.createDirectory(root.resolve("snapshot"));
    Runnable saving = store.beginSnapshot(ShardImage::getDefaultInstance, snapshot);
    store.beginEntry(2);
    store.put(Table.BACKLOG, key(0), new byte[5 * MIB]);
    StateStore other = open();
    other.put(Table.BACKLOG, key(0), new byte[4 * MIB]);
    other.whenRoom().join();

    saving.run();
    store.load(snapshot);
    assertThat(store.get(Table.BACKLOG, key(0))).isNull();
  }

  private byte[] afterDisk(byte[] result) {
    Uninterruptibles.awaitUninterruptibly(disk);
    return result;
  }

  private StateStore open() throws IOException {
    StateStore store = new StateStore(root.resolve("shard-" + stores.size()), node);
    stores.add(store);
    return store;
  }

  private static byte[] key(int row) {
    return ("patient/" + row).getBytes(UTF_8);
  }

  private static byte[] value(int row) {
    return Arrays.copyOf(key(row), 20_000);
  }
}
