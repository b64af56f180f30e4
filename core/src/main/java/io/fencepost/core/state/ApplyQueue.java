package io.fencepost.core.state;

import static java.util.Objects.requireNonNullElse;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.ImportBookmark;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.StoredQueueEntry;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The updates that one database has not yet confirmed: the young in the {@link MemoryQueue}, the
 * old in the {@link Backlog}. Only replay changes it, so it is the same on every replica.
 *
 * <p>What it holds of an entity is always the end of that entity's chain, with nothing missing, and
 * the part in the backlog comes before the part in the line.
 */
public final class ApplyQueue {
  private final long addedAtToken;
  private final MemoryQueue line;
  private final Backlog backlog;
  private final Ages ages;
  private final Witnesses witnesses;
  private final GivenUp givenUp;
  private final RepairNotes repairNotes;
  private final Resumptions resumptions;
  private final Fates fates;
  private final EarlierOffers earlierOffers;
  private final Setbacks setbacks;
  private final Trims trims;
  private final Rewinds rewinds;
  private final Map<String, Long> letBy;
  private Database database;
  private volatile long remappedAtToken;
  private long backlogBytes;
  private long parked;
  private long unparkings;
  private String sweptTo;
  private long liveFromMillis;
  private ImportBookmark bookmark;
  private boolean paused;
  private boolean fenceMade;
  private int catchUpCap;

  /** Null unless the backlog may hold entries that a split gave away. */
  private @Nullable BacklogEntryId shedTo;

  ApplyQueue(Storage storage, QueueImage image) {
    database = image.getDatabase();
    bookmark = image.getImportBookmark();
    addedAtToken = image.getAddedAtToken();
    remappedAtToken = image.getRemappedAtToken();
    line =
        new MemoryQueue(
            image.getLineList().stream().map(QueueEntry::from).toList(), image.getNextPosition());
    backlog = new Backlog(storage, image);
    ages = new Ages(image.getBacklogFromMsMap());
    witnesses = new Witnesses(image);
    givenUp = new GivenUp(storage, image);
    repairNotes = new RepairNotes(storage, database.getId());
    resumptions = new Resumptions(storage, this, image);
    fates = new Fates(storage, this, image.getHasLinks());
    earlierOffers = new EarlierOffers(backlog, image);
    setbacks = new Setbacks(image);
    letBy = new HashMap<>(image.getLetByMap());
    backlogBytes = image.getBacklogBytes();
    parked = image.getParked();
    sweptTo = image.getSweptTo();
    liveFromMillis = image.getLiveFromMs();
    paused = image.getPaused();
    fenceMade = image.getFenceMade();
    catchUpCap = image.getCatchUpCap();
    trims = new Trims(this, image);
    rewinds = new Rewinds(this, image);
    if (image.hasShedding()) {
      backlog.keepOnly(image.getShedding().getKept());
      shedTo = image.getShedding().getTo();
    }
  }

  public Database database() {
    return database;
  }

  /** False for an update from before this database was added, whatever name it gave. */
  public boolean existedAt(long token) {
    return token > addedAtToken;
  }

  /**
   * Whether a part with that token may have been written to other columns than today's, or by
   * another statement. Its token then says nothing of what the row holds. Workers may ask.
   */
  public boolean predatesMapping(long token) {
    return remappedAtToken > 0 && token <= remappedAtToken;
  }

  /** At the start, unless an import of the database as it is now described has come further. */
  public ImportBookmark importBookmark() {
    return bookmark.getChangedIn() == database.getChangedIn()
        ? bookmark
        : ImportBookmark.newBuilder().setChangedIn(database.getChangedIn()).build();
  }

  /**
   * To be logged when a pause ends. It fits no description of the database, so the next import
   * begins at the start. Its mark, which is negative as no leap is, stops a run from before.
   */
  public ImportBookmark bookmarkAfterPause(long logMillis) {
    return ImportBookmark.newBuilder()
        .setChangedIn(-1)
        .setRows(bookmark.getRows())
        .addLeaps(Long.MIN_VALUE | logMillis)
        .build();
  }

  /** What a run's bookmark must hold, to show that it began after the last pause. */
  public List<Long> pauseMarks() {
    return bookmark.getLeapsList().stream().filter(mark -> mark < 0).distinct().toList();
  }

  public boolean hasBeenUsed() {
    return mayHaveBeenOffered() || bookmark.getRows() > 0;
  }

  /** Once true it stays so: the last witness goes only with an alarm, and returns in its place. */
  public boolean mayHaveBeenOffered() {
    return fenceMade || !witnesses.oldestFirst().isEmpty() || witnesses.alarm().isPresent();
  }

  public MemoryQueue line() {
    return line;
  }

  public Backlog backlog() {
    return backlog;
  }

  public Witnesses witnesses() {
    return witnesses;
  }

  public Trims trims() {
    return trims;
  }

  public Rewinds rewinds() {
    return rewinds;
  }

  public GivenUp givenUp() {
    return givenUp;
  }

  /** What a courier offers for that entry. */
  public Write toWrite(QueueEntry entry) {
    return rewinds.addedTo(withoutRewind(entry));
  }

  private Write withoutRewind(QueueEntry entry) {
    Write write = resumptions.amend(entry, asQueued(entry));
    if (!write.hasReplaces()) {
      return write;
    } else if (entry.previous() == 0) {
      return write.toBuilder().setRowMayBeOlder(witnesses.alarm().isPresent()).build();
    }
    return ReplacedParts.keepsDigests(database) ? write : write.toBuilder().clearReplaces().build();
  }

  /** Only own statements treat a decision otherwise. */
  private Write asQueued(QueueEntry entry) {
    Write write = earlierOffers.addedTo(givenUp.toWrite(entry));
    Decision decision =
        database.getJdbc().hasStatements() ? repairNotes.decisionOf(entry).orElse(null) : null;
    if (decision == null) {
      return write;
    }
    Write.Builder decided = write.toBuilder().setDecision(true);
    boolean meetsWhatWasSeen =
        decision.hasSeen() && decision.getSeen().getToken() == entry.previous();
    return (meetsWhatWasSeen ? decided.setSeen(decision.getSeen()) : decided).build();
  }

  /** Whether an operator has said that later commits may pass that update while it is stuck. */
  public boolean mayBeOvertaken(QueueEntry entry) {
    return letBy.getOrDefault(entry.entity(), 0L) == entry.token();
  }

  public EarlierOffers earlierOffers() {
    return earlierOffers;
  }

  public Setbacks setbacks() {
    return setbacks;
  }

  public Resumptions resumptions() {
    return resumptions;
  }

  public Fates fates() {
    return fates;
  }

  public RepairNotes repairNotes() {
    return repairNotes;
  }

  public long backlogCount() {
    return ages.count();
  }

  public long count() {
    return line.count() + backlogCount();
  }

  public long bytes() {
    return line.bytes() + backlogBytes;
  }

  /** The log time of the oldest entry. */
  public OptionalLong oldestMillis() {
    if (backlogCount() > 0) {
      return ages.oldestMillis();
    }
    QueueEntry first = line.count() == 0 ? null : line.get(line.start());
    return first == null ? OptionalLong.empty() : OptionalLong.of(first.timeMillis());
  }

  public long parked() {
    return parked;
  }

  /** Rises with each record that may have let a parked chain go on. It is not kept in images. */
  public long unparkings() {
    return unparkings;
  }

  public boolean isParked(String entity) {
    return parked > 0 && backlog.isParked(entity);
  }

  /** Empty unless that very update is parked because the database rejected it or fails at it. */
  public Optional<ParkedChain> rejection(String entity, long token) {
    return backlog.parkedChain(entity).filter(it -> it.getToken() == token && mayBeGivenUp(it));
  }

  /** Whether that very update is parked as failing. */
  public boolean failing(String entity, long token) {
    return parked > 0
        && rejection(entity, token)
            .filter(it -> it.getReason() == ParkedChain.Reason.FAILING)
            .isPresent();
  }

  /** Whether the trouble lies with the update, and not with the database's token. */
  public static boolean mayBeGivenUp(ParkedChain chain) {
    return chain.getReason() == ParkedChain.Reason.REJECTED
        || chain.getReason() == ParkedChain.Reason.CONFLICT
        || chain.getReason() == ParkedChain.Reason.UNDECIDED
        || chain.getReason() == ParkedChain.Reason.FAILING;
  }

  /** Updates from this time on are live, and the earlier ones waited for the database. */
  public long liveFromMillis() {
    return liveFromMillis;
  }

  public String sweptTo() {
    return sweptTo;
  }

  /** Meanwhile its counts include entries that another shard delivers. */
  public boolean isShedding() {
    return shedTo != null;
  }

  public BacklogEntryId shedTo() {
    return requireNonNullElse(shedTo, BacklogEntryId.getDefaultInstance());
  }

  /** By an operator, or for a rewind. */
  public boolean isPaused() {
    return paused || rewinds.isUnderWay();
  }

  public boolean isPausedByOperator() {
    return paused;
  }

  public int catchUpCap() {
    return catchUpCap;
  }

  /** Slow: for when a database has answered something unexpected. */
  public boolean holds(String entity, long token) {
    return backlog.holds(entity, token) || line.entry(entity, token) != null;
  }

  /** Slow. Null if it is not queued. */
  @Nullable QueueEntry entry(String entity, long token) {
    QueueEntry shelved = backlog.entry(entity, token);
    return shelved == null ? line.entry(entity, token) : shelved;
  }

  /** Whether that update is queued, and has only events. */
  boolean holdsOnlyEvents(String entity, long token) {
    if (line.holdsOnlyEvents(token)) {
      return true;
    }
    QueueEntry shelved = backlogCount() == 0 ? null : backlog.entry(entity, token);
    return shelved != null && shelved.keepsValue();
  }

  /** Slow: whether that update, which is its entity's oldest, is known to follow a value. */
  public boolean meetsRow(String entity, long token) {
    return next(entity, token - 1)
        .filter(it -> it.token() == token)
        .filter(
            it -> givenUp.find(entity, it.previous()).map(GiveUp::getKeepsRow).orElse(!it.first()))
        .isPresent();
  }

  /** Slow: the entity's oldest queued update above that token. */
  Optional<QueueEntry> next(String entity, long token) {
    List<QueueEntry> entries = new ArrayList<>(line.between(0, line.end()));
    backlog.readChain(entity, token, shelved -> !entries.add(shelved));
    return entries.stream()
        .filter(it -> it.token() > token && it.entity().equals(entity))
        .min(Comparator.comparingLong(QueueEntry::token));
  }

  void add(QueueEntry entry) {
    fates.queueing(entry);
    earlierOffers.queued(entry.token());
    line.add(entry);
  }

  void replay(Progress progress) {
    progress.getEarlierGiveUpsList().forEach(fates::gaveUpEarlier);
    fates.list(progress.getEarlierLossesList());
    for (int i = 0; i < progress.getConfirmedRangesCount(); i += 2) {
      long last = progress.getConfirmedRanges(i + 1);
      for (long position = progress.getConfirmedRanges(i); position <= last; position++) {
        givenUp.trimmed(line.remove(position));
      }
    }
    progress.getConfirmedBacklogList().forEach(this::trim);
    line.between(0, progress.getShelveBelow()).forEach(this::shelve);
    line.closeUp();
    backlog.byTime().replay(progress, backlog, backlogCount() == 0);
    progress.getParkedList().forEach(this::park);
    setbacks.replay(progress, count() == 0);
    liveFromMillis = Math.max(liveFromMillis, progress.getLiveFromMs());
    if (progress.hasSweptTo()) {
      sweptTo = progress.getSweptTo();
    }
    if (progress.hasShed()) {
      shedTo = progress.getShed().getDone() ? null : progress.getShed().getTo();
    }
    witnesses.replay(progress);
    progress.getUnsureGiveUpsList().forEach(fates::doubt);
    fenceMade |= progress.getFenceMade();
    if (progress.hasEpoch() && !isPaused()) {
      rewinds.noteEpoch(progress.getEpoch());
    }
    earlierOffers.replay(progress, count() == 0);
    if (count() == 0) {
      letBy.clear();
    }
  }

  /** It is older than all else of its entity, which goes on from there. */
  void requeue(StoredQueueEntry stored) {
    if (!backlog.holds(stored.getEntity(), stored.getToken())) {
      addToBacklog(
          QueueEntry.from(QueueEntry.SHELVED, stored.getEntity(), stored.getToken(), stored));
      unpark(stored.getEntity());
    }
  }

  void shelveAll() {
    line.between(0, line.end()).forEach(this::shelve);
    line.closeUp();
  }

  void replay(QueueControl control) {
    if (control.getPaused() || control.getFenceWentBack()) {
      rewinds.forgetEpoch(); // Whatever the server shows next may be an operator's doing.
    }
    if (control.hasPaused()) {
      paused = control.getPaused();
    }
    if (control.hasImportBookmark()) {
      bookmark = control.getImportBookmark();
    }
    if (control.hasCatchUpCap()) {
      catchUpCap = control.getCatchUpCap();
    }
    if (control.getRetryParked()) {
      backlog.unparkAll();
      parked = 0;
      unparkings++;
    }
    if (control.hasRetryEntity()) {
      unpark(control.getRetryEntity());
    }
    if (control.hasGiveUp()) {
      giveUp(control.getGiveUp());
    }
    if (control.hasLetBy()) {
      letBy.put(control.getLetBy().getEntity(), control.getLetBy().getToken());
    }
    witnesses.replay(control);
    fates.replay(control);
    earlierOffers.replay(control);
    control.getDecisionsList().forEach(repairNotes::add);
    control.getResumptionsList().forEach(resumptions::add);
    if (control.getRetryResumed()) {
      control.getResumptionsList().forEach(note -> unpark(note.getEntity()));
    }
  }

  /** For a split that is not to read the backlog. */
  void beginShedding(HashRange whole) {
    if (backlogCount() > 0) {
      backlog.keepOnly(whole);
      shedTo = BacklogEntryId.getDefaultInstance();
    }
  }

  /**
   * Forgets the entities that another shard delivers from now on. Unless it is shedding, it reads
   * the whole backlog.
   */
  void keepOnly(HashRange range) {
    backlog.keepOnly(range);
    Predicate<String> givenAway = backlog::isForeign;
    // The other shard takes the other half, so that the database gets no more than before.
    catchUpCap -= catchUpCap / 2;
    for (QueueEntry entry : line.between(0, line.end())) {
      if (givenAway.test(entry.entity())) {
        line.remove(entry.position());
      }
    }
    line.closeUp();
    if (isShedding()) {
      shedTo = BacklogEntryId.getDefaultInstance();
    } else if (backlogCount() > 0) {
      backlog.readAfter(
          "",
          entry -> {
            if (givenAway.test(entry.entity())) {
              trim(entry.entity(), entry.token(), entry.timeMillis(), entry.bytes());
            }
            return true;
          });
    }
    if (parked > 0) {
      parked -= backlog.unparkEach(givenAway);
    }
    givenUp.drop(givenAway);
    repairNotes.keepOnly(range);
    resumptions.keepOnly(range);
    fates.keepOnly(range);
  }

  /** The same database, at another address or with other options. */
  void describeAs(Database changed, long tokenCeiling) {
    if (mayWriteMore(database.getJdbc(), changed.getJdbc())) {
      remappedAtToken = tokenCeiling;
    }
    if (!changed.getAddress().equals(database.getAddress())
        && !changed.getAddress().startsWith("jdbc:")) {
      backlog.byTime().drop(); // A stand-in store would never say that it needs no order.
    }
    database = changed;
  }

  private static boolean mayWriteMore(JdbcOptions before, JdbcOptions after) {
    ColumnMapping old = before.getColumns();
    ColumnMapping both =
        after.getColumns().toBuilder()
            .putAllFields(old.getFieldsMap())
            .putAllFields(after.getColumns().getFieldsMap())
            .build();
    return !both.equals(old)
        || !before.getStatements().getWrite().equals(after.getStatements().getWrite());
  }

  void voidImportBookmark() {
    bookmark = ImportBookmark.getDefaultInstance();
  }

  /** Its database has been removed. */
  void discard() {
    backlog.clear();
    givenUp.drop(entity -> true);
    repairNotes.keepOnly(HashRange.getDefaultInstance());
    resumptions.keepOnly(HashRange.getDefaultInstance());
    fates.keepOnly(HashRange.getDefaultInstance());
  }

  Supplier<QueueImage> image() {
    QueueImage.Builder image =
        QueueImage.newBuilder()
            .setDatabase(database)
            .setImportBookmark(bookmark)
            .setAddedAtToken(addedAtToken)
            .setRemappedAtToken(remappedAtToken)
            .setNextPosition(line.end())
            .setBacklogBytes(backlogBytes)
            .putAllBacklogFromMs(ages.image())
            .setParked(parked)
            .setSweptTo(sweptTo)
            .setLiveFromMs(liveFromMillis)
            .setPaused(paused)
            .setFenceMade(fenceMade)
            .setHasLinks(fates.hasLinks())
            .setCatchUpCap(catchUpCap);
    if (shedTo != null) {
      image.getSheddingBuilder().setKept(backlog.kept()).setTo(shedTo);
    }
    backlog.byTime().addTo(image);
    trims.addTo(image);
    rewinds.addTo(image);
    resumptions.addTo(image);
    witnesses.addTo(image);
    setbacks.addTo(image);
    givenUp.addTo(image);
    earlierOffers.addTo(image);
    image.putAllLetBy(letBy);
    List<QueueEntry> entries = line.between(0, line.end());
    return () -> image.addAllLine(entries.stream().map(QueueEntry::toStored).toList()).build();
  }

  private void shelve(QueueEntry entry) {
    line.remove(entry.position());
    addToBacklog(entry);
  }

  private void addToBacklog(QueueEntry entry) {
    backlog.add(entry);
    ages.add(entry.timeMillis());
    backlogBytes += entry.bytes();
  }

  private void trim(BacklogEntryId entry) {
    trim(entry.getEntity(), entry.getToken(), entry.getTimeMs(), entry.getBytes());
  }

  private void trim(String entity, long token, long timeMillis, int bytes) {
    backlog.remove(entity, token, timeMillis);
    givenUp.trimmed(entity, token);
    ages.remove(timeMillis);
    backlogBytes -= bytes;
  }

  private void park(ParkedChain chain) {
    if (!isParked(chain.getEntity())) {
      parked++;
    }
    backlog.park(chain);
  }

  void unpark(String entity) {
    unparkings++;
    if (isParked(entity)) {
      backlog.unpark(entity);
      parked--;
    }
  }

  /** A retry may have come between the leader's look and this record. */
  private void giveUp(GiveUp giveUp) {
    if (rejection(giveUp.getEntity(), giveUp.getToken()).isPresent()
        && resumptions.canSpare(giveUp.getEntity(), giveUp.getToken())) {
      resumptions.spare(giveUp.getEntity(), giveUp.getToken());
      fates.giveUp(giveUp);
      unpark(giveUp.getEntity());
    }
  }
}
