package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.LogBounds;
import io.fencepost.node.convert.LogRecord;
import io.fencepost.node.convert.LogRecovery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The log's files, against a list in memory. */
class SegmentLogTest {
  private record Content(long firstIndex, List<LogRecord> entries) {
    long nextIndex() {
      return firstIndex + entries.size();
    }

    Content plus(List<LogRecord> more) {
      List<LogRecord> all = new ArrayList<>(entries);
      all.addAll(more);
      return new Content(firstIndex, all);
    }

    Content within(long from, long until) {
      return new Content(
          from, entries.stream().filter(e -> e.index() >= from && e.index() < until).toList());
    }
  }

  @TempDir Path folder;
  private final Random random = new Random(0);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPowerLossLeavesAllThatWasSyncedAndNothingThatWasCut(long seed) throws IOException {
    random.setSeed(seed);
    SegmentLog log = open();
    Content model = new Content(1, List.of());
    for (int step = 0; step < 80; step++) {
      boolean losesPower = random.nextInt(4) == 0;
      Map<Path, byte[]> before = losesPower ? LogFiles.image(folder) : Map.of();
      List<Content> stages = change(log, model);
      model = stages.get(stages.size() - 1);
      assertThat(contentOf(log)).isEqualTo(model);
      if (losesPower) {
        Map<Path, byte[]> after = LogFiles.image(folder);
        boolean synced = random.nextInt(4) == 0;
        log.close();
        LogFiles.restore(folder, synced ? after : LogFiles.tear(before, after, random));
        log = open();
        Content found = contentOf(log);
        assertThat(found).isIn(synced ? List.of(model) : stages);
        model = found;
      }
    }
    log.close();
    assertThat(reopened()).isEqualTo(model);
  }

  /** Makes a change, and returns each state that the log passes through. */
  private List<Content> change(SegmentLog log, Content model) throws IOException {
    List<Content> stages = new ArrayList<>(List.of(model));
    int dice = random.nextInt(20);
    if (dice < 15) {
      List<LogRecord> batch = new ArrayList<>();
      for (int count = 1 + random.nextInt(5); batch.size() < count; ) {
        batch.add(entry(model.nextIndex() + batch.size(), anyLength()));
        stages.add(model.plus(batch));
      }
      log.append(batch);
      return stages;
    }
    long inside = random.nextLong(model.firstIndex(), model.nextIndex() + 1);
    long anywhere = random.nextLong(1, model.nextIndex() + 20);
    long from = dice < 17 ? inside : dice < 19 ? model.firstIndex() : anywhere;
    long until = dice < 17 ? model.nextIndex() : dice < 19 ? inside : anywhere;
    log.keep(from, until);
    stages.add(model.within(from, until));
    return stages;
  }

  /** Many are of one length, so that a new record often ends just where a stale one begins. */
  private int anyLength() {
    int dice = random.nextInt(100);
    return dice < 50 ? 3_000 : dice < 70 ? random.nextInt(50) : dice < 99 ? 40_000 : 1_200_000;
  }

  @Test
  void anyFlippedBitBeforeTheTailIsDamage() throws IOException {
    SegmentLog log = open();
    fill(log, 40, 20_000);
    log.keep(1, 30);
    fill(log, 200, 10);
    log.close();
    Map<Path, byte[]> sound = LogFiles.image(folder);
    List<Path> files = LogFiles.inUse(folder);
    assertThat(files).hasSizeGreaterThan(2);
    for (int round = 0; round < 150; round++) {
      Path file = files.get(round % files.size());
      int end = LogFiles.endOfRecords(file);
      if (file.equals(files.get(files.size() - 1))) {
        end -= new LogBounds(0, 0, 0, 0).toRecord().bytes();
      }
      int near = random.nextInt(100);
      int offset = new int[] {near, end - 1 - near, random.nextInt(end)}[random.nextInt(3)];
      LogFiles.flipBit(file, offset);
      assertThatThrownBy(this::open, "%s at %s", file, offset)
          .isInstanceOf(DamagedDataException.class);
      Files.write(file, requireNonNull(sound.get(file)));
    }
    assertThat(reopened().nextIndex()).isEqualTo(230);
  }

  @Test
  void anyMissingFileIsDamage() throws IOException {
    SegmentLog log = open();
    fill(log, 40, 20_000);
    log.close();
    Map<Path, byte[]> sound = LogFiles.image(folder);
    for (Path file : LogFiles.inUse(folder)) {
      Files.delete(file);
      assertThatThrownBy(this::open).isInstanceOf(DamagedDataException.class);
      LogFiles.restore(folder, sound);
    }
  }

  @Test
  void damageThatComesLaterIsFoundOnReading() throws IOException {
    SegmentLog log = open();
    fill(log, 100, 1_000);
    LogFiles.flipBit(LogFiles.inUse(folder).get(0), 500);
    assertThatThrownBy(() -> log.read(1)).isInstanceOf(DamagedDataException.class);
    log.close();
  }

  @Test
  void anInterruptedReaderHarmsNobody() throws IOException {
    SegmentLog log = open();
    fill(log, 100, 1_000);
    Thread.currentThread().interrupt();
    assertThat(log.read(1)).isNotNull();
    assertThat(Thread.interrupted()).isTrue();
    assertThat(contentOf(log).entries()).hasSize(100);
    log.close();
  }

  @Test
  void aLogThatIsCutRegularlyReusesItsFiles() throws IOException {
    SegmentLog log = open();
    Set<Object> filesEverSeen = new HashSet<>();
    for (int round = 0; round < 40; round++) {
      long previousEnd = log.nextIndex();
      fill(log, 10, 50_000);
      log.keep(previousEnd, log.nextIndex());
      for (Path file : LogFiles.all(folder)) {
        filesEverSeen.add(Files.getAttribute(file, "fileKey"));
      }
    }
    log.close();
    assertThat(filesEverSeen).hasSizeLessThan(12);
    assertThat(bytesOnDisk()).isLessThan(10 << 20);
  }

  @Test
  void restartsDoNotEatTheDisk() throws IOException {
    for (int start = 0; start < 20; start++) {
      SegmentLog log = open();
      fill(log, 1, 10);
      log.close();
    }
    assertThat(bytesOnDisk()).isLessThan(1 << 20);
    assertThat(reopened().entries()).hasSize(20);
  }

  private long bytesOnDisk() throws IOException {
    return LogFiles.all(folder).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private SegmentLog open() throws IOException {
    return new SegmentLog(folder, new LogRecovery(folder, folder.resolve("absent")), Runnable::run);
  }

  private Content reopened() throws IOException {
    SegmentLog log = open();
    Content content = contentOf(log);
    log.close();
    return content;
  }

  private void fill(SegmentLog log, int entries, int length) throws IOException {
    for (int i = 0; i < entries; i++) {
      log.append(List.of(entry(log.nextIndex(), length)));
    }
  }

  private LogRecord entry(long index, int length) {
    byte[] body = new byte[length];
    random.nextBytes(body);
    return new LogRecord(LogRecord.DATA, index, random.nextInt(1_000), ByteBuffer.wrap(body));
  }

  private static Content contentOf(SegmentLog log) throws IOException {
    List<LogRecord> entries = new ArrayList<>();
    for (long index = log.firstIndex(); index < log.nextIndex(); index++) {
      entries.add(requireNonNull(log.read(index)));
    }
    assertThat(log.read(log.firstIndex() - 1)).isNull();
    assertThat(log.read(log.nextIndex())).isNull();
    return new Content(log.firstIndex(), entries);
  }
}
