package io.fencepost.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** The input takes the place of a log's first segment, which held three entries. */
class SegmentFuzzTest {
  private static final long STAMP = 0x5eed_5eed_5eed_5eedL;
  private static final long END_INDEX = 4;
  private static final int LENGTH_AT = 8;
  private static final int CHECKSUM_AT = 12;
  private static final byte[] FIRST =
      segmentOf(List.of(new LogBounds(1, 1, 1, 0).toRecord(), entry(1), entry(2), entry(3)));
  private static final byte[] SECOND =
      segmentOf(List.of(new LogBounds(1, END_INDEX, 1, FIRST.length).toRecord()));

  @TempDir static Path folder;

  static Stream<byte[]> seeds() {
    byte[] damaged = FIRST.clone();
    damaged[FIRST.length - 1] ^= 1;
    return Stream.of(FIRST.clone(), damaged);
  }

  /** Only the last segment may end early: that is an old disk, which the restart guard expects. */
  @MethodSource("seeds")
  @FuzzTest
  void aLogHoldsOnlyWhatWasWrittenOrIsCalledDamaged(byte[] first) throws IOException {
    recover(List.of(first), 1);
    recover(List.of(first, SECOND), END_INDEX);
  }

  private static void recover(List<byte[]> segments, long leastNextIndex) throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      Files.delete(file);
    }
    for (int i = 0; i < segments.size(); i++) {
      Files.write(folder.resolve("%010d-%016x.segment".formatted(i + 1, STAMP)), segments.get(i));
    }
    boolean forged = holdsForgery(segments.get(0));
    LogRecovery log;
    try {
      log = new LogRecovery(folder, folder.resolve("absent"));
    } catch (DamagedDataException damaged) {
      return;
    } catch (IOException refused) {
      assertThat(forged).isTrue();
      assertThat(refused).hasMessageContaining("newer version");
      return;
    }
    if (!forged) {
      assertThat(log.index.firstIndex()).isEqualTo(1);
      assertThat(log.index.nextIndex()).isBetween(leastNextIndex, END_INDEX);
      for (long index = 1; index < log.index.nextIndex(); index++) {
        assertThat(segments.get(0)).containsSequence(asWritten(index));
      }
    }
  }

  /**
   * Jazzer watches comparisons, and so can give a record of its own the right checksum. The log's
   * own parser must not be the judge of that, or any damage that it missed would be excused.
   */
  private static boolean holdsForgery(byte[] segment) {
    ByteBuffer bytes = ByteBuffer.wrap(segment);
    for (int at = 0; at + LogRecord.HEADER_BYTES <= segment.length; at++) {
      long end = at + LogRecord.HEADER_BYTES + Integer.toUnsignedLong(bytes.getInt(at + LENGTH_AT));
      if (bytes.getLong(at) == STAMP && end <= segment.length) {
        byte[] record = Arrays.copyOfRange(segment, at, (int) end);
        if (hasRightChecksum(record) && Bytes.indexOf(FIRST, record) < 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasRightChecksum(byte[] record) {
    int from = CHECKSUM_AT + Integer.BYTES;
    CRC32C crc = new CRC32C();
    crc.update(record, from, record.length - from);
    return (int) crc.getValue() == ByteBuffer.wrap(record).getInt(CHECKSUM_AT);
  }

  private static byte[] asWritten(long index) {
    int bytes = entry(index).bytes();
    int start = FIRST.length - (int) (END_INDEX - index) * bytes;
    return Arrays.copyOfRange(FIRST, start, start + bytes);
  }

  private static LogRecord entry(long index) {
    return new LogRecord(LogRecord.DATA, index, 1, ByteBuffer.wrap(new byte[] {(byte) index}));
  }

  /** Each record is a batch of its own. */
  private static byte[] segmentOf(List<LogRecord> records) {
    ByteBuffer bytes = ByteBuffer.allocate(records.stream().mapToInt(LogRecord::bytes).sum());
    for (LogRecord record : records) {
      bytes.put(record.header(STAMP, bytes.position())).put(record.body().duplicate());
    }
    return bytes.array();
  }
}
