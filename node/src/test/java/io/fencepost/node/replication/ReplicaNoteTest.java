package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.disk.Notes;
import io.fencepost.node.replication.RestartGuard.Standing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaNoteTest {
  private static final long NODE = 5;
  private static final long VOTED_IN_THREE = 7;
  private static final Standing STANDING = new Standing(new Mark(2, 2, 4), 4, 0);

  @TempDir Path memory;
  private Path folder;
  private Notes notes;
  private ReplicaNote running;

  @BeforeEach
  void run() throws IOException {
    useDataFolder("first");
    notes = Notes.open(Optional.of(folder), NODE);
    running = onDisk(notes, VOTED_IN_THREE, 10);
    running.floorWillBe(STANDING);
  }

  @Test
  void itVouchesForTheSameDiskAgainAndAgain() {
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).contains(STANDING);
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).contains(STANDING);
  }

  @Test
  void aDiskThatLacksAnEntryOrOnlyTheVoteIsOld() {
    assertOld(restartOn(VOTED_IN_THREE, 9));
    assertOld(restartOn(VOTED_IN_THREE - 1, 10));
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).as("the right disk, put back").isPresent();
  }

  @Test
  void aCrashInMidChangeMayLeaveAnythingBetween() {
    running.logWillEndAt(entry(14));
    running.ballotWillBe(VOTED_IN_THREE + 1);
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).isPresent();
    assertThat(restartOn(VOTED_IN_THREE + 1, 12).vouch()).isPresent();
    assertThat(restartOn(VOTED_IN_THREE + 1, 14).vouch()).isPresent();
  }

  @Test
  void aLogThatWasBeingCutIsNotOld() {
    running.logWillEndAt(entry(8));
    assertThat(restartOn(VOTED_IN_THREE, 8).vouch()).isPresent();
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).isPresent();
    assertThat(restartOn(VOTED_IN_THREE, 7).showsOldDisk()).isTrue();
  }

  @Test
  void aDiskThatRanWithoutTheNoteEndsIt() {
    ReplicaNote ahead = restartOn(VOTED_IN_THREE, 11);
    assertThat(ahead.showsOldDisk()).isFalse();
    assertThat(ahead.vouch()).isEmpty();
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).as("a copy that matches it").isEmpty();
  }

  @Test
  void afterAFailedSyncItVouchesForNothingButStillShowsAnOldDisk() {
    notes.vouchForNothing();
    running.logEndsAt(entry(10));
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).isEmpty();
    assertOld(restartOn(VOTED_IN_THREE, 9));
  }

  @Test
  void withoutTheEchoesItVouchesForNothing() throws IOException {
    Files.delete(folder.resolve("node"));
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).isEmpty();
  }

  @Test
  void anotherClusterAtTheSamePathSeesNoNote() {
    assertThat(onDisk(Notes.open(Optional.of(folder), NODE + 1), 1, 1).showsOldDisk()).isFalse();
    assertThat(onDisk(Notes.open(Optional.of(folder), NODE + 1), VOTED_IN_THREE, 10).vouch())
        .isEmpty();
  }

  @Test
  void aWriteThatIsTornAnywhereLeavesTheOneBefore() throws IOException {
    Path file = folder.resolve("group-0");
    running.logWillEndAt(entry(11));
    byte[] before = Files.readAllBytes(file);
    running.logEndsAt(entry(11));
    byte[] after = Files.readAllBytes(file);
    for (int written = 0; written <= after.length; written++) {
      byte[] torn = before.clone();
      System.arraycopy(after, 0, torn, 0, written);
      Files.write(file, torn);
      assertThat(restartOn(VOTED_IN_THREE, 11).vouch()).isPresent();
    }
  }

  @Test
  void aNoteThatCannotBeWrittenIsNotLeftBehind() throws IOException {
    Files.createDirectory(folder.resolve("group-0.new"));
    ReplicaNote second = restartOn(VOTED_IN_THREE, 10);
    second.floorWillBe(STANDING);
    second.logEndsAt(entry(20));
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).isEmpty();
  }

  @Test
  void theNotesFollowTheirNodeToAnotherDataFolderAndBack() throws IOException {
    useDataFolder("copy");
    ReplicaNote moved = restartOn(VOTED_IN_THREE, 10);
    assertThat(moved.vouch()).contains(STANDING);
    moved.floorWillBe(STANDING);
    moved.logEndsAt(entry(11));

    useDataFolder("first");
    assertThat(restartOn(VOTED_IN_THREE, 10).showsOldDisk()).isTrue();
  }

  @Test
  void ofTwoSetsThatDifferNeitherVouches() throws IOException {
    Path first = folder;
    useDataFolder("copy");
    for (String note : List.of("node", "group-0")) {
      Files.copy(first.resolve(note), folder.resolve(note));
    }
    running.logEndsAt(entry(11));

    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).isEmpty();
    assertThat(restartOn(VOTED_IN_THREE, 10).vouch()).as("at the next start").isEmpty();
  }

  @Test
  void aGroupWasNeverHeldOnlyIfItIsNewerThanTheListAndHasHadNoFloor() {
    HeldGroups groups = new HeldGroups(notes);
    assertThat(groups.hasNeverHeld(4)).as("before the list is begun").isFalse();
    new ReplicaNote(notes, groups, 5).floorWillBe(STANDING);
    groups.beginAbove(2);
    new ReplicaNote(notes, groups, 3).floorWillBe(STANDING);
    assertThat(neverHeldAfterARestart()).containsExactly(4);

    Notes.open(Optional.of(folder), NODE).vouchForNothing();
    assertThat(neverHeldAfterARestart()).isEmpty();
  }

  private IntStream neverHeldAfterARestart() {
    return IntStream.rangeClosed(0, 5)
        .filter(new HeldGroups(Notes.open(Optional.of(folder), NODE))::hasNeverHeld);
  }

  private void useDataFolder(String name) throws IOException {
    folder = Files.createDirectories(memory.resolve(name));
  }

  private static void assertOld(ReplicaNote note) {
    assertThat(note.showsOldDisk()).isTrue();
    assertThat(note.vouch()).isEmpty();
    assertThat(note.recalled()).isEqualTo(new Mark(3, 3, 10));
  }

  private ReplicaNote restartOn(long ballot, long lastIndex) {
    return onDisk(Notes.open(Optional.of(folder), NODE), ballot, lastIndex);
  }

  private static ReplicaNote onDisk(Notes notes, long ballot, long lastIndex) {
    ReplicaNote note = ReplicaNote.of(notes, 0);
    note.ballotIs(ballot);
    note.logEndsAt(entry(lastIndex));
    return note;
  }

  private static Mark entry(long index) {
    return new Mark(0, 3, index);
  }
}
