package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pruning drops every x here. Each record is a chain of rows that lie in different files. */
class PruningTest {
  private static final int KEYS = 1_000;
  private static final UnaryOperator<byte[]> WITHOUT_X =
      value -> new String(value, UTF_8).replace("x", "").getBytes(UTF_8);

  @TempDir Path root;

  @Test
  void idleRecordsShrinkAndKeepTheirChainsWhileOthersAreWritten() throws IOException {
    try (RecordFiles records = new RecordFiles(folder("live"), Ranges.ALL, Commons.SHARED)) {
      append(records, 1, "a" + "x".repeat(20_000));
      append(records, 2, "b");

      records.prune(WITHOUT_X);
      append(records, 3, "c");

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> records.wantsSnapshot() && records.bytes() < 1_000_000);
      Path snapshot = folder("snapshot");
      List<String> names = records.snapshot(snapshot).join();
      try (RecordFiles loaded = new RecordFiles(folder("loaded"), Ranges.ALL, Commons.SHARED)) {
        loaded.load(names.stream().map(snapshot::resolve).toList());
        for (int key = 0; key < KEYS; key++) {
          assertThat(records.get(key(key))).asString(UTF_8).isEqualTo("abc");
          assertThat(loaded.get(key(key))).asString(UTF_8).isEqualTo("abc");
        }
      }
    }
  }

  @Test
  void filesThatAreWhollyLiveAreRewrittenOnRequestWhileOthersAreWritten() throws IOException {
    String large = "a".repeat(20_000);
    Path live = folder("live");
    try (RecordFiles records = new RecordFiles(live, Ranges.ALL, Commons.SHARED)) {
      append(records, 1, large);
      append(records, 2, "b");
      records.settle().join();
      Set<Path> old = Set.copyOf(MoreFiles.listFiles(live));
      assertThat(old).hasSizeGreaterThan(2);

      records.rewrite(old);
      append(records, 3, "c");

      await().atMost(Duration.ofMinutes(1)).until(() -> old.stream().noneMatch(Files::exists));
      Path snapshot = folder("snapshot");
      List<String> names = records.snapshot(snapshot).join();
      try (RecordFiles loaded = new RecordFiles(folder("loaded"), Ranges.ALL, Commons.SHARED)) {
        loaded.load(names.stream().map(snapshot::resolve).toList());
        for (int key = 0; key < KEYS; key++) {
          assertThat(records.get(key(key))).asString(UTF_8).isEqualTo(large + "bc");
          assertThat(loaded.get(key(key))).asString(UTF_8).isEqualTo(large + "bc");
        }
      }
    }
  }

  private static void append(RecordFiles records, int version, String change) {
    for (int key = 0; key < KEYS; key++) {
      assertThat(records.amend(key(key), version - 1, version, change.getBytes(UTF_8), WITHOUT_X))
          .isTrue();
    }
  }

  private static byte[] key(int number) {
    return ("patient/" + number).getBytes(UTF_8);
  }

  private Path folder(String name) throws IOException {
    return Files.createDirectory(root.resolve(name));
  }
}
