package io.fencepost.node.disk;

import static io.fencepost.node.disk.LocalDisk.entry;
import static io.fencepost.node.disk.LocalDisk.state;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of the log's threads is held at the worst moment, while something else happens. */
class LogRacesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private LocalDisk local;
  private NodeDisk disk;

  @BeforeEach
  void create(@TempDir Path root) throws IOException {
    local = new LocalDisk(root);
    local.start();
    local.storeEntries(0, 2, 3);
    disk = local.start(); // Those entries are now in a file of their own.
  }

  @AfterEach
  void stop() {
    local.close();
  }

  @Test
  void aReadWhoseFileIsFreedUnderItFindsNothingAndIsNoFailure() {
    local.beforeRead = () -> local.store(0, state(3, 3));

    CompletableFuture<List<Entry>> read = disk.read(0, 2, 1);

    assertThat(read).as("a read that the cut overtook").succeedsWithin(PATIENCE);
    assertThat(read.join()).isEmpty();
  }

  @Test
  void theLogWritesNothingOnceAnyOtherFileHasFailed() {
    long ticket = disk.syncedTicket() + 1;
    CompletableFuture<Thread> writer = new CompletableFuture<>();
    disk.whenSynced(
        synced -> {
          if (synced == ticket) {
            local.health.latch().trip("Could not save a snapshot", new IOException("planted"));
            disk.append(0, entry(0, 5));
            writer.complete(Thread.currentThread());
          }
        });

    disk.append(0, entry(0, 4));
    disk.wake();

    Awaitility.await()
        .atMost(PATIENCE)
        .until(() -> !writer.join().isAlive() || disk.syncedTicket() > ticket);
    assertThat(disk.syncedTicket()).as("a write after the disk has failed").isEqualTo(ticket);
  }
}
