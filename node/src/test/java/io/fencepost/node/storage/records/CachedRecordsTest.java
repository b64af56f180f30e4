package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.node.storage.memory.RecordMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachedRecordsTest {
  private static final int KEYS = 200;

  @TempDir Path root;

  @AutoClose
  private final RecordCommons commons =
      new RecordCommons(24 << 20, new RecordMemory(32 << 20, () -> true));

  @Test
  void aColdRecordIsReadFromTheFilesOnceAndThenKeptUpToDate() throws IOException {
    try (RecordFiles records = cold()) {
      assertThat(records.getIfInMemory(key(KEYS))).isEmpty();
      append(records, 0, 2);
      assertThat(records.getIfInMemory(key(0))).isNull();

      assertThat(records.get(key(0))).containsExactly(1, 2);
      assertThat(records.getIfInMemory(key(0))).containsExactly(1, 2);
      records.snapshot(newFolder()).join();
      assertThat(records.getIfInMemory(key(0))).containsExactly(1, 2);
    }
  }

  /**
   * Every other key folds, which lets the rest be read after their rows are made but not indexed.
   */
  @Test
  void aRecordThatIsCachedJustAsTheWriterPassesItDoesNotHideTheChange() throws IOException {
    try (RecordFiles records = cold()) {
      int[] folds = {0};
      UnaryOperator<byte[]> readOthers =
          joined -> {
            for (int key = 0; folds[0] == KEYS / 2 - 1 && key < KEYS; key += 2) {
              records.get(key(key));
            }
            folds[0]++;
            return joined;
          };
      for (int key = 0; key < KEYS; key += 2) {
        append(records, key, 2);
        records.amend(key(key + 1), 1, 2, new byte[5_000], readOthers);
      }
      records.snapshot(newFolder()).join();

      assertThat(folds).containsExactly(KEYS / 2);
      // A reader is the first to meet half of the stale entries, and the writer the others.
      for (int key = 0; key < KEYS; key += 4) {
        assertThat(records.get(key(key))).containsExactly(1, 2);
        append(records, key + 2, 3);
      }
      records.snapshot(newFolder()).join();
      for (int key = 2; key < KEYS; key += 4) {
        assertThat(records.get(key(key)))
            .as("the record after a stale entry")
            .containsExactly(1, 2, 3);
      }
    }
  }

  @Test
  void aClosedStoreDoesNotSayThatARecordIsMissing() throws IOException {
    RecordFiles records = cold();
    records.close();

    assertThatThrownBy(() -> records.get(key(0))).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> records.getIfInMemory(key(0)))
        .isInstanceOf(IllegalStateException.class);
  }

  private RecordFiles cold() throws IOException {
    Path snapshot = newFolder();
    try (RecordFiles first = new RecordFiles(newFolder(), Ranges.ALL, commons)) {
      for (int key = 0; key < KEYS; key++) {
        append(first, key, 1);
      }
      List<String> names = first.snapshot(snapshot).join();
      RecordFiles loaded = new RecordFiles(newFolder(), Ranges.ALL, commons);
      loaded.load(names.stream().map(snapshot::resolve).toList());
      return loaded;
    }
  }

  private static void append(RecordFiles records, int key, int version) {
    assertThat(
            records.amend(key(key), version - 1, version, new byte[] {(byte) version}, all -> all))
        .isTrue();
  }

  private static byte[] key(int key) {
    return ("patient/" + key).getBytes(UTF_8);
  }

  private Path newFolder() throws IOException {
    return Files.createTempDirectory(root, "");
  }
}
