package io.fencepost.node.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.LogBounds;
import io.fencepost.node.convert.LogIndex;
import io.fencepost.node.convert.LogRecord;
import io.fencepost.node.convert.LogRecovery;
import io.fencepost.node.convert.Segment;
import io.fencepost.node.convert.SyncedEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A replica's entries, in segment files. Every change is one write and one sync, and is durable
 * when its method returns. journal/log-files.md has the design.
 *
 * <p>One thread changes the log, and any may read it. The lock is never held while a disk works.
 */
final class SegmentLog {
  /** JRaft learns an entry's term by reading all of it, and asks for the latest in every round. */
  private static final int RECENT_ENTRIES = 32;

  private static final int LARGEST_RECENT_BYTES = 256 << 10;

  private final LogIndex index;
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();
  private final @Nullable LogRecord[] recent = new LogRecord[RECENT_ENTRIES];
  private final NavigableMap<Long, Integer> fullSegmentBytes = new TreeMap<>();
  private final ByteBuffer buffer = SegmentWriter.newBuffer();
  private final SegmentSupply supply;
  private SegmentWriter writer;
  private int previousSegmentBytes;

  /**
   * Goes on in a new segment, under a new stamp. Whatever remains of a torn batch can then never be
   * mistaken for what is appended later.
   */
  SegmentLog(Path folder, LogRecovery found, Executor background) throws IOException {
    index = found.index;
    for (Segment segment : found.live) {
      segments.put(segment.sequence, segment);
      fullSegmentBytes.put(segment.sequence, (int) segment.file.toFile().length());
    }
    supply = new SegmentSupply(folder, found.nextSequence(), found.retired, background);
    previousSegmentBytes = found.endOffset();
    writer = beginSegment();
    try {
      writer.sync();
    } catch (IOException e) {
      abandon();
      throw e;
    }
  }

  synchronized long firstIndex() {
    return index.firstIndex();
  }

  synchronized long nextIndex() {
    return index.nextIndex();
  }

  /** For the thread that changes the log. */
  SyncedEnd.Position syncedEnd() {
    return new SyncedEnd.Position(writer.segment.sequence, writer.syncedBytes());
  }

  /**
   * Null if the log has no such entry.
   *
   * @throws DamagedDataException if the entry is not what was written
   */
  @Nullable LogRecord read(long entryIndex) throws IOException {
    Segment segment;
    int offset;
    synchronized (this) {
      if (!index.contains(entryIndex)) {
        return null;
      }
      LogRecord kept = recent[slotOf(entryIndex)];
      if (kept != null && kept.index() == entryIndex) {
        return kept;
      }
      segment = requireNonNull(segments.get(index.segmentOf(entryIndex)));
      offset = index.offsetOf(entryIndex);
    }
    return segment.read(offset);
  }

  /** The entries must follow on from the last. */
  void append(List<LogRecord> entries) throws IOException {
    long bytes = 0;
    long expected = nextIndex();
    for (LogRecord entry : entries) {
      checkArgument(entry.index() == expected, "Entry %s in place of %s", entry.index(), expected);
      bytes += entry.bytes();
      expected++;
    }
    if (!writer.fits(bytes)) {
      previousSegmentBytes = writer.syncedBytes();
      fullSegmentBytes.put(writer.segment.sequence, previousSegmentBytes);
      writer.close();
      writer = beginSegment();
    }
    int[] offsets = new int[entries.size()];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = writer.add(entries.get(i));
    }
    writer.sync();
    publish(entries, offsets);
  }

  /** Drops every entry outside the range. An empty range may lie anywhere. */
  void keep(long firstIndex, long nextIndex) throws IOException {
    LogBounds bounds = bounds(firstIndex, nextIndex, writer.segment);
    writer.add(bounds.toRecord());
    writer.sync();
    List<Segment> freed;
    synchronized (this) {
      index.keep(bounds);
      freed = List.copyOf(segments.headMap(bounds.firstSegment()).values());
      segments.headMap(bounds.firstSegment()).clear();
    }
    fullSegmentBytes.headMap(bounds.firstSegment()).clear();
    for (Segment segment : freed) {
      segment.close();
    }
    supply.retire(freed, logBytes());
  }

  /** One more batch shows the next start that the last entries were synced, and cannot be torn. */
  void close() throws IOException {
    try {
      keep(firstIndex(), nextIndex());
    } finally {
      abandon();
      supply.close();
    }
  }

  /** Closes the files without writing, as is due once the disk has failed. */
  void abandon() throws IOException {
    writer.close();
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }

  private SegmentWriter beginSegment() throws IOException {
    Segment segment = supply.take(logBytes());
    synchronized (this) {
      segments.put(segment.sequence, segment);
    }
    SegmentWriter next = new SegmentWriter(segment, buffer);
    next.add(bounds(firstIndex(), nextIndex(), segment).toRecord());
    return next;
  }

  private synchronized LogBounds bounds(long firstIndex, long nextIndex, Segment current) {
    boolean empty = firstIndex == nextIndex;
    checkArgument(
        empty || (firstIndex < nextIndex && index.contains(firstIndex) && nextIndex <= nextIndex()),
        "The log lacks entries from %s until %s",
        firstIndex,
        nextIndex);
    long firstSegment = empty ? current.sequence : index.segmentOf(firstIndex);
    return new LogBounds(firstIndex, nextIndex, firstSegment, previousSegmentBytes);
  }

  private synchronized void publish(List<LogRecord> entries, int[] offsets) {
    for (int i = 0; i < offsets.length; i++) {
      LogRecord entry = entries.get(i);
      index.add(entry.index(), writer.segment.sequence, offsets[i]);
      recent[slotOf(entry.index())] = entry;
      LogRecord before = recent[slotOf(entry.index() - 1)];
      if (before != null && before.bytes() > LARGEST_RECENT_BYTES) {
        recent[slotOf(entry.index() - 1)] = null;
      }
    }
  }

  private long logBytes() {
    return fullSegmentBytes.values().stream().mapToLong(Integer::longValue).sum();
  }

  private static int slotOf(long entryIndex) {
    return (int) (entryIndex % RECENT_ENTRIES);
  }
}
