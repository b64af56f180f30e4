package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.LogRecord;
import io.fencepost.node.convert.LogRecovery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log of three entries, as a crash leaves it. */
class SyncedEndTest {
  @TempDir Path root;
  private ReplicaFolder folder;
  private Path segment;
  private byte[] sound;
  private byte[] endBeforeLastBatch;

  @BeforeEach
  void writeAndCrash() throws IOException {
    folder = new ReplicaFolder(root);
    folder.create();
    EntryStore log = new EntryStore(folder, new Configurations());
    append(log, 1);
    append(log, 2);
    endBeforeLastBatch = Files.readAllBytes(folder.syncedEnd());
    append(log, 3);
    segment = LogFiles.inUse(folder.log()).get(0);
    sound = Arrays.copyOf(Files.readAllBytes(segment), LogFiles.endOfRecords(segment));
    log.close();
    Files.write(segment, sound);
  }

  @Test
  void aFlippedBitAnywhereIsDamage() throws IOException {
    for (int offset = LogRecord.HEADER_BYTES * 2; offset < sound.length; offset++) {
      Files.write(segment, sound);
      LogFiles.flipBit(segment, offset);
      assertThatThrownBy(this::recover).isInstanceOf(DamagedDataException.class);
      assertThat(segment).as("the file is left as it was").hasSize(sound.length);
    }
  }

  @Test
  void aFileThatIsCutShortIsDamage() throws IOException {
    for (int length = LogRecord.HEADER_BYTES * 2; length < sound.length; length++) {
      Files.write(segment, Arrays.copyOf(sound, length));
      assertThatThrownBy(this::recover).isInstanceOf(DamagedDataException.class);
    }
  }

  @Test
  void aBatchThatWasNeverSyncedMayBeTorn() throws IOException {
    Files.write(folder.syncedEnd(), endBeforeLastBatch);
    LogFiles.flipBit(segment, sound.length - 1);
    assertThat(recover()).isEqualTo(2);
  }

  @Test
  void aTornOrMissingNoteCostsNothing() throws IOException {
    for (int offset = 0; offset < endBeforeLastBatch.length; offset++) {
      Files.write(folder.syncedEnd(), endBeforeLastBatch);
      LogFiles.flipBit(folder.syncedEnd(), offset);
      assertThat(recover()).isEqualTo(3);
    }
    Files.delete(folder.syncedEnd());
    assertThat(recover()).isEqualTo(3);
  }

  @Test
  void withThreeVotersTooABatchCountsOnlyOnceTheLogAndThenTheNoteAreSynced() throws IOException {
    Configurations three = new Configurations();
    three.foundedBy(Lineup.of(List.of("127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3")));
    EntryStore log = new EntryStore(folder, three);
    try {
      assertThat(filesSyncedBy(() -> append(log, 4)))
          .as("the files that were synced, in order")
          .containsExactly(LogFiles.inUse(folder.log()).get(1), folder.syncedEnd());
    } finally {
      log.close();
    }
  }

  private List<Path> filesSyncedBy(Runnable work) throws IOException {
    Path events = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.run();
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .filter(sync -> sync.getThread() != null)
        .filter(sync -> sync.getThread().getJavaThreadId() == Thread.currentThread().getId())
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(sync -> Path.of(sync.getString("path")))
        .toList();
  }

  /** Returns the index of the last entry. */
  private long recover() throws IOException {
    return new LogRecovery(folder.log(), folder.syncedEnd()).index.nextIndex() - 1;
  }

  private static void append(EntryStore log, long index) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    entry.setData(ByteBuffer.wrap(new byte[] {1, 2, 3}));
    assertThat(log.appendEntry(entry)).isTrue();
  }
}
