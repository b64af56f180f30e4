package io.fencepost.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotsTest {
  @TempDir Path root;
  private final Snapshots snapshots =
      new Snapshots(group -> NodeDisk.folderOf(root.resolve("data"), group));

  @ParameterizedTest
  @ValueSource(strings = {"image", "file-list", "1.sst"})
  void aFileThatIsChangedCutShortOrMissingIsDamage(String name) throws IOException {
    Path kept = keep(0, 5);
    Path file = kept.resolve(name);
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      Files.write(file, Arrays.copyOf(sound, at));
      assertThatItIsDamaged(kept);
      if (!name.endsWith(".sst")) {
        byte[] changed = sound.clone();
        changed[at] ^= (byte) (1 << (at % Byte.SIZE));
        Files.write(file, changed);
        assertThatItIsDamaged(kept);
      }
    }
    Files.delete(file);
    assertThatItIsDamaged(kept);
  }

  @Test
  void oneSnapshotDoesNotPassForAnother() throws IOException {
    assertThatItIsDamaged(snapshots.folderOf(0, 0, 6));
    assertThatItIsDamaged(Files.move(keep(0, 5), snapshots.folderOf(0, 0, 6)));
  }

  @Test
  void linksToOneSnapshotCanBeginAnotherHistory() throws IOException {
    Path first = keep(0, 5);
    Path draft = snapshots.draft(0);
    for (Path file : MoreFiles.listFiles(first)) {
      Files.createLink(draft.resolve(file.getFileName()), file);
    }
    snapshots.keep(0, 3, 1, draft);
    snapshots.verify(first);

    snapshots.discardBefore(0, 0, Long.MAX_VALUE);
    assertThat(MoreFiles.listFiles(first.resolveSibling("."))).hasSize(1);
    snapshots.verify(snapshots.folderOf(0, 3, 1));
  }

  @Test
  void aNewCopyReplacesARottenOne() throws IOException {
    Files.writeString(keep(0, 5).resolve("image"), "rot");
    assertThat(keep(0, 5).resolve("image")).hasContent("the image");
  }

  @Test
  void aRenewalThatACrashCutShortLeavesTheFormerSnapshot() throws IOException {
    Path kept = keep(0, 5);
    Files.move(kept, kept.resolveSibling("former-" + kept.getFileName()));

    snapshots.deleteDrafts(0);

    snapshots.verify(kept);
    assertThat(MoreFiles.listFiles(kept.resolveSibling("."))).hasSize(1);
  }

  @Test
  void aStartDeletesDraftsAlsoOfGroupsThatTheLogDoesNotKnow() throws IOException {
    Path draft = snapshots.draft(4);
    try (LocalDisk local = new LocalDisk(root)) {
      local.start();
    }
    assertThat(draft).doesNotExist();
  }

  private Path keep(long history, long index) throws IOException {
    Path draft = snapshots.draft(0);
    Files.writeString(draft.resolve("image"), "the image");
    Files.writeString(draft.resolve("1.sst"), "a table");
    snapshots.keep(0, history, index, draft);
    snapshots.verify(snapshots.folderOf(0, history, index));
    return snapshots.folderOf(0, history, index);
  }

  private void assertThatItIsDamaged(Path snapshot) {
    assertThatThrownBy(() -> snapshots.verify(snapshot)).isInstanceOf(DamagedDataException.class);
  }
}
