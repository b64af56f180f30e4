package io.fencepost.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.fencepost.raft.Note;
import io.fencepost.raft.Position;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import io.fencepost.raft.log.LogEnd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node runs on two data folders in turn, each of which has its own folder for notes. */
class StrayNotesTest {
  private static final long RUN = 3;

  @TempDir Path memory;
  private Path first;
  private Path copy;
  private LogNotes running;

  @BeforeEach
  void run() throws IOException {
    first = Files.createDirectories(memory.resolve("first"));
    copy = Files.createDirectories(memory.resolve("copy"));
    running = start(first, 10);
    saveThrough(running, 10);
  }

  @Test
  void theNotesFollowTheirNodeToAnotherDataFolderAndBack() {
    LogNotes moved = start(copy, 10);
    assertThat(moved.startOf(0, endingAt(10))).isEqualTo(Start.TRUSTED);
    saveThrough(moved, 11);

    LogNotes back = start(first, 10);
    assertThat(back.startOf(0, endingAt(10))).isEqualTo(Start.GUARDED);
    assertThat(back.judge(0, endingAt(10)).state().loss()).isNotNull();
  }

  @Test
  void ofTwoSetsThatDifferNeitherVouches() throws IOException {
    for (Path note : MoreFiles.listFiles(first)) {
      Files.copy(note, copy.resolve(note.getFileName()));
    }
    saveThrough(running, 11);

    assertThat(start(copy, 10).startOf(0, endingAt(10))).isEqualTo(Start.GUARDED);
    assertThat(start(copy, 10).startOf(0, endingAt(10)))
        .as("at the next start")
        .isEqualTo(Start.GUARDED);
  }

  private static LogNotes start(Path folder, long lastIndex) {
    LogNotes notes = new LogNotes(Notes.open(Optional.of(folder), 1));
    notes.compareWith(new LogEnd(RUN, lastIndex), RUN);
    return notes;
  }

  private static void saveThrough(LogNotes notes, long index) {
    notes.synced(index);
    notes.keep(0, LocalDisk.HISTORY, new Note(1, new Position(1, index), true));
  }

  private static StoredReplica endingAt(long index) {
    return StoredReplica.of(LocalDisk.state(index, index));
  }
}
