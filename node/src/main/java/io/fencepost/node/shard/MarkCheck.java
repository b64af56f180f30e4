package io.fencepost.node.shard;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.fencepost.core.marks.MarkReadings.Question;
import io.fencepost.node.charter.Histories;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.MarksReport;
import io.fencepost.raft.Glance;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds one replica's elections against the databases' marks. Any thread may call it.
 *
 * <p>It is asked before the log is replayed, so it keeps what it needs of the shard's lineage in a
 * file: the history, and which databases have had a mark or are paused.
 */
final class MarkCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MarkCheck.class);

  /** The guard asks more often than this for as long as one doubt lasts. */
  private static final long DOUBT_ENDS_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final int shard;
  private final Path file;
  private final MarkSurvey survey;
  private final Executor disk;
  private final Object writing = new Object();
  private volatile LineageImage known;
  private volatile List<Database> databases = List.of();
  private volatile long history;

  /** Marks from before it name places in another log, even if no reign has forgiven them yet. */
  private volatile long historyOfLog;

  private Optional<MarksReport> objection = Optional.empty();
  private long sinceNanos;
  private long askedNanos;
  private Optional<MarksReport> refusedVote = Optional.empty();
  private long votedNanos;

  MarkCheck(int shard, ShardFolder folder, MarkSurvey survey, Executor disk) {
    this.shard = shard;
    this.survey = survey;
    this.disk = disk;
    file = folder.lineage();
    known = read(file).orElse(LineageImage.getDefaultInstance());
  }

  /** For each charter. It must have the first before the replica's log is opened. */
  void adopt(Charter charter) {
    databases = charter.getDatabasesList();
    history = Histories.lastOverride(charter);
    historyOfLog = charter.hasHighestToken() ? Histories.of(charter, shard) : 0;
  }

  /** That of the charter, which the shard may not have begun yet. */
  long history() {
    return history;
  }

  /** Whether the best log among the replicas, which ends there, may be elected. It never waits. */
  synchronized boolean allows(long logTerm, long logIndex) {
    long nowNanos = System.nanoTime();
    if (ifRecent(objection, askedNanos).isEmpty()) {
      sinceNanos = nowNanos;
    }
    askedNanos = nowNanos;
    objection = survey.objection(question(logTerm, logIndex, sinceNanos), databases);
    return objection.isEmpty();
  }

  /** For a replica that was away until then. It never waits. */
  synchronized Glance glanceAt(Position log, boolean isBest, long backSinceNanos) {
    Optional<MarksReport> found =
        survey.objectionToVote(question(log.term(), log.index(), backSinceNanos), databases);
    Optional<MarksReport> unreached = found.filter(it -> !it.getUnreachedIn().isEmpty());
    if (isBest || found.isEmpty()) {
      refusedVote = unreached;
      votedNanos = System.nanoTime();
    }
    if (found.isEmpty()) {
      return Glance.PASSES;
    }
    return unreached.isPresent() ? Glance.FAILS : Glance.UNFINISHED;
  }

  synchronized Position furthest() {
    return survey.furthest(question(0, 0, sinceNanos), databases);
  }

  private Question question(long logTerm, long logIndex, long fromNanos) {
    LineageImage.Builder asked =
        known.toBuilder().setHistory(Math.max(known.getHistory(), historyOfLog));
    if (!known.hasChecksum()) {
      databases.forEach(database -> asked.addMarked(database.getId()));
    }
    return new Question(shard, asked.build(), history, fromNanos, logTerm, logIndex);
  }

  /** Present while the guard keeps asking in vain. */
  synchronized Optional<MarksReport> objection() {
    return ifRecent(objection, askedNanos).or(() -> ifRecent(refusedVote, votedNanos));
  }

  private static Optional<MarksReport> ifRecent(Optional<MarksReport> report, long atNanos) {
    return report.filter(it -> System.nanoTime() - atNanos < DOUBT_ENDS_NANOS);
  }

  /**
   * For the shard's thread. A start replays an older lineage first, which takes back no history and
   * no mark.
   */
  void replayed(LineageImage outline) {
    Set<Integer> marked = new TreeSet<>(known.getMarkedList());
    marked.addAll(outline.getMarkedList());
    LineageImage next =
        withChecksum(
            outline(
                Math.max(outline.getHistory(), known.getHistory()),
                marked,
                outline.getPausedList()));
    if (!next.equals(known)) {
      known = next;
      disk.execute(this::write);
    }
  }

  private void write() {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    synchronized (writing) {
      try (FileChannel folder = FileChannel.open(file.resolveSibling("."), READ)) {
        Files.write(draft, known.toByteArray(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(draft, file, ATOMIC_MOVE);
        folder.force(true);
      } catch (IOException e) {
        LOG.warn("Could not write {}: {}. The next start writes it again.", file, e.toString());
      }
    }
  }

  /** Empty if the file is damaged, which is no sign that no database has had a mark. */
  private static Optional<LineageImage> read(Path file) {
    try {
      LineageImage stored = LineageImage.parseFrom(Files.readAllBytes(file));
      LineageImage content =
          outline(stored.getHistory(), stored.getMarkedList(), stored.getPausedList());
      if (!stored.equals(stored.hasChecksum() ? withChecksum(content) : content)) {
        throw new IOException("It does not match its checksum");
      }
      return Optional.of(stored);
    } catch (NoSuchFileException missing) {
      return Optional.of(withChecksum(LineageImage.getDefaultInstance()));
    } catch (IOException e) {
      LOG.warn("Could not read {}: {}. It is made anew from the log.", file, e.toString());
      return Optional.empty();
    }
  }

  private static LineageImage outline(
      long history, Iterable<Integer> marked, List<Integer> paused) {
    return LineageImage.newBuilder()
        .setHistory(history)
        .addAllMarked(marked)
        .addAllPaused(paused)
        .build();
  }

  private static LineageImage withChecksum(LineageImage content) {
    return content.toBuilder()
        .setChecksum(Hashing.crc32c().hashBytes(content.toByteArray()).asInt())
        .build();
  }
}
