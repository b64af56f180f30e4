package io.fencepost.node.convert;

import static java.nio.file.StandardOpenOption.WRITE;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.SyncedEnd.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the whole log at a start, and tells a torn tail from damage.
 *
 * <p>A batch is written only once the one before it is synced, so a power loss can tear the last
 * batch alone, in any pattern. A bad record is therefore damage if a record of a later batch
 * follows it, or if {@link SyncedEnd} lies beyond it. Otherwise it is the end of the log.
 */
public final class LogRecovery {
  /** Below every segment of the log. */
  private static final long RETIRED = 0;

  private static final int READ_BYTES = 1 << 20;

  public final LogIndex index = new LogIndex();
  public final NavigableSet<Long> engineIndexes = new TreeSet<>();
  public final List<Segment> live = new ArrayList<>();
  public final List<Segment> retired = new ArrayList<>();

  private final Path folder;
  private ByteBuffer content = ByteBuffer.allocate(0);
  private int endOffset;

  /**
   * Leaves all that it found durable. It changes no file unless the log is sound.
   *
   * @throws DamagedDataException if the log is not what was written
   */
  public LogRecovery(Path folder, Path syncedEnd) throws IOException {
    this.folder = folder;
    List<Segment> segments = list();
    List<Segment> unused = new ArrayList<>();
    LogBounds latest = null;
    while (latest == null && !segments.isEmpty() && last(segments).sequence != RETIRED) {
      latest = readLatestBounds(last(segments));
      if (latest == null) {
        unused.add(segments.remove(segments.size() - 1));
      }
    }
    long firstSegment = latest == null ? 1 : latest.firstSegment();
    segments.forEach(each -> (each.sequence < firstSegment ? retired : live).add(each));
    checkNoneMissing(firstSegment, unused);
    if (latest != null) {
      replay(latest);
      checkReaches(syncedEnd);
      cutTail();
    }
    // Parts of a torn batch may lie in them. The newest goes first, so that no gap can appear.
    for (Segment each : unused) {
      retired.add(each.renew(folder, RETIRED));
    }
  }

  public long nextSequence() {
    return live.isEmpty() ? 1 : last(live).sequence + 1;
  }

  /** Where the records of the last segment end. */
  public int endOffset() {
    return endOffset;
  }

  private List<Segment> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      List<Segment> segments =
          new ArrayList<>(files.flatMap(file -> Segment.at(file).stream()).toList());
      segments.sort(Comparator.comparingLong(each -> each.sequence));
      return segments;
    }
  }

  /** Null if nothing in the segment was ever synced. */
  private @Nullable LogBounds readLatestBounds(Segment segment) throws IOException {
    load(segment);
    LogBounds latest = null;
    int offset = 0;
    for (LogRecord record; (record = parse(segment, offset)) != null; offset += record.bytes()) {
      if (record.kind() == LogRecord.BOUNDS) {
        latest = LogBounds.of(record);
      }
    }
    for (int later = offset + 1; later < content.limit(); later++) {
      if (parse(segment, later) != null && LogRecord.batchOffset(content, later) > offset) {
        throw segment.damagedAt(offset);
      }
    }
    return latest;
  }

  private void checkNoneMissing(long firstSegment, List<Segment> unused) {
    long[] sequences =
        Stream.concat(live.stream(), unused.stream())
            .mapToLong(each -> each.sequence)
            .sorted()
            .toArray();
    for (int i = 0; i < sequences.length; i++) {
      if (sequences[i] != firstSegment + i) {
        throw new DamagedDataException("the log's file " + (firstSegment + i) + " is missing");
      }
    }
  }

  private void replay(LogBounds latest) throws IOException {
    Segment previous = null;
    for (Segment segment : live) {
      load(segment);
      LogRecord opening = parse(segment, 0);
      if (opening == null) {
        throw segment.damagedAt(0);
      }
      if (previous != null && LogBounds.of(opening).previousSegmentBytes() != endOffset) {
        throw previous.damagedAt(endOffset);
      }
      endOffset = 0;
      for (LogRecord record; (record = parse(segment, endOffset)) != null; ) {
        replay(record, segment);
        endOffset += record.bytes();
      }
      previous = segment;
    }
    if (index.firstIndex() != latest.firstIndex()) {
      throw new DamagedDataException("the log lacks entry " + latest.firstIndex());
    }
  }

  private void replay(LogRecord record, Segment segment) throws IOException {
    if (record.kind() == LogRecord.BOUNDS) {
      index.keep(LogBounds.of(record));
      engineIndexes.removeIf(each -> !index.contains(each));
      return;
    }
    if (record.index() != index.nextIndex()) {
      throw segment.damagedAt(endOffset);
    }
    index.add(record.index(), segment.sequence, endOffset);
    if (record.kind() == LogRecord.ENGINE) {
      engineIndexes.add(record.index());
    }
  }

  private void checkReaches(Path syncedEnd) throws IOException {
    if (new Position(last(live).sequence, endOffset).isBefore(SyncedEnd.read(syncedEnd))) {
      throw new DamagedDataException(
          "the log ends before what was synced, at byte %d of %s. If there is no other copy, deleting %s gives up the rest, which can be acknowledged updates, and `fencepost nodes override-guard` must then make tokens leap"
              .formatted(endOffset, last(live).file.getFileName(), syncedEnd));
    }
  }

  /** A process that was killed may have left records that can be read, but were never synced. */
  private void cutTail() throws IOException {
    try (FileChannel file = FileChannel.open(last(live).file, WRITE)) {
      file.truncate(endOffset).force(true);
    }
  }

  private void load(Segment segment) throws IOException {
    try (FileChannel file = FileChannel.open(segment.file)) {
      int size = Math.toIntExact(file.size());
      content = size > content.capacity() ? ByteBuffer.allocate(size) : content.clear();
      // In steps, because the JDK keeps a native buffer as large as the largest read.
      for (int read = 0; read >= 0 && content.position() < size; ) {
        read = file.read(content.limit(Math.min(size, content.position() + READ_BYTES)));
      }
      content.flip();
    }
  }

  private @Nullable LogRecord parse(Segment segment, int offset) {
    return LogRecord.parse(content, offset, segment.stamp);
  }

  private static Segment last(List<Segment> segments) {
    return segments.get(segments.size() - 1);
  }
}
