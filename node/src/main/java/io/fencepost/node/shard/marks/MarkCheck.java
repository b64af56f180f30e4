package io.fencepost.node.shard.marks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.marks.MarkReadings.Proof;
import io.fencepost.core.marks.MarkReadings.Question;
import io.fencepost.core.marks.Witnesses;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.shard.LineageFile;
import io.fencepost.node.shard.ShardFolder;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.MarksReport;
import io.fencepost.raft.Doubt;
import io.fencepost.raft.Glance;
import io.fencepost.raft.Position;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds one replica's elections against the databases' marks. Any thread may call it. */
public final class MarkCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MarkCheck.class);

  /** The guard asks more often than this for as long as one doubt lasts. */
  private static final long DOUBT_ENDS_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final int shard;
  private final LineageFile lineage;
  private final MarkSurvey survey;
  private final boolean demandsConfirmation;
  private volatile List<Database> databases = List.of();
  private volatile long history;

  /** Marks from before it name places in another log, even if no reign has forgiven them yet. */
  private volatile long historyOfLog;

  private Optional<MarksReport> objection = Optional.empty();
  private long sinceNanos;
  private long askedNanos;
  private boolean confirmed;
  private Optional<MarksReport> refusedVote = Optional.empty();
  private long votedNanos;

  public MarkCheck(
      int shard,
      ShardFolder folder,
      MarkSurvey survey,
      Executor disk,
      boolean demandsConfirmation) {
    this.shard = shard;
    this.survey = survey;
    this.demandsConfirmation = demandsConfirmation;
    lineage = new LineageFile(folder.lineage(), disk);
  }

  /** For each charter. It must have the first before the replica's log is opened. */
  public void adopt(Charter charter) {
    databases = charter.getDatabasesList();
    history = Histories.lastOverride(charter);
    historyOfLog = charter.hasHighestToken() ? Histories.of(charter, shard) : 0;
  }

  /** That of the charter, which the shard may not have begun yet. */
  public long history() {
    return history;
  }

  /** What this disk says to the other replicas' {@link #allows}. */
  public ByteString witnesses() {
    return lineage.known().toByteString();
  }

  /** Whether the best log among the replicas may be elected. It never waits. */
  public synchronized boolean allows(Doubt doubt) {
    long nowNanos = System.nanoTime();
    if (ifRecent(objection, askedNanos).isEmpty()) {
      sinceNanos = nowNanos;
      confirmed = false;
    }
    askedNanos = nowNanos;
    Question question = question(withLatestOf(doubt.witnesses()), doubt.best(), sinceNanos);
    objection = survey.objection(question, proofFor(doubt), databases);
    return objection.isEmpty();
  }

  /**
   * Takes an operator's word that the disks are the latest, for the wait that is under way and no
   * other. Returns whether there is one.
   */
  public synchronized boolean confirmDisks() {
    boolean waits = ifRecent(objection, askedNanos).isPresent();
    if (waits && !confirmed) {
      LOG.warn("An operator has confirmed that the disks of shard {} are no copies", shard);
    }
    confirmed = waits;
    return waits;
  }

  /** For a replica that was away until then. It never waits. */
  public synchronized Glance glanceAt(Position log, boolean isBest, long backSinceNanos) {
    Optional<MarksReport> found =
        survey.objectionToVote(question(lineage.known(), log, backSinceNanos), databases);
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

  public synchronized Position furthest() {
    return survey.furthest(question(lineage.known(), Position.NONE, sinceNanos), databases);
  }

  /** Present while the guard keeps asking in vain. */
  public synchronized Optional<MarksReport> objection() {
    return ifRecent(objection, askedNanos).or(() -> ifRecent(refusedVote, votedNanos));
  }

  /** For the shard's thread, which has loaded a snapshot. */
  public void restored(LineageImage outline) {
    lineage.take(outline, /* skipped= */ true);
  }

  /** For the shard's thread. */
  public void replayed(LineageImage outline) {
    boolean had = hasWitness();
    lineage.take(outline, /* skipped= */ false);
    if (had && !hasWitness()) {
      LOG.warn(
          "No database takes the marks of shard {}. Until one does, a reboot of most of its machines waits for `fencepost nodes confirm-disks`",
          shard);
    } else if (!had && hasWitness()) {
      LOG.info("A database takes the marks of shard {} again", shard);
    }
  }

  private boolean hasWitness() {
    return !Witnesses.among(databases, lineage.known()).isEmpty();
  }

  private Proof proofFor(Doubt doubt) {
    if (confirmed) {
      return Proof.GIVEN;
    } else if (!doubt.restsOnDisks()) {
      return Proof.ANY_DATABASE;
    }
    return demandsConfirmation ? Proof.OPERATOR : Proof.WITNESS;
  }

  /** An older disk would name a database that had long been silent when the best log ended. */
  private LineageImage withLatestOf(List<ByteString> outlines) {
    LineageImage own = lineage.known();
    LineageImage latest =
        outlines.stream()
            .map(MarkCheck::parse)
            .filter(it -> Witnesses.BY_AGE.compare(it, own) > 0)
            .max(Witnesses.BY_AGE)
            .orElse(own);
    return own.toBuilder()
        .addAllMarked(latest.getMarkedList())
        .putAllAddresses(latest.getAddressesMap())
        .clearPaused()
        .addAllPaused(latest.getPausedList())
        .clearSilent()
        .addAllSilent(latest.getSilentList())
        .build();
  }

  private static LineageImage parse(ByteString outline) {
    try {
      return LineageImage.parseFrom(outline);
    } catch (InvalidProtocolBufferException unreadable) {
      return LineageImage.getDefaultInstance();
    }
  }

  private Question question(LineageImage known, Position log, long fromNanos) {
    LineageImage.Builder asked =
        known.toBuilder().setHistory(Math.max(known.getHistory(), historyOfLog));
    if (!known.hasChecksum()) {
      databases.forEach(database -> asked.addMarked(database.getId()));
    }
    return new Question(shard, asked.build(), history, fromNanos, log.term(), log.index());
  }

  private static Optional<MarksReport> ifRecent(Optional<MarksReport> report, long atNanos) {
    return report.filter(it -> System.nanoTime() - atNanos < DOUBT_ENDS_NANOS);
  }
}
