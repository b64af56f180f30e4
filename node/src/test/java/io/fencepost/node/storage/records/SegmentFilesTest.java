package io.fencepost.node.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentFilesTest {
  @TempDir Path folder;
  private long nowNanos;
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final SegmentFiles files =
      new SegmentFiles(() -> nowNanos, (task, millis) -> timers.add(task));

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
    Path shared = write("shared", 1_000);
    files.retire(Files.createLink(folder.resolve("inherited"), shared));
    files.retire(shared);

    for (int minute = 0; minute < 3; minute++) {
      nowNanos += Duration.ofMinutes(1).toNanos();
      timers.remove().run();
    }

    assertThat(folder).isEmptyDirectory();
    assertThat(timers).as("timers while there is no spare").isEmpty();
  }

  private Path write(String name, int bytes) throws IOException {
    Path file = folder.resolve(name);
    Appender out = new Appender(new Segment(1, file), files, new WriteBack(Runnable::run), bytes);
    out.appendCopy(content(bytes), 0, bytes);
    out.finish(/* urgent= */ false);
    out.segment.close();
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
