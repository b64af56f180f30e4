package io.fencepost.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NoteFileTest {
  private static final long OWNER = 7;

  @TempDir Path folder;

  @Test
  void aWriteThatIsTornAnywhereLeavesTheOneBefore() throws IOException {
    Path file = folder.resolve("note");
    NoteFile running = open(OWNER);
    running.write(1, 10);
    running.write(2, 20);
    byte[] before = Files.readAllBytes(file);
    running.write(3, 30);
    byte[] after = Files.readAllBytes(file);
    for (int written = 0; written <= after.length; written++) {
      byte[] torn = before.clone();
      System.arraycopy(after, 0, torn, 0, written);
      Files.write(file, torn);
      long write = Arrays.equals(torn, after) ? 3 : 2;
      assertThat(open(OWNER).read().orElseThrow()).containsExactly(write, 10 * write);
    }
  }

  @Test
  void anotherClusterAtTheSamePathSeesNoNote() {
    open(OWNER).write(1, 10);
    assertThat(open(OWNER + 1).read()).isEmpty();
  }

  @Test
  void aNoteThatCannotBeWrittenIsNotLeftBehind() throws IOException {
    open(OWNER).write(1, 10);
    Files.createDirectory(folder.resolve("note.new"));
    open(OWNER).write(2, 20);
    assertThat(open(OWNER).read()).isEmpty();
  }

  @Test
  void withoutTheNoteOfTheEchoesNoOtherVouches() throws IOException {
    long epoch = Notes.open(Optional.of(folder), OWNER).epoch();
    assertThat(Notes.open(Optional.of(folder), OWNER).epoch()).isEqualTo(epoch);
    Files.delete(folder.resolve("node"));
    assertThat(Notes.open(Optional.of(folder), OWNER).epoch()).isNotEqualTo(epoch);
  }

  private NoteFile open(long owner) {
    return new NoteFile(folder.resolve("note"), owner, 2);
  }
}
