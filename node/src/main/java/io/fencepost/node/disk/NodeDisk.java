package io.fencepost.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.disk.LogOpening.Opened;
import io.fencepost.node.fitness.WriteTimes;
import io.fencepost.node.health.Activity;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Watchdog;
import io.fencepost.node.log.SoleReplica;
import io.fencepost.node.traffic.LogSyncs;
import io.fencepost.protocol.Charter;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Note;
import io.fencepost.raft.log.DamagedLogException;
import io.fencepost.raft.log.Disk;
import io.fencepost.raft.log.EntryPlace;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's one log, with the thread that writes it. Any thread may call it, and only opening and
 * closing block. A write or sync that fails trips the node's latch.
 */
public final class NodeDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDisk.class);
  private static final Pattern SHARD_FOLDER = Pattern.compile("shard-([0-9]{1,9})");
  private static final long UPKEEP_MILLIS = 250;

  /** The property is for torture, whose runs would otherwise never fill or reuse a file. */
  private static final LogSettings SETTINGS =
      new LogSettings(
          Integer.getInteger("fencepost.log.segment.bytes", LogSettings.DEFAULTS.segmentBytes()),
          LogSettings.DEFAULTS.slotBytes());

  private final Path data;
  private final SegmentedLog log;
  private final FailureLatch latch;
  private final Snapshots snapshots = new Snapshots(this::folderOf);
  private final Map<Integer, Found> found;
  private final Notes notes;
  private final LogNotes logNotes;
  private final HeldGroups held;
  private final LogUpkeep files;
  private final IndexBudget index;
  private final Stragglers stragglers;
  private final Activity writing = new Activity();
  private final WriteTimes times;
  private final Watchdog.Watch watch;
  private final Thread writer = new Thread(this::write, "log-writer");
  private final ExecutorService readers = Executors.newFixedThreadPool(2, daemons("log-read-%d"));
  private final ScheduledExecutorService upkeep =
      Executors.newSingleThreadScheduledExecutor(daemons("log-upkeep"));
  private volatile LongConsumer onSynced = ticket -> {};
  private volatile BiConsumer<Integer, Long> onCutWanted = (group, index) -> {};
  private volatile BiConsumer<Integer, DamagedDataException> onDamage = (group, damage) -> {};
  private volatile long syncedTicket;
  private volatile boolean closed;

  private NodeDisk(Path data, Opened opened, Notes notes, LogOpening opening, Health health) {
    this.data = data;
    this.notes = notes;
    log = opened.log();
    found = opened.found();
    syncedTicket = opened.syncedTicket();
    logNotes = opening.notes();
    held = new HeldGroups(notes);
    latch = health.latch();
    times = health.condition().writes();
    files = new LogUpkeep(log, opening.settings().segmentBytes(), health::room, this::hasStopped);
    index = IndexBudget.of(log);
    stragglers =
        new Stragglers(log, this::wake, (group, found) -> onDamage.accept(group, damageOf(found)));
    watch = health.watchdog().watch("a write to the log", writing);
  }

  /** Whether that folder of shards has such a log. */
  public static boolean isIn(Path data) {
    return Files.exists(logIn(data));
  }

  public static Path logIn(Path data) {
    return data.resolve("log");
  }

  /** Those that may have a folder there. */
  public static List<Integer> groupsIn(Path data) throws IOException {
    Stream<Integer> shards =
        MoreFiles.listFiles(data).stream()
            .map(folder -> SHARD_FOLDER.matcher(folder.getFileName().toString()))
            .filter(Matcher::matches)
            .map(name -> Integer.valueOf(name.group(1)));
    return Stream.concat(shards.sorted(), Stream.of(Charters.PLACEMENT_GROUP)).toList();
  }

  public static Path folderOf(Path data, int group) {
    return data.resolve(
        group == Charters.PLACEMENT_GROUP ? "placement" : "shard-" + group + "/replica");
  }

  /**
   * @param data the folder of the node's shards
   * @param noteFolder in memory, and this node's alone. Without one, every start is guarded.
   * @throws UncheckedIOException if the disk fails, or a group's only replica is damaged
   */
  public static NodeDisk open(
      Path data, Charter charter, String self, Optional<Path> noteFolder, Health health) {
    String node = charter.getClusterId() + " " + charter.getFoundingId() + " " + self;
    Notes notes = Notes.open(noteFolder, Hashing.sha256().hashString(node, UTF_8).asLong());
    Disk files = new FileDisk(logIn(data));
    return open(data, files, SETTINGS, notes, SoleReplica.groupsOf(self, charter), health);
  }

  static NodeDisk open(
      Path data,
      Disk files,
      LogSettings settings,
      Notes notes,
      Set<Integer> soleGroups,
      Health health) {
    health.latch().whenTripped(notes::diskFailed);
    Disk patchy = new PatchyDisk(files, health::diskWorks);
    LogOpening opening =
        new LogOpening(logIn(data), patchy, settings, new LogNotes(notes), soleGroups);
    try {
      return new NodeDisk(data, opening.open(), notes, opening, health).start();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open the log in " + data + ": " + e.getMessage(), e);
    }
  }

  public Map<Integer, Found> found() {
    return found;
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  /** For that group's files, apart from its records in the log. */
  public Path folderOf(int group) {
    return folderOf(data, group);
  }

  public Notes notes() {
    return notes;
  }

  public HeldGroups held() {
    return held;
  }

  /** It is kept, in memory, when this returns. */
  public void note(int group, long history, Note note) {
    if (!closed) {
      logNotes.keep(group, history, note);
    }
  }

  /** The same for a replica that has promised nothing since it opened. */
  public void noteWaiting(int group, long history, Note note) {
    if (!closed) {
      logNotes.keepWhileWaiting(group, history, note);
    }
  }

  /** A disk that is put back in place of this one would not know of the seal. */
  public void noteSeal(int group) {
    logNotes.vouchForNoOtherLog(group);
    held.add(group);
  }

  /** Whether the group has had a replica here since the last boot, on whatever disk. */
  public boolean hasNoted(int group) {
    return logNotes.mention(group);
  }

  /** Returns the record's ticket. It is written after the next {@link #wake}. */
  public long append(int group, LogRecord record) {
    return log.append(group, record);
  }

  public void wake() {
    LockSupport.unpark(writer);
  }

  public long syncedTicket() {
    return syncedTicket;
  }

  /** The listener runs on the writer's thread. */
  public void whenSynced(LongConsumer listener) {
    onSynced = listener;
  }

  /** The listener hears, again and again, up to which entry a group should cut its log. */
  public void whenCutWanted(BiConsumer<Integer, Long> listener) {
    onCutWanted = listener;
  }

  /** Whether the heap allows that the log is kept for a follower that is behind. */
  public boolean hasRoomInIndex() {
    return index.hasRoom();
  }

  /** For damage that the log comes upon by itself. */
  public void whenDamaged(BiConsumer<Integer, DamagedDataException> listener) {
    onDamage = listener;
  }

  /** It fails with a {@link DamagedDataException} for an entry that is not what was written. */
  public CompletableFuture<List<Entry>> read(int group, long fromIndex, int maxBytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return log.read(group, fromIndex, maxBytes);
          } catch (DamagedLogException e) {
            throw damageOf(e);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        readers);
  }

  /** As {@link SegmentedLog#placesOf}. */
  public List<EntryPlace> placesOf(int group, long[] indexes) {
    return log.placesOf(group, indexes);
  }

  /** As {@link SegmentedLog#carries}. */
  public long carries() {
    return log.carries();
  }

  /**
   * Takes a step towards a log without its files up to that one. It moves on by two, since a file
   * of kept updates also holds the one before the first that it points into.
   */
  public void turnOver(long throughSequence, boolean dropsSpares) {
    upkeep.execute(
        () -> {
          try {
            if (!hasStopped()) {
              if (dropsSpares) {
                log.keepSparesWithin(0);
              }
              log.moveOnTo(throughSequence + 2);
              wake();
              log.cutsToFree(throughSequence).forEach(onCutWanted);
            }
          } catch (IOException | RuntimeException | Error e) {
            fail(e);
          }
        });
  }

  /** Drops what is not synced. */
  @Override
  public void close() {
    closed = true;
    wake();
    Uninterruptibles.joinUninterruptibly(writer);
    for (ExecutorService threads : List.of(readers, upkeep)) {
      threads.shutdown();
      Uninterruptibles.awaitTerminationUninterruptibly(threads);
    }
    watch.close();
    try {
      log.close();
    } catch (IOException e) {
      LOG.warn("Could not close the log in {}", data, e);
    }
  }

  private NodeDisk start() {
    try {
      for (int group : groupsIn(data)) {
        snapshots.deleteDrafts(group);
      }
    } catch (IOException e) {
      fail(e);
    }
    writer.setDaemon(true);
    writer.start();
    upkeep.scheduleWithFixedDelay(this::keepUp, 0, UPKEEP_MILLIS, TimeUnit.MILLISECONDS);
    return this;
  }

  private void write() {
    try {
      while (!hasStopped()) {
        long startNanos = System.nanoTime();
        writing.begin();
        times.begin(startNanos);
        long ticket = log.flush();
        writing.end();
        if (ticket > syncedTicket) {
          LogSyncs.countSince(startNanos);
          logNotes.synced(ticket);
          syncedTicket = ticket;
          onSynced.accept(ticket);
          times.end(System.nanoTime());
        } else {
          times.cancel();
          LockSupport.park(this);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      writing.end();
      times.cancel();
      fail(e);
    }
  }

  private void keepUp() {
    try {
      if (!hasStopped()) {
        Map<Integer, Long> cuts = files.keepWithinBudget();
        Map<Integer, Long> furthest = new TreeMap<>(cuts);
        index.cuts().forEach((group, through) -> furthest.merge(group, through, Math::max));
        furthest.forEach(onCutWanted);
        stragglers.review(cuts.keySet());
        files.prepareNextFile();
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private static DamagedDataException damageOf(DamagedLogException found) {
    return new DamagedDataException("an entry in the node's log fails its check", found);
  }

  private boolean hasStopped() {
    return closed || latch.isTripped();
  }

  private void fail(Throwable cause) {
    if (!latch.absorbs("Could not write the log in " + data, cause)) {
      throw Fatal.stop("Could not write the log in " + data, cause);
    }
  }

  private static ThreadFactory daemons(String name) {
    return new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build();
  }
}
