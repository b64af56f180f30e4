package io.fencepost.node.kept;

import static io.fencepost.protocol.Standing.STANDING_REWINDING;
import static io.fencepost.protocol.Standing.STANDING_TAKES_WRITES;
import static java.util.Comparator.comparingLong;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.fencepost.core.port.KeptUpdates.Trimmed;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.node.base.HeapShare;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.LogPlaces;
import io.fencepost.protocol.Standing;
import io.fencepost.protocol.StoredBlock;
import io.fencepost.raft.log.EntryPlace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when all the databases' files are written and when they go. A failure of the disk only
 * leaves a gap. One thread owns it.
 */
final class KeptWriter {
  private static final Logger LOG = LoggerFactory.getLogger(KeptWriter.class);

  /** Each step is synced, so that a sync of the intent log never finds much ahead of it. */
  private static final int STEP_BYTES = 256 << 10;

  /** A file spans at most this share of the time for which it is kept. */
  private static final int FILES_IN_WINDOW = 10;

  /** Of all databases together. */
  private static final long MOST_UNWRITTEN_BYTES =
      Math.min(4 << 20, HeapShare.KEPT_UPDATES.bytes() / 8);

  private static final long LONGEST_STEP_MILLIS = 3_000;

  private interface DiskWork {
    void run() throws IOException;
  }

  private final Path root;
  private final LogFiles logFiles;
  private final long retainMillis;
  private final LongSupplier clockMillis;
  private final LongSupplier wallClock;
  private final Spares spares = new Spares();
  private final Map<Integer, DatabaseFiles> databases = new TreeMap<>();
  private long agedToMillis;
  private boolean hasWarned;

  /**
   * @param log the folder of the node's log
   * @param clockMillis monotonic
   */
  KeptWriter(
      Path root, Path log, long retainMillis, LongSupplier clockMillis, LongSupplier wallClock) {
    this.root = root;
    logFiles = new LogFiles(root, log);
    this.retainMillis = retainMillis;
    this.clockMillis = clockMillis;
    this.wallClock = wallClock;
    agedToMillis = clockMillis.getAsLong();
  }

  static Path folderOf(Path root, int database) {
    return root.resolve(Integer.toString(database));
  }

  /** Takes over what an earlier process has left. */
  void load() {
    orWarn(logFiles::load);
    orWarn(
        () -> {
          for (Path folder : Files.exists(root) ? MoreFiles.listFiles(root) : List.<Path>of()) {
            Integer database = Ints.tryParse(folder.getFileName().toString());
            if (database != null) {
              orWarn(of(database)::load);
            }
          }
        });
  }

  /**
   * @param places of its updates in the log, or none
   */
  void add(KeptBlock block, Trimmed trimmed, List<EntryPlace> places) {
    DatabaseFiles files = of(block.getDatabase());
    orLeaveGap(
        files,
        () -> {
          LogPlaces pointers = Pointers.to(places);
          StoredBlock.Builder content = StoredBlock.newBuilder();
          if (mayPointInto(pointers.getFilesList(), files)) {
            content.setOutline(trimmed.outline()).setPlaces(pointers);
          } else if (content.setEntries(trimmed.entries()).getEntries().getEntriesCount()
              != block.getCount()) {
            return;
          }
          files.add(block, content.build());
          files.runs().add(block, clockMillis.getAsLong());
        });
    writeWhatIsFull(files);
  }

  /** One that another node or a backup has kept, from before this node had its shard. */
  void addCarried(KeptBlock block, KeptEntries entries) {
    DatabaseFiles files = of(block.getDatabase());
    orLeaveGap(files, () -> files.add(block, StoredBlock.newBuilder().setEntries(entries).build()));
    writeWhatIsFull(files);
  }

  /** All blocks that the replica has handed over until then must have been added. */
  void note(ReplicaView view) {
    long nowMillis = clockMillis.getAsLong();
    view.trimmed().forEach((id, count) -> of(id).runs().note(view.range(), count, nowMillis));
  }

  private void writeWhatIsFull(DatabaseFiles grown) {
    if (grown.unwrittenBytes() >= STEP_BYTES) {
      orLeaveGap(grown, grown::write);
    } else if (unwrittenBytes() >= MOST_UNWRITTEN_BYTES) {
      DatabaseFiles fullest =
          Collections.max(databases.values(), comparingLong(DatabaseFiles::unwrittenBytes));
      orLeaveGap(fullest, fullest::write);
    }
  }

  private boolean mayPointInto(List<String> names, DatabaseFiles files) throws IOException {
    LongSummaryStatistics segments =
        names.stream().mapToLong(EntryPlace::sequenceOf).summaryStatistics();
    return !names.isEmpty()
        && files.allows(segments.getMin(), segments.getMax())
        && names.stream().allMatch(logFiles::hold);
  }

  /** Writes what has waited that long. */
  void write(long waitedMillis) {
    long beforeMillis = clockMillis.getAsLong() - waitedMillis;
    for (DatabaseFiles files : databases.values()) {
      if (files.unwrittenSinceMillis() <= beforeMillis) {
        orLeaveGap(files, files::write);
      }
    }
  }

  void writeOf(int database) {
    DatabaseFiles files = databases.get(database);
    if (files != null) {
      orLeaveGap(files, files::write);
    }
  }

  /** Whether all is durable that was added up to that time. */
  boolean hasWrittenThrough(long millis) {
    return databases.values().stream().allMatch(it -> it.unwrittenSinceMillis() > millis);
  }

  long unwrittenBytes() {
    return databases.values().stream().mapToLong(DatabaseFiles::unwrittenBytes).sum();
  }

  long bytesOnDisk() {
    return bytes() + spares.bytes();
  }

  long bytes() {
    return ownBytes() + logFiles.bytes();
  }

  private long ownBytes() {
    return databases.values().stream().mapToLong(DatabaseFiles::bytes).sum();
  }

  /**
   * Lets the time since the last call count for the databases that take writes, and drops what has
   * expired or does not fit.
   */
  void review(IntFunction<Standing> standings, KeptBudget.Bounds bounds) {
    long nowMillis = clockMillis.getAsLong();
    // Nothing is known of a time in which this thread stood still.
    long passedMillis = Math.min(nowMillis - agedToMillis, LONGEST_STEP_MILLIS);
    agedToMillis = nowMillis;
    orWarn(() -> spares.trim(nowMillis));
    long mostOpenMillis = Math.min(retainMillis / FILES_IN_WINDOW, WriteClock.LAST_MINUTE_MILLIS);
    databases.forEach(
        (database, files) -> {
          Standing standing = standings.apply(database);
          orLeaveGap(files, () -> files.pass(passedMillis, standing, mostOpenMillis));
          while (standing == STANDING_TAKES_WRITES && files.oldestAgeMillis() >= retainMillis) {
            orWarn(() -> files.dropOldest(/* lacksRoom= */ false));
          }
        });
    releaseLogFiles();
    orWarn(logFiles::measure);
    shrinkTo(bounds.usualBytes(), it -> it.yields() && it.standing() == STANDING_TAKES_WRITES);
    shrinkTo(bounds.usualBytes(), DatabaseFiles::yields);
    shrinkTo(bounds.pinnedBytes(), it -> it.standing() != STANDING_REWINDING);
    shrinkTo(bounds.rewindBytes(), any -> true);
  }

  /** What it would give up for anything else that needs the disk. */
  long yieldingBytes() {
    Set<Long> pinned = neededSegments(/* onlyPinned= */ true);
    return spares.bytes()
        + databases.values().stream().mapToLong(DatabaseFiles::yieldingBytes).sum()
        + logFiles.bytesOf(segment -> !pinned.contains(segment));
  }

  Optional<Long> firstPinnedFileOf(int database) {
    return Optional.ofNullable(databases.get(database)).flatMap(DatabaseFiles::firstPinned);
  }

  /** As in {@link io.fencepost.protocol.StandingsReport}. */
  Map<Integer, Long> lastMinutesMillis() {
    Map<Integer, Long> minutes = new TreeMap<>();
    databases.forEach(
        (id, files) ->
            files
                .age()
                .lastMinuteBeganMillis()
                .ifPresent(began -> minutes.put(id, clockMillis.getAsLong() - began)));
    return minutes;
  }

  /** Those of another node, which it had at that time or later. */
  void hearOfLastMinutes(Map<Integer, Long> minutesMillis, long askedMillis) {
    minutesMillis.forEach((id, millis) -> of(id).lastMinuteBegan(askedMillis - millis));
  }

  List<KeptReport> report(List<Integer> listed) {
    listed.forEach(this::of);
    List<KeptReport> reports = new ArrayList<>();
    double logShare = (double) logFiles.bytes() / Math.max(1, ownBytes());
    for (DatabaseFiles files : databases.values()) {
      reports.add(files.report((long) (files.bytes() * logShare)));
    }
    return reports;
  }

  void close() {
    databases.values().forEach(files -> orLeaveGap(files, files::end));
    orWarn(spares::deleteAll);
  }

  private void releaseLogFiles() {
    orWarn(() -> logFiles.releaseAllBut(neededSegments(/* onlyPinned= */ false)::contains));
  }

  private Set<Long> neededSegments(boolean onlyPinned) {
    Set<Long> needed = new HashSet<>();
    databases.values().forEach(files -> files.addNeeded(needed, onlyPinned));
    return needed;
  }

  private void shrinkTo(long mostBytes, Predicate<DatabaseFiles> mayLose) {
    while (bytes() > mostBytes) {
      List<DatabaseFiles> losers =
          databases.values().stream().filter(it -> it.bytes() > 0).filter(mayLose).toList();
      if (losers.isEmpty()) {
        return;
      }
      DatabaseFiles files = mostSparableOf(losers);
      if (files.oldestAgeMillis() < 0) {
        orLeaveGap(files, files::end);
      } else {
        orWarn(() -> files.dropOldest(/* lacksRoom= */ !files.yields()));
      }
      releaseLogFiles();
    }
  }

  /** A file of the log holds all databases' updates, so for its sake even a small one gives way. */
  private DatabaseFiles mostSparableOf(List<DatabaseFiles> losers) {
    return losers.stream()
        .filter(it -> it.yields() || logFiles.bytesOf(it::oldestNeeds) > 0)
        .max(comparingLong(DatabaseFiles::oldestAgeMillis))
        .orElseGet(() -> Collections.max(losers, comparingLong(DatabaseFiles::bytes)));
  }

  private DatabaseFiles of(int database) {
    return databases.computeIfAbsent(
        database, id -> new DatabaseFiles(id, folderOf(root, id), spares, clockMillis, wallClock));
  }

  private void orLeaveGap(DatabaseFiles files, DiskWork work) {
    if (!orWarn(work)) {
      files.abandonOpenFile();
    }
  }

  private boolean orWarn(DiskWork work) {
    try {
      work.run();
      return true;
    } catch (IOException failed) {
      if (!hasWarned) {
        hasWarned = true;
        LOG.warn("Some confirmed updates cannot be kept in {}: {}", root, failed.toString());
      }
      return false;
    }
  }
}
