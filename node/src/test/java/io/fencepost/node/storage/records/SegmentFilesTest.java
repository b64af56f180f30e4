package io.fencepost.node.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentFilesTest {
  @TempDir Path folder;
  private long nowNanos;
  private final SegmentFiles files = new SegmentFiles(() -> nowNanos);

  @Test
  void aRetiredFileIsWrittenAnewOnlyOnceNoSnapshotHasIt() throws IOException {
    Path first = write("first", 600_000);
    Object inode = inodeOf(first);
    Path inSnapshot = Files.createLink(folder.resolve("snapshot"), first);
    files.retire(first);

    assertThat(inodeOf(write("second", 500_000))).isNotEqualTo(inode);
    assertThat(inSnapshot).hasBinaryContent(content(600_000));

    Files.delete(inSnapshot);
    Path third = write("third", 300_001);
    assertThat(inodeOf(third)).isEqualTo(inode);
    assertThat(third).hasBinaryContent(content(300_001));
  }

  @Test
  void aFileThatBothHalvesOfASplitHaveRetiredGoesInTheEnd() throws IOException {
    SegmentFiles ofChild = new SegmentFiles(() -> nowNanos);
    Path shared = write("shared", 1_000);
    ofChild.retire(Files.createLink(folder.resolve("inherited"), shared));
    files.retire(shared);

    for (int minute = 0; minute < 2; minute++) {
      nowNanos += Duration.ofMinutes(1).toNanos();
      files.trim();
      ofChild.trim();
    }

    assertThat(folder).isEmptyDirectory();
  }

  private Path write(String name, int bytes) throws IOException {
    Path file = folder.resolve(name);
    files.write(file, content(bytes), bytes, () -> false);
    return file;
  }

  private static byte[] content(int bytes) {
    byte[] content = new byte[bytes];
    Arrays.fill(content, (byte) (bytes / 100_000));
    return content;
  }

  private static Object inodeOf(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino");
  }
}
