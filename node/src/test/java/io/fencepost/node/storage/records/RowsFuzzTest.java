package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.primitives.Bytes;
import io.fencepost.node.base.DamagedDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.provider.MethodSource;

class RowsFuzzTest {
  private static final byte[] KEY = "patient/1".getBytes(UTF_8);
  private static final int FOLLOWS_AT = 11;
  private static final int KEY_AT = Rows.HEADER_BYTES;

  static Stream<byte[]> seeds() {
    byte[] row = rowOf(KEY, "{}".getBytes(UTF_8));
    byte[] change = withGoodChecksum(ByteBuffer.wrap(row.clone()).putLong(FOLLOWS_AT, 1).array());
    return Stream.of(
        row, change, Bytes.concat(rowOf(new byte[1], new byte[40]), row), new byte[32]);
  }

  @MethodSource("seeds")
  @FuzzTest
  void aFileIsWholeRowsOrIsCalledDamaged(byte[] file) throws IOException {
    readThrough(file);
    readThrough(withGoodChecksum(file));
  }

  private static void readThrough(byte[] file) throws IOException {
    AtomicInteger end = new AtomicInteger();
    try {
      RowFile.read(
          new ByteArrayInputStream(file),
          (rows, offset, length, offsetInFile) -> {
            assertThat(offsetInFile).isEqualTo(end.getAndAdd(length));
            checkRow(Arrays.copyOfRange(rows, offset, offset + length));
          });
      assertThat(end).hasValue(file.length);
    } catch (DamagedDataException damaged) {
      assertThat(damaged).hasMessageContaining("checksum");
    }
  }

  private static void checkRow(byte[] row) {
    int keyBytes = ByteBuffer.wrap(row).getShort(Integer.BYTES);
    byte[] key = Arrays.copyOfRange(row, KEY_AT, KEY_AT + keyBytes);
    if (ByteBuffer.wrap(row).getLong(FOLLOWS_AT) != 0) {
      assertThatThrownBy(() -> Rows.joinValues(row, key, Rows.version(row, 0)))
          .isInstanceOf(DamagedDataException.class);
      checkRow(withGoodChecksum(ByteBuffer.wrap(row).putLong(FOLLOWS_AT, 0).array()));
      return;
    }
    byte[] value = Rows.joinValues(row.clone(), key, Rows.version(row, 0)).take();
    assertThat(Rows.fingerprint(row, 0)).isEqualTo(Fingerprint.of(key, 0, key.length));
    assertThat(rowOf(key, value)).hasSameSizeAs(row);
    assertThat(row).containsSequence(Bytes.concat(new byte[] {row[KEY_AT - 1]}, key, value));
  }

  /** Takes the file for one row, so that the fuzzer gets past the checksum to the lengths. */
  private static byte[] withGoodChecksum(byte[] file) {
    byte[] row = Arrays.copyOf(file, Math.max(file.length, Integer.BYTES));
    CRC32C crc = new CRC32C();
    crc.update(row, Integer.BYTES, row.length - Integer.BYTES);
    return ByteBuffer.wrap(row).putInt((int) crc.getValue()).array();
  }

  private static byte[] rowOf(byte[] key, byte[] value) {
    Rows.Row row = new Rows.Row(key, 0, 0, 1, value);
    byte[] bytes = new byte[row.length()];
    Rows.write(bytes, 0, row);
    return bytes;
  }
}
