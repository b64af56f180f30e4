package io.fencepost.node.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Note;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Start;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogNotesTest {
  private static final ReplicaState.Loss RECALLED = new ReplicaState.Loss(new Position(1, 5));

  private LocalDisk local;
  private Map<Path, ByteString> oldCopy;

  @BeforeEach
  void write(@TempDir Path root) throws IOException {
    local = new LocalDisk(root);
    local.start();
    local.storeEntries(0, 2, 3);
    oldCopy = local.image();
    local.storeEntries(0, 4, 5);
  }

  @AfterEach
  void stop() {
    local.close();
  }

  @Test
  void aNoteVouchesThroughStartsThatNeverOpenItsReplicaUntilTheMachineReboots() throws IOException {
    assertThat(start().start()).isEqualTo(Start.TRUSTED);
    assertThat(start().start()).isEqualTo(Start.TRUSTED);
    local.reboot();
    assertThatItIsGuardedAndNotLost(start());
  }

  @Test
  void failuresOfTheDiskLeaveALogReopenedUnlessItOrTheMachineHasGoneBack() throws IOException {
    local.start().notes().diskFailed();
    NodeDisk waiting = local.start();
    waiting.noteWaiting(0, LocalDisk.HISTORY, new Note(1, new Position(1, 5), false));
    waiting.notes().diskFailed();
    assertThat(start().start()).isEqualTo(Start.REOPENED);

    Notes reverted = local.start().notes();
    reverted.diskFailed();
    reverted.vouchForNothing();
    reverted.diskFailed();
    assertThatItIsGuardedAndNotLost(start());
    local.start().notes().diskFailed();
    assertThatItIsGuardedAndNotLost(start());
  }

  @Test
  void aReplicaBelowItsFloorOrOfAnotherHistoryIsNotVouchedFor() {
    local.start().note(0, LocalDisk.HISTORY, new Note(1, new Position(1, 5), false));
    assertThatItIsGuardedAndNotLost(start());
    local.start().note(0, LocalDisk.HISTORY + 1, new Note(1, new Position(1, 5), true));
    assertThatItIsGuardedAndNotLost(start());
  }

  @Test
  void anOldCopyIsALostDiskEvenIfTheMachineThenReboots() throws IOException {
    local.restore(oldCopy);
    assertThat(start().stored().state().loss()).isEqualTo(RECALLED);
    local.reboot();
    assertThat(start().stored().state().loss()).isEqualTo(RECALLED);
  }

  @Test
  void soIsACopyFromBeforeAnOverride() throws IOException {
    local.start().note(0, LocalDisk.HISTORY + 1, new Note(1, new Position(1, 2), true));
    local.restore(oldCopy);

    assertThat(start().stored().state().loss())
        .as("the loss of a copy from an earlier history")
        .isEqualTo(ReplicaState.Loss.UNBOUNDED);
  }

  @Test
  void notesFromBeforeARunOnTheOtherEngineSayNothing() throws IOException {
    local.restore(oldCopy);
    Notes.open(Optional.of(local.notes), 2);

    assertThatItIsGuardedAndNotLost(start());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskThatIsPutBackIsVouchedForUnlessItsStandInWasSealed(boolean sealed) throws IOException {
    Map<Path, ByteString> own = local.image();
    local.restore(oldCopy);
    NodeDisk standIn = local.start();
    standIn.noteWaiting(0, LocalDisk.HISTORY, new Note(1, new Position(1, 3), false));
    if (sealed) {
      standIn.noteSeal(0);
    }

    local.restore(own);

    assertThat(start().start()).isEqualTo(sealed ? Start.GUARDED : Start.TRUSTED);
  }

  @Test
  void startsThatAreCutShortDoNotMakeASoundLogLookOld() {
    assertThat(startAfterFailingAtEachStep().stored().state().loss()).isNull();
  }

  @Test
  void startsThatAreCutShortDoNotHideAnOldCopy() throws IOException {
    local.restore(oldCopy);
    assertThat(startAfterFailingAtEachStep().stored().state().loss()).isEqualTo(RECALLED);
  }

  @Test
  void aNoteThatMissedARunNeverVouchesAgain() throws IOException {
    local.close();
    Path away = Files.move(local.notes, local.notes.resolveSibling("away"));
    local.start();
    local.storeEntries(0, 6, 6);
    local.close();
    Files.move(away, local.notes);

    assertThatItIsGuardedAndNotLost(start());
    assertThatItIsGuardedAndNotLost(start());
  }

  @Test
  void norDoesOneWithoutTheNoteOfItsLog() throws IOException {
    local.restore(oldCopy);
    Files.delete(local.notes.resolve("log"));

    assertThatItIsGuardedAndNotLost(start());
    assertThatItIsGuardedAndNotLost(start());
  }

  private Found startAfterFailingAtEachStep() {
    for (int step = 1; ; step++) {
      local.changesLeft.set(step);
      try {
        Found found = start();
        assertThat(step).isGreaterThan(8);
        return found;
      } catch (UncheckedIOException cutShort) {
        assertThat(cutShort).hasMessageContaining("No space");
      }
    }
  }

  private Found start() {
    return requireNonNull(local.start().found().get(0));
  }

  private static void assertThatItIsGuardedAndNotLost(Found found) {
    assertThat(found.start()).isEqualTo(Start.GUARDED);
    assertThat(found.stored().state().loss()).isNull();
  }
}
