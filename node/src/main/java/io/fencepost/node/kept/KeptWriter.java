package io.fencepost.node.kept;

import static java.util.Comparator.comparingLong;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.fencepost.core.port.KeptUpdates.Trimmed;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.LogPlaces;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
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

  /** To stay within the budget, files of this age go first, and then the largest database's. */
  private static final long SPARABLE_AGE_MILLIS = 60_000;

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
  private final long startMillis;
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
    startMillis = wallClock.getAsLong();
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
          files.add(block, content.build(), clockMillis.getAsLong(), wallClock.getAsLong());
        });
  }

  private boolean mayPointInto(List<String> names, DatabaseFiles files) throws IOException {
    LongSummaryStatistics segments =
        names.stream().mapToLong(EntryPlace::sequenceOf).summaryStatistics();
    return !names.isEmpty()
        && files.allows(segments.getMin(), segments.getMax(), wallClock.getAsLong())
        && names.stream().allMatch(logFiles::hold);
  }

  /** Writes what fills a step, and what has waited that long. */
  void write(long waitedMillis) {
    long beforeMillis = clockMillis.getAsLong() - waitedMillis;
    for (DatabaseFiles files : databases.values()) {
      if (files.unwrittenBytes() >= STEP_BYTES || files.unwrittenSinceMillis() <= beforeMillis) {
        orLeaveGap(files, () -> files.write(wallClock.getAsLong()));
      }
    }
  }

  void writeOf(int database) {
    DatabaseFiles files = databases.get(database);
    if (files != null) {
      orLeaveGap(files, () -> files.write(wallClock.getAsLong()));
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
   * Lets the time since the last call count for the databases that are well, and drops what has
   * expired or does not fit.
   */
  void review(IntPredicate isWell, long budgetBytes) {
    long nowMillis = clockMillis.getAsLong();
    long passedMillis = nowMillis - agedToMillis;
    agedToMillis = nowMillis;
    orWarn(() -> spares.trim(nowMillis));
    databases.forEach(
        (database, files) -> {
          long millis = isWell.test(database) ? passedMillis : 0;
          orLeaveGap(
              files,
              () -> files.age(millis, retainMillis / FILES_IN_WINDOW, wallClock.getAsLong()));
          while (files.oldestAgeMillis() >= retainMillis) {
            orWarn(() -> files.dropOldest(nowMillis, /* lacksRoom= */ false));
          }
        });
    releaseLogFiles();
    orWarn(logFiles::measure);
    while (bytes() > budgetBytes && ownBytes() > 0) {
      DatabaseFiles files = mostSparable();
      if (files.oldestAgeMillis() < 0) {
        orLeaveGap(files, () -> files.end(wallClock.getAsLong()));
      } else {
        orWarn(() -> files.dropOldest(nowMillis, /* lacksRoom= */ true));
      }
      releaseLogFiles();
    }
  }

  List<KeptReport> report(List<Integer> listed) {
    listed.forEach(this::of);
    List<KeptReport> reports = new ArrayList<>();
    double logShare = (double) logFiles.bytes() / Math.max(1, ownBytes());
    for (DatabaseFiles files : databases.values()) {
      reports.add(files.report((long) (files.bytes() * logShare), wallClock.getAsLong()));
    }
    return reports;
  }

  void close() {
    databases.values().forEach(files -> orLeaveGap(files, () -> files.end(wallClock.getAsLong())));
    orWarn(spares::deleteAll);
  }

  private void releaseLogFiles() {
    Set<Long> needed = new HashSet<>();
    databases.values().forEach(files -> files.addNeeded(needed));
    orWarn(() -> logFiles.releaseAllBut(needed::contains));
  }

  /** A file of the log holds all databases' updates, so for its sake even a small one gives way. */
  private DatabaseFiles mostSparable() {
    return databases.values().stream()
        .filter(
            it ->
                it.oldestAgeMillis() >= SPARABLE_AGE_MILLIS
                    || logFiles.bytesOf(it::oldestNeeds) > 0)
        .max(comparingLong(DatabaseFiles::oldestAgeMillis))
        .orElseGet(() -> Collections.max(databases.values(), comparingLong(DatabaseFiles::bytes)));
  }

  private DatabaseFiles of(int database) {
    return databases.computeIfAbsent(
        database, id -> new DatabaseFiles(id, folderOf(root, id), spares, startMillis));
  }

  private void orLeaveGap(DatabaseFiles files, DiskWork work) {
    if (!orWarn(work)) {
      files.abandonOpenFile(wallClock.getAsLong());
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
