package io.fencepost.node.kept;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.Standing;
import io.fencepost.protocol.StoredBlock;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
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
   * @param endedAtAge what the {@link WriteClock} read then
   */
  private record Closed(
      long number, long bytes, long endedMillis, long endedAtAge, long firstSegment) {
    Closed endedBy(long age) {
      return new Closed(number, bytes, endedMillis, Math.min(endedAtAge, age), firstSegment);
    }
  }

  private final int database;
  private final Path folder;
  private final Spares spares;
  private final LongSupplier clockMillis;
  private final LongSupplier wallClock;
  private final List<Closed> closed = new ArrayList<>();
  private final Blocks unwritten = new Blocks();
  private final Runs runs = new Runs();
  private final WriteClock age;
  private Standing standing = Standing.STANDING_UNSPECIFIED;

  /** What was added up to this time may have gone. */
  private long goneThroughMillis = Long.MIN_VALUE;

  private long closedBytes;
  private long number;
  private boolean isOpen;
  private long lacksRoomUntilAge;
  private boolean hasDurableFolder;
  private @Nullable FileChannel file;
  private long writtenBytes;
  private long firstSegment = NO_SEGMENTS;
  private long begunAtAge;
  private long unwrittenSinceMillis;

  /**
   * @param clockMillis monotonic. The wall clock only names the files
   */
  DatabaseFiles(
      int database, Path folder, Spares spares, LongSupplier clockMillis, LongSupplier wallClock) {
    this.database = database;
    this.folder = folder;
    this.spares = spares;
    this.clockMillis = clockMillis;
    this.wallClock = wallClock;
    age = new WriteClock(clockMillis.getAsLong());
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

  /** Takes over what an earlier process has left. It all has its whole time again. */
  void load() throws IOException {
    for (Path spare : MoreFiles.listFiles(folder)) {
      if (spare.toString().endsWith(Spares.SUFFIX)) {
        Files.delete(spare);
      }
    }
    for (long found : numbersIn(folder)) {
      Path path = pathOf(folder, found);
      number = found;
      firstSegment = Blocks.firstSegmentOf(path, database, found).orElse(NO_SEGMENTS);
      long agoMillis = wallClock.getAsLong() - Files.getLastModifiedTime(path).toMillis();
      noteClosed(Files.size(path), clockMillis.getAsLong() - Math.max(0, agoMillis));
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

  /** For how long the database has taken writes since the oldest file ended, or -1 if none has. */
  long oldestAgeMillis() {
    return closed.isEmpty() ? -1 : age.millis() - closed.get(0).endedAtAge();
  }

  Standing standing() {
    return standing;
  }

  WriteClock age() {
    return age;
  }

  Runs runs() {
    return runs;
  }

  /** Whether its oldest file gives way to anything that needs the room. */
  boolean yields() {
    return !closed.isEmpty() && !isPinned(closed.get(0));
  }

  long yieldingBytes() {
    return closed.stream().filter(it -> !isPinned(it)).mapToLong(Closed::bytes).sum();
  }

  /** The number of the oldest file that is pinned. */
  Optional<Long> firstPinned() {
    return closed.stream()
        .filter(this::isPinned)
        .map(Closed::number)
        .findFirst()
        .or(() -> isOpen ? Optional.of(number) : Optional.empty());
  }

  private boolean isPinned(Closed ended) {
    return standing == Standing.STANDING_WENT_BACK
        || standing == Standing.STANDING_REWINDING
        || age.millis() - ended.endedAtAge() < WriteClock.LAST_MINUTE_MILLIS;
  }

  /** Whether the oldest file may point into that segment. */
  boolean oldestNeeds(long segment) {
    return closed.isEmpty()
        ? isOpen && spans(firstSegment, segment)
        : spans(closed.get(0).firstSegment(), segment);
  }

  /** Adds the segments that its files may point into. */
  void addNeeded(Set<Long> segments, boolean onlyPinned) {
    LongStream.concat(
            closed.stream()
                .filter(it -> !onlyPinned || isPinned(it))
                .mapToLong(Closed::firstSegment),
            LongStream.of(isOpen ? firstSegment : NO_SEGMENTS))
        .forEach(first -> LongStream.range(first, first + SEGMENTS).forEach(segments::add));
  }

  /**
   * Whether the next block may point into those segments. It ends the open file if that helps. A
   * replica that is far behind the others must write its updates out.
   */
  boolean allows(long lowest, long highest) throws IOException {
    if (highest >= firstSegment + SEGMENTS) {
      end();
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

  void add(KeptBlock block, StoredBlock content) throws IOException {
    if (!isOpen) {
      isOpen = true;
      firstSegment = content.hasPlaces() ? firstSegment : NO_SEGMENTS;
      number = Math.max(number + 1, wallClock.getAsLong());
      begunAtAge = age.millis();
    }
    if (unwritten.length() == 0) {
      unwrittenSinceMillis = clockMillis.getAsLong();
    }
    unwritten.add(block, content, number, firstSegment);
  }

  /** Makes all that was added durable. */
  void write() throws IOException {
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
      end();
    }
  }

  /** That time has passed. A quiet database's file must end to expire. */
  void pass(long millis, Standing now, long mostOpenMillis) throws IOException {
    standing = now;
    if (now == Standing.STANDING_TAKES_WRITES) {
      age.advance(millis, clockMillis.getAsLong());
    }
    if (age.millis() - begunAtAge >= mostOpenMillis) {
      end();
    }
  }

  /** Another node has seen the database take writes for a whole minute since that time. */
  void lastMinuteBegan(long millis) {
    long minuteAgo = age.millis() - WriteClock.LAST_MINUTE_MILLIS;
    closed.replaceAll(it -> it.endedMillis() <= millis ? it.endedBy(minuteAgo) : it);
  }

  /** Ends the file that is being written, if there is one. */
  void end() throws IOException {
    write();
    try (FileChannel ending = file) {
      if (ending != null) {
        long bytes = writtenBytes;
        forgetOpenFile();
        ending.truncate(bytes);
      }
    }
  }

  /** After a failed write. What was not written is a gap. */
  void abandonOpenFile() {
    if (isOpen) {
      goneThroughMillis = clockMillis.getAsLong();
      lacksRoomUntilAge = age.millis() + WriteClock.LAST_MINUTE_MILLIS;
    }
    unwritten.clear();
    try (FileChannel ending = file) {
      if (ending != null) {
        forgetOpenFile();
      }
    } catch (IOException failedAgain) {
      // It is closed all the same.
    }
    isOpen = false;
  }

  /** There must be a file that has ended. */
  void dropOldest(boolean lacksRoom) throws IOException {
    if (lacksRoom) {
      lacksRoomUntilAge = age.millis() + WriteClock.LAST_MINUTE_MILLIS;
    }
    Closed oldest = closed.remove(0);
    closedBytes -= oldest.bytes();
    goneThroughMillis = Math.max(goneThroughMillis, oldest.endedMillis());
    if (oldest.bytes() >= FULL_FILE_BYTES) {
      spares.add(pathOf(folder, oldest.number()), oldest.bytes(), clockMillis.getAsLong());
    } else {
      Files.deleteIfExists(pathOf(folder, oldest.number()));
    }
  }

  /**
   * @param logBytes its share of the log's files
   */
  KeptReport report(long logBytes) {
    long nowMillis = clockMillis.getAsLong();
    KeptReport.Builder report =
        KeptReport.newBuilder()
            .setDatabase(database)
            .setBytes(bytes() + logBytes)
            .setLacksRoom(age.millis() < lacksRoomUntilAge);
    runs.sinceMillis()
        .forEach(
            (shard, since) ->
                report.putWindowsMs(shard, nowMillis - Math.max(since, goneThroughMillis)));
    return report.build();
  }

  private void forgetOpenFile() {
    noteClosed(writtenBytes, clockMillis.getAsLong());
    file = null;
    isOpen = false;
    writtenBytes = 0;
  }

  private void noteClosed(long bytes, long endedMillis) {
    closed.add(new Closed(number, bytes, endedMillis, age.millis(), firstSegment));
    closedBytes += bytes;
  }
}
