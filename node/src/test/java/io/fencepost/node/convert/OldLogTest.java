package io.fencepost.node.convert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.protocol.Charter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log in three files that was cut at both ends, as a crash leaves it. */
class OldLogTest {
  @TempDir Path root;
  private List<Path> files;
  private Path note;
  private byte[] noteBeforeLastBatch;

  @BeforeEach
  void writeAndCrash() throws IOException {
    OldFiles old = new OldFiles(root).logFrom(1).entry(1, "covered").entry(1, "a");
    old.nextFile().entry(1, "replaced").keep(2, 3).nextFile().entry(2, "b");
    note = root.resolve("log-end");
    noteBeforeLastBatch = Files.readAllBytes(note);
    old.entry(2, "c");
    files = MoreFiles.listFiles(root.resolve("log")).stream().sorted().toList();
  }

  @Test
  void aFileThatIsChangedCutShortOrMissingIsDamageAndIsLeftAsItIs() throws IOException {
    for (Path file : files) {
      byte[] sound = Files.readAllBytes(file);
      for (int offset = 0; offset < sound.length; offset++) {
        for (byte[] harmed : List.of(flipped(sound, offset), Arrays.copyOf(sound, offset))) {
          Files.write(file, harmed);
          assertThatThrownBy(this::entries).isInstanceOf(DamagedDataException.class);
          assertThat(file).hasBinaryContent(harmed);
        }
      }
      Files.delete(file);
      assertThatThrownBy(this::entries).isInstanceOf(DamagedDataException.class);
      Files.write(file, sound);
    }
    assertThat(entries()).containsExactly("a", "b", "c");
  }

  @Test
  void aBatchThatWasNeverSyncedMayBeTorn() throws IOException {
    Files.write(note, noteBeforeLastBatch);
    byte[] last = Files.readAllBytes(files.get(2));
    Files.write(files.get(2), flipped(last, last.length - 1));
    assertThat(entries()).containsExactly("a", "b");
  }

  @Test
  void aTornOrMissingNoteCostsNothing() throws IOException {
    for (int offset = 0; offset < noteBeforeLastBatch.length; offset++) {
      Files.write(note, flipped(noteBeforeLastBatch, offset));
      assertThat(entries()).containsExactly("a", "b", "c");
    }
    Files.delete(note);
    assertThat(entries()).containsExactly("a", "b", "c");
  }

  private static byte[] flipped(byte[] sound, int offset) {
    byte[] bytes = sound.clone();
    bytes[offset] ^= (byte) (1 << (offset % Byte.SIZE));
    return bytes;
  }

  private List<String> entries() throws IOException {
    try (OldLog log = new OldLog(root, new Names(Charter.getDefaultInstance()))) {
      List<String> entries = new ArrayList<>();
      for (long index = log.firstIndex(); log.contains(index); index++) {
        entries.add(log.read(index).command().toStringUtf8());
      }
      return entries;
    }
  }
}
