package io.fencepost.node.kept;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.StoredBlock;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One database's kept updates on this node. A file is named after the wall clock's time at which it
 * was begun, and the names only rise. The writer's thread owns it.
 */
final class DatabaseFiles {
  static final String SUFFIX = ".kept";
  private static final int FULL_FILE_BYTES = 8 << 20;

  /** One file points into so many segments of the log at most, which all stay until it goes. */
  private static final int SEGMENTS = 5;

  private static final long NO_SEGMENTS = -SEGMENTS;

  /**
   * @param endedMillis by the wall clock
   * @param endedAtAge what {@link #ageMillis} was then
   */
  private record Closed(
      long number, long bytes, long endedMillis, long endedAtAge, long firstSegment) {}

  private final int database;
  private final Path folder;
  private final Spares spares;
  private final ArrayDeque<Closed> closed = new ArrayDeque<>();
  private final Blocks unwritten = new Blocks();

  // Both by the first hash of a shard.
  private final Map<Long, Long> nextNumbers = new HashMap<>();
  private final Map<Long, Long> gapsMillis = new HashMap<>();

  /** Runs only while the database is well. All files are new to a node that has just started. */
  private long ageMillis;

  private long wholeSinceMillis;
  private long closedBytes;
  private long number;
  private boolean isOpen;
  private boolean lacksRoom;
  private boolean hasDurableFolder;
  private @Nullable FileChannel file;
  private long writtenBytes;
  private long firstSegment = NO_SEGMENTS;
  private long begunAtAge;
  private long unwrittenSinceMillis;

  /**
   * @param startMillis since when this node has kept all, unless it has older files
   */
  DatabaseFiles(int database, Path folder, Spares spares, long startMillis) {
    this.database = database;
    this.folder = folder;
    this.spares = spares;
    wholeSinceMillis = startMillis;
  }

  static Path pathOf(Path folder, long number) {
    return folder.resolve(number + SUFFIX);
  }

  /** Oldest first. Any thread may ask. */
  static List<Long> numbersIn(Path folder) throws IOException {
    return Files.notExists(folder)
        ? List.of()
        : MoreFiles.listFiles(folder).stream()
            .filter(it -> it.toString().endsWith(SUFFIX))
            .map(it -> Longs.tryParse(MoreFiles.getNameWithoutExtension(it)))
            .filter(Objects::nonNull)
            .sorted()
            .toList();
  }

  /** Takes over what an earlier process has left. */
  void load() throws IOException {
    for (Path spare : MoreFiles.listFiles(folder)) {
      if (spare.toString().endsWith(Spares.SUFFIX)) {
        Files.delete(spare);
      }
    }
    for (long found : numbersIn(folder)) {
      Path path = pathOf(folder, found);
      number = found;
      wholeSinceMillis = Math.min(wholeSinceMillis, found);
      firstSegment = Blocks.firstSegmentOf(path, database, found).orElse(NO_SEGMENTS);
      noteClosed(Files.size(path), Files.getLastModifiedTime(path).toMillis());
    }
  }

  long bytes() {
    return closedBytes + writtenBytes + unwritten.length();
  }

  int unwrittenBytes() {
    return unwritten.length();
  }

  long unwrittenSinceMillis() {
    return unwritten.length() == 0 ? Long.MAX_VALUE : unwrittenSinceMillis;
  }

  /** For how long the database has been well since the oldest file ended, or -1 if none has. */
  long oldestAgeMillis() {
    return closed.isEmpty() ? -1 : ageMillis - closed.getFirst().endedAtAge();
  }

  /** Whether the oldest file may point into that segment. */
  boolean oldestNeeds(long segment) {
    return closed.isEmpty()
        ? isOpen && spans(firstSegment, segment)
        : spans(closed.getFirst().firstSegment(), segment);
  }

  /** Adds the segments that its files may point into. */
  void addNeeded(Set<Long> segments) {
    LongStream.concat(
            closed.stream().mapToLong(Closed::firstSegment),
            LongStream.of(isOpen ? firstSegment : NO_SEGMENTS))
        .forEach(first -> LongStream.range(first, first + SEGMENTS).forEach(segments::add));
  }

  /**
   * Whether the next block may point into those segments. It ends the open file if that helps. A
   * replica that is far behind the others must write its updates out.
   */
  boolean allows(long lowest, long highest, long wallMillis) throws IOException {
    if (highest >= firstSegment + SEGMENTS) {
      end(wallMillis);
    }
    if (!isOpen) {
      // Other shards' blocks may begin a little earlier.
      firstSegment = lowest - 1;
    }
    return spans(firstSegment, lowest) && spans(firstSegment, highest);
  }

  private static boolean spans(long first, long segment) {
    return first <= segment && segment < first + SEGMENTS;
  }

  void add(KeptBlock block, StoredBlock content, long nowMillis, long wallMillis)
      throws IOException {
    long shard = block.getRange().getFrom();
    Long expected = nextNumbers.put(shard, block.getFirst() + block.getCount());
    if (expected != null && expected < block.getFirst()) {
      gapsMillis.put(shard, wallMillis);
    }
    if (!isOpen) {
      isOpen = true;
      firstSegment = content.hasPlaces() ? firstSegment : NO_SEGMENTS;
      number = Math.max(number + 1, wallMillis);
      begunAtAge = ageMillis;
    }
    if (unwritten.length() == 0) {
      unwrittenSinceMillis = nowMillis;
    }
    unwritten.add(block, content, number, firstSegment);
  }

  /** Makes all that was added durable. */
  void write(long wallMillis) throws IOException {
    if (unwritten.length() == 0) {
      return;
    }
    if (file == null) {
      if (!hasDurableFolder || !Files.isDirectory(folder)) {
        DurableFolders.create(folder);
        hasDurableFolder = true;
      }
      file = spares.open(pathOf(folder, number));
      DurableFiles.sync(folder);
    }
    for (ByteBuffer content = unwritten.content(); content.hasRemaining(); ) {
      writtenBytes += file.write(content, writtenBytes);
    }
    unwritten.clear();
    file.force(false);
    if (writtenBytes >= FULL_FILE_BYTES) {
      end(wallMillis);
    }
  }

  /** The database has been well for so much longer. A quiet one's file must end to expire. */
  void age(long millis, long mostOpenMillis, long wallMillis) throws IOException {
    ageMillis += millis;
    if (ageMillis - begunAtAge >= mostOpenMillis) {
      end(wallMillis);
    }
  }

  /** Ends the file that is being written, if there is one. */
  void end(long wallMillis) throws IOException {
    write(wallMillis);
    try (FileChannel ending = file) {
      if (ending != null) {
        long bytes = writtenBytes;
        forgetOpenFile(wallMillis);
        ending.truncate(bytes);
      }
    }
  }

  /** After a failed write. What was not written is a gap. */
  void abandonOpenFile(long wallMillis) {
    wholeSinceMillis = isOpen ? wallMillis : wholeSinceMillis;
    unwritten.clear();
    try (FileChannel ending = file) {
      if (ending != null) {
        forgetOpenFile(wallMillis);
      }
    } catch (IOException failedAgain) {
      // It is closed all the same.
    }
    isOpen = false;
  }

  /** There must be a file that has ended. */
  void dropOldest(long nowMillis, boolean lacksRoom) throws IOException {
    this.lacksRoom = lacksRoom;
    Closed oldest = closed.removeFirst();
    closedBytes -= oldest.bytes();
    wholeSinceMillis = Math.max(wholeSinceMillis, oldest.endedMillis());
    gapsMillis.values().removeIf(millis -> millis <= wholeSinceMillis);
    if (oldest.bytes() >= FULL_FILE_BYTES) {
      spares.add(pathOf(folder, oldest.number()), oldest.bytes(), nowMillis);
    } else {
      Files.deleteIfExists(pathOf(folder, oldest.number()));
    }
  }

  /**
   * @param logBytes its share of the log's files
   */
  KeptReport report(long logBytes, long wallMillis) {
    KeptReport.Builder report =
        KeptReport.newBuilder()
            .setDatabase(database)
            .setBytes(bytes() + logBytes)
            .setLacksRoom(lacksRoom)
            .setWindowMs(Math.max(0, wallMillis - wholeSinceMillis));
    gapsMillis.forEach((shard, at) -> report.putShorterMs(shard, Math.max(0, wallMillis - at)));
    return report.build();
  }

  private void forgetOpenFile(long wallMillis) {
    noteClosed(writtenBytes, wallMillis);
    file = null;
    isOpen = false;
    writtenBytes = 0;
  }

  private void noteClosed(long bytes, long endedMillis) {
    closed.add(new Closed(number, bytes, endedMillis, ageMillis, firstSegment));
    closedBytes += bytes;
  }
}
