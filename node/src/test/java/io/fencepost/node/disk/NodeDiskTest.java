package io.fencepost.node.disk;

import static io.fencepost.node.disk.LocalDisk.entry;
import static io.fencepost.node.disk.LocalDisk.state;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Start;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeDiskTest {
  private LocalDisk local;

  @BeforeEach
  void create(@TempDir Path root) throws IOException {
    local = new LocalDisk(root);
  }

  @AfterEach
  void stop() {
    local.close();
  }

  @Test
  void readersSeeWhatWasSyncedWhileManyThreadsWriteAndFilesAreUsedAgain() throws Exception {
    int groups = 6;
    long lastIndex = Long.getLong("test.entries", 3_000);
    NodeDisk disk = local.start();
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<?>> work = new ArrayList<>();
    for (int each = 0; each < groups; each++) {
      int group = each;
      AtomicLong base = new AtomicLong(1);
      AtomicLong synced = new AtomicLong(2);
      local.storeEntries(group, 2, 2);
      Future<?> writer = threads.submit(() -> writeAndCut(disk, group, lastIndex, base, synced));
      work.add(writer);
      work.add(threads.submit(() -> readUntil(writer, disk, group, base, synced)));
    }
    threads.shutdown();
    for (Future<?> each : work) {
      each.get();
    }

    NodeDisk again = local.start();
    assertThat(again.found()).hasSize(groups);
    again
        .found()
        .forEach(
            (group, found) -> {
              long first = found.stored().state().base().index() + 1;
              assertThat(found.damage()).isNull();
              assertThat(again.read(group, first, Integer.MAX_VALUE).join())
                  .isEqualTo(
                      LongStream.rangeClosed(first, lastIndex)
                          .mapToObj(it -> entry(group, it))
                          .toList());
            });
  }

  @Test
  void aFileThatIsDeletedInStepsStaysWholeUnderAnotherName(@TempDir Path folder)
      throws IOException {
    byte[] content = new byte[5 << 20];
    Files.createLink(folder.resolve("kept"), Files.write(folder.resolve("shared"), content));
    Files.write(folder.resolve("alone"), content);
    FileDisk files = new FileDisk(folder);

    files.deleteGently("shared");
    files.deleteGently("alone");

    assertThat(files.list()).containsExactly("kept");
    assertThat(folder.resolve("kept")).hasSize(content.length);
  }

  @Test
  void aBatchTakesOneSync() {
    local.start();
    int before = local.syncs.get();
    local.storeEntries(0, 2, 10);
    assertThat(local.syncs).hasValue(before + 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void afterAFailedWriteOrSyncNothingCountsAndNoNoteVouches(int failingChange) {
    NodeDisk disk = local.start();
    local.storeEntries(0, 2, 3);
    long synced = disk.syncedTicket();
    local.changesLeft.set(failingChange);
    disk.append(0, entry(0, 4));
    disk.wake();
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(local.health.latch()::isTripped);
    disk.append(0, entry(0, 5));
    local.close();

    assertThat(disk.syncedTicket()).isEqualTo(synced);
    assertThat(local.changesLeft).as("changes after the failure").hasValue(0);
    Found found = foundAtStart(0);
    assertThat(found.start()).isEqualTo(Start.REOPENED);
    assertThat(found.stored().last().index()).isBetween(3L, 4L);
  }

  @Test
  void aRottenEntryIsFoundByAReadAndCondemnsOnlyItsGroup() throws IOException {
    NodeDisk disk = local.start();
    local.storeEntries(0, 2, 5);
    local.storeEntries(1, 2, 5);
    local.damage(0, 3);

    assertThatThrownBy(disk.read(0, 3, 1)::join).hasCauseInstanceOf(DamagedDataException.class);
    Found found = foundAtStart(0);
    assertThat(found.damage()).isNotNull();
    assertThat(found.stored().state().loss()).isEqualTo(new ReplicaState.Loss(new Position(1, 5)));
    assertThat(foundAtStart(1).stored().state()).isEqualTo(state(1, 5));
  }

  @Test
  void aDamagedLastBatchIsMendedAndNotCutOff() throws IOException {
    local.start();
    local.storeEntries(0, 2, 5);
    local.reboot();
    local.damage(0, 5);
    assertThat(local.start().read(0, 5, 1).join()).containsExactly(entry(0, 5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"an entry", ".segment", "format-"})
  void theDamagedLogOfASoleReplicaIsRefusedAndLeftAsItIs(String lost) throws IOException {
    local.soleGroups = Set.of(0);
    local.start();
    local.storeEntries(0, 2, 9);
    local.close();
    if (lost.equals("an entry")) {
      local.damage(0, 3);
    } else {
      local.delete(lost);
    }
    Map<Path, ByteString> before = local.image();

    assertThatThrownBy(local::start).hasMessageContaining("has no other replica");
    assertThat(local.image()).isEqualTo(before);
  }

  @Test
  void aBadSectorAmongTheCopiesOfBatchesCostsNothing() {
    local.start();
    local.storeEntries(0, 2, 40);
    local.badOffsets = Set.of(10L);

    assertThat(foundAtStart(0).stored().last().index()).isEqualTo(40);
  }

  @Test
  void aBadSectorAmongTheEntriesIsDamageAndNoFailureOfTheDisk() {
    NodeDisk disk = local.start();
    local.storeEntries(0, 2, 60);
    long sector = 3L * LocalDisk.SETTINGS.slotBytes();
    local.badOffsets = Set.of(sector + 100, sector + 200, sector + 300);

    assertThatThrownBy(disk.read(0, 2, 1 << 20)::join)
        .hasCauseInstanceOf(DamagedDataException.class);
    assertThat(foundAtStart(0).damage()).isNotNull();
    assertThat(local.health.latch().isTripped()).isFalse();
  }

  @Test
  void badSectorsInABatchAndInItsCopyDoNotPassForTheEndOfTheLog() {
    local.start();
    local.storeEntries(0, 2, 60);
    int slotBytes = LocalDisk.SETTINGS.slotBytes();
    local.badOffsets = Set.of(0L, (long) slotBytes, 2L * slotBytes + 9_000);

    assertThat(local.start().found()).isEmpty();
    assertThat(local.data.resolve("log.damaged")).isNotEmptyDirectory();
  }

  @Test
  void readsThatFailWithTheWholeDiskAreNoDamage() {
    local.start();
    local.storeEntries(0, 2, 60);
    local.badOffsets = Set.of(2L * LocalDisk.SETTINGS.slotBytes() + 5_000);
    local.freeBytes = 0;
    assertThatThrownBy(local::start).hasMessageContaining("Input/output error");

    local.badOffsets = Set.of();
    assertThat(foundAtStart(0).stored().last().index()).isEqualTo(60);
  }

  @Test
  void aLogThatHasLostItsListOfFilesIsSetAside() throws IOException {
    local.start();
    local.storeEntries(0, 2, 3);
    local.close();
    local.delete("format-");

    assertThat(local.start().found()).isEmpty();
    assertThat(local.data.resolve("log.damaged")).isNotEmptyDirectory();
  }

  @Test
  void theGroupThatHoldsTheOldestFileIsAskedForASnapshotAndTheLogShrinksEvenWithoutOne() {
    local.freeBytes = 4L * LocalDisk.SETTINGS.segmentBytes();
    NodeDisk disk = local.start();
    Set<Integer> asked = ConcurrentHashMap.newKeySet();
    local.storeEntries(0, 2, 2);
    local.storeEntries(1, 2, 2);
    local.store(2, state(2, 2));
    disk.whenCutWanted((group, index) -> asked.add(group));
    writeAndCut(disk, 1, 2_000, new AtomicLong(1), new AtomicLong());
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> asked.contains(0));
    assertThat(asked).as("group 2 has no entries").doesNotContain(2);

    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Snapshots.bytesIn(local.log) < local.freeBytes);
    assertThat(local.start().read(0, 2, 1).join()).containsExactly(LocalDisk.entry(0, 2));
  }

  @Test
  void restartsDoNotEatTheDisk() {
    for (int index = 2; index < 22; index++) {
      local.start();
      local.storeEntries(0, index, index);
    }
    assertThat(Snapshots.bytesIn(local.log)).isLessThan(4L * LocalDisk.SETTINGS.segmentBytes());
  }

  private Found foundAtStart(int group) {
    return requireNonNull(local.start().found().get(group));
  }

  private void writeAndCut(
      NodeDisk disk, int group, long lastIndex, AtomicLong base, AtomicLong synced) {
    Random random = new Random(group);
    for (long index = 3; index <= lastIndex; index++) {
      disk.append(group, entry(group, index));
      disk.wake();
      if (random.nextInt(20) == 0 || index == lastIndex) {
        long cut = base.accumulateAndGet(index - 1 - random.nextInt(60), Math::max);
        local.store(group, state(cut, index));
        synced.set(index);
      }
    }
  }

  private static void readUntil(
      Future<?> writer, NodeDisk disk, int group, AtomicLong base, AtomicLong synced) {
    while (!writer.isDone()) {
      long last = synced.get();
      long first = base.get() + 1;
      List<Entry> read = disk.read(group, first, Integer.MAX_VALUE).join();
      for (int i = 0; i < read.size(); i++) {
        assertThat(read.get(i)).isEqualTo(entry(group, first + i));
      }
      if (base.get() < first) {
        assertThat(first + read.size()).isGreaterThan(last);
      }
    }
  }
}
