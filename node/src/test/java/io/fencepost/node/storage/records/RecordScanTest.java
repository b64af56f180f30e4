package io.fencepost.node.storage.records;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.KeyHash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordScanTest {
  private static final List<byte[]> KEYS =
      IntStream.range(0, 5_000)
          .mapToObj(number -> number < 50 ? ofTheSharedHash(number) : key(number))
          .sorted(
              Comparator.comparingLong(RecordScanTest::hashOf)
                  .thenComparing(Arrays::compareUnsigned))
          .toList();

  @TempDir Path root;

  @Test
  void aScanMeetsEachKeyOnceAndInOrderWhileRowsMove() throws IOException {
    try (RecordFiles records = filled()) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> IntStream.range(1, 20).forEach(v -> write(records, v)));
      do {
        assertThat(scan(records, 0, KeyHash.SPACE).toArray()).isEqualTo(KEYS.toArray());
      } while (!writer.isDone());
      writer.join();
    }
  }

  @Test
  void aScanKeepsToItsBoundsAndToItsHalfOfASplit() throws IOException {
    long at = hashOf(KEYS.get(3_000));
    try (RecordFiles lower = filled();
        RecordFiles upper = lower.split(at, Files.createDirectory(root.resolve("upper"))).join()) {
      assertThat(scan(lower, hashOf(KEYS.get(7)), KeyHash.SPACE).toArray())
          .isEqualTo(KEYS.subList(7, 3_000).toArray());
      assertThat(scan(upper, 0, hashOf(KEYS.get(4_990))).toArray())
          .isEqualTo(KEYS.subList(3_000, 4_990).toArray());
      assertThat(scan(lower, at, KeyHash.SPACE)).isEmpty();
      assertThat(lower.scan(0, at, (key, value) -> false)).isFalse();
    }
  }

  private RecordFiles filled() throws IOException {
    RecordFiles records =
        new RecordFiles(Files.createDirectory(root.resolve("all")), Ranges.ALL, Commons.SHARED);
    write(records, 0);
    return records;
  }

  private static void write(RecordFiles records, int baseVersion) {
    for (byte[] key : KEYS) {
      byte[] value = Arrays.copyOf(key, 1_000);
      records.amend(key, baseVersion, baseVersion + 1, value, joined -> value);
    }
  }

  private static List<byte[]> scan(RecordFiles records, long from, long until) {
    List<byte[]> met = new ArrayList<>();
    records.scan(
        from,
        until,
        (key, value) -> Arrays.equals(Arrays.copyOf(value, key.length), key) && met.add(key));
    return met;
  }

  private static byte[] key(int number) {
    return ("patient/" + number).getBytes(UTF_8);
  }

  /** Whatever ends in its own CRC has the same CRC. */
  private static byte[] ofTheSharedHash(int number) {
    byte[] key = key(number);
    ByteBuffer longer = ByteBuffer.allocate(key.length + Integer.BYTES).order(LITTLE_ENDIAN);
    return longer.put(key).putInt((int) hashOf(key)).array();
  }

  private static long hashOf(byte[] key) {
    return Fingerprint.of(key, 0, key.length).keyHash();
  }
}
