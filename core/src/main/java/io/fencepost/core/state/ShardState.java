package io.fencepost.core.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.KeptUpdates;
import io.fencepost.core.port.Splits;
import io.fencepost.core.port.Storage;
import io.fencepost.core.rights.RightsTable;
import io.fencepost.protocol.AccessList;
import io.fencepost.protocol.BeginReign;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import java.util.List;
import java.util.function.Supplier;

/**
 * Everything that a shard has committed. It changes only by replaying the log, which consults no
 * clock and no setting, so leader, follower and a restarted replica all come to the same state.
 */
public final class ShardState {
  /** How long after a leader's last entry a replica may still take it for the leader. */
  private static final long LEADER_MISSED_WITHIN_MILLIS = 2_000;

  /** Between wall clocks that are kept in time. */
  private static final long USUAL_SKEW_MILLIS = 20;

  /** What replay made of an entry. */
  public enum Replayed {
    BEGAN_REIGN,
    APPLIED,
    /** It belongs to a reign that is over, or follows an entry that was lost. */
    SKIPPED,
    /** One of its intents was not saved, which a leader that kept the rules cannot cause. */
    REFUSED_INTENT
  }

  private final Storage storage;
  private final Records records;
  private final Receipts receipts;
  private final ApplyQueues queues;
  private final ReplacedParts replacedParts;
  private final Lineage lineage;
  private RightsTable rights;
  private HashRange range;
  private long reign;
  private long term;
  private long nextSequence;
  private long timeMillis;
  private long tokenCeiling;
  private long wallMillis;
  private long commitMicros;
  private long leaderlessMillis;
  private long leaptMillis;
  private long lastLeap;
  private long lostPastThrough;
  private long firstTokenOfReign;
  private boolean removedADatabase;
  private boolean refusedAnIntent;

  /** The newest of any entry so far, which is what an image needs of its reader. */
  private int format;

  /** The storage must be as it was when the image was taken; both are empty for a new replica. */
  public ShardState(Storage storage, ShardImage image) {
    this.storage = storage;
    format = Math.max(Formats.OLDEST, Formats.checked(image.getFormat()));
    queues = new ApplyQueues(storage, image);
    records = new Records(storage, queues::isListed);
    replacedParts = new ReplacedParts(queues, records, image);
    receipts = new Receipts(storage, image.getReceipts());
    lineage = new Lineage(image.getLineage());
    rights = rightsIn(image.getAccess(), queues);
    range = image.getRange();
    reign = image.getReign();
    term = image.getTerm();
    nextSequence = image.getNextSequence();
    timeMillis = image.getTimeMs();
    tokenCeiling = image.getTokenCeiling();
    wallMillis = image.getWallMs();
    commitMicros = image.getCommitUs();
    leaderlessMillis = image.getLeaderlessMs();
    leaptMillis = image.getLeaptMs();
    lastLeap = image.getLastLeap();
    lostPastThrough = image.getLostPastThrough();
    refusedAnIntent = image.getRefusedAnIntent();
    removedADatabase =
        image.hasRemovedADatabase() ? image.getRemovedADatabase() : queues.version() > 0;
    if (removedADatabase) {
      // The snapshot may be from the middle of pruning.
      records.dropUnlistedParts();
    }
    if (image.getInherited()) {
      keepOnly(range);
    }
  }

  public Records records() {
    return records;
  }

  public Receipts receipts() {
    return receipts;
  }

  public ApplyQueues queues() {
    return queues;
  }

  /** Like the list of databases, they change only as a reign begins. */
  public RightsTable rights() {
    return rights;
  }

  private static RightsTable rightsIn(AccessList access, ApplyQueues queues) {
    return new RightsTable(
        access,
        queues.all().stream()
            .map(ApplyQueue::database)
            .filter(it -> !HistoryEvents.goTo(it))
            .map(Database::getName)
            .toList());
  }

  public ReplacedParts replacedParts() {
    return replacedParts;
  }

  public Lineage lineage() {
    return lineage;
  }

  public HashRange range() {
    return range;
  }

  /** In which the reign began, or 0 if that is unknown. */
  public long term() {
    return term;
  }

  public long reign() {
    return reign;
  }

  public long timeMillis() {
    return timeMillis;
  }

  /**
   * Log time stands still between reigns, which only makes receipts last longer. Apply queues go by
   * log time plus this, so that an update's age includes such a gap, and no leap.
   */
  public long leaderlessMillis() {
    return leaderlessMillis - leaptMillis;
  }

  /** Whether a split there would leave something on either side. */
  public boolean canSplitAt(long hash) {
    return range.getFrom() < hash && hash < range.getUntil();
  }

  /** No token above this has been given out. */
  public long tokenCeiling() {
    return tokenCeiling;
  }

  /** Known only to a replica that has replayed the reign's beginning, as its leader has. */
  public long firstTokenOfReign() {
    return firstTokenOfReign;
  }

  public boolean hasReservedAllTokens() {
    return tokenCeiling == Limits.TOKEN_LIMIT - 1;
  }

  /** Changes whenever the log may have lost entries, and is 0 until then. */
  public long lastLeap() {
    return lastLeap;
  }

  /** The latest reading of the commit clock in the log. */
  public long commitMicros() {
    return commitMicros;
  }

  /**
   * Whether a past whose receipts are lost may have delivered that token to the database. One that
   * was taken back may have got it before its removal.
   */
  public boolean mayBeOfLostPast(Database database, long token) {
    long beforeRemoval = database.getTakenBack() ? lostPastThrough : 0;
    return 0 < token && token <= Math.max(Restored.lostPastThrough(database), beforeRemoval);
  }

  /** For a replica that keeps no confirmed update. */
  public Replayed replay(LogEntry entry, Splits splits) {
    return replay(entry, splits, KeptUpdates.NONE);
  }

  public Replayed replay(LogEntry entry, Splits splits, KeptUpdates kept) {
    format = Math.max(format, Formats.checked(entry.getFormat()));
    if (entry.hasBeginReign()) {
      leaderlessMillis += reign == 0 ? 0 : gapBefore(entry);
      long leapMillis = Math.max(0, entry.getBeginReign().getLeastTimeMs() - timeMillis);
      leaptMillis += leapMillis;
      leapInTime(leapMillis);
      boolean isOverridden = reign > 0 && noteOverride(entry);
      wallMillis = entry.getWallMs();
      noteLeap(entry.getBeginReign().getSkipTokens());
      entry.getLineageNotesList().forEach(note -> lineage.replay(note, reign));
      if (entry.getBeginReign().hasSplit()) {
        divide(entry.getBeginReign(), splits);
      }
      begin(entry.getBeginReign(), isOverridden);
      return Replayed.BEGAN_REIGN;
    }
    if (entry.getReign() != reign || entry.getSequence() != nextSequence) {
      return Replayed.SKIPPED;
    }
    nextSequence++;
    entry.getLineageNotesList().forEach(note -> lineage.replay(note, reign));
    lineage.reached(reign, nextSequence);
    if (entry.getIntentsCount() + entry.getControlsCount() > 0) {
      lineage.savedSomething();
    }
    wallMillis = entry.getWallMs();
    timeMillis = Math.max(timeMillis, entry.getTimeMs());
    reserve(entry.getReserveTokens());
    replacedParts.replay(entry);
    commitMicros = Math.max(commitMicros, commitMicrosOf(entry));
    boolean allSaved = true;
    for (Intent intent : entry.getIntentsList()) {
      if (!save(intent, entry, kept.replayingIndex())) {
        noteRefusal(intent);
        allSaved = false;
      }
    }
    for (Progress progress : entry.getProgressList()) {
      ApplyQueue queue = queues.withId(progress.getDatabase());
      queue.trims().keep(progress, range, wallMillis, kept);
      queue.replay(progress);
      if (progress.hasRewind()) {
        queue.rewinds().replay(progress.getRewind(), tokenCeiling);
      }
    }
    entry.getControlsList().forEach(this::control);
    if (entry.hasBlanking()) {
      Remnants.replay(entry.getBlanking(), storage);
    }
    if (entry.hasHorizon()) {
      receipts.advance(entry.getHorizon(), timeMillis);
    }
    return allSaved ? Replayed.APPLIED : Replayed.REFUSED_INTENT;
  }

  /**
   * Fixes the content now. The bulk of the work is in the supplier, which any thread may call once.
   */
  public Supplier<ShardImage> image() {
    ShardImage.Builder image =
        ShardImage.newBuilder()
            .setFormat(format)
            .setRange(range)
            .setReign(reign)
            .setTerm(term)
            .setNextSequence(nextSequence)
            .setTimeMs(timeMillis)
            .setTokenCeiling(tokenCeiling)
            .setWallMs(wallMillis)
            .setCommitUs(commitMicros)
            .setLeaderlessMs(leaderlessMillis)
            .setLeaptMs(leaptMillis)
            .setLastLeap(lastLeap)
            .setLostPastThrough(lostPastThrough)
            .setRemovedADatabase(removedADatabase)
            .setRefusedAnIntent(refusedAnIntent)
            .setDatabasesVersion(queues.version())
            .setReceipts(receipts.image());
    if (rights.list().getRulesCount() > 0) {
      image.setAccess(rights.list());
    }
    replacedParts.addTo(image);
    image.setLineage(lineage.image());
    List<Supplier<QueueImage>> queueImages = queues.all().stream().map(ApplyQueue::image).toList();
    return () -> image.addAllQueues(queueImages.stream().map(Supplier::get).toList()).build();
  }

  /**
   * What a new leader should log as the time since the last one. Replay takes a wall clock that is
   * even a millisecond behind that figure for a wrong one, and would then add seconds to each age.
   */
  public long fitGap(long leastMillis, long wallNowMillis) {
    long byWallClocks = millisSinceLastEntry(wallNowMillis);
    return leastMillis - byWallClocks <= USUAL_SKEW_MILLIS
        ? Math.min(leastMillis, byWallClocks)
        : leastMillis;
  }

  public long millisSinceLastEntry(long wallNowMillis) {
    return Math.max(0, wallNowMillis - wallMillis);
  }

  /** Two nodes' wall clocks may be hours apart, so they decide only what nothing else can. */
  private long gapBefore(LogEntry entry) {
    long byWallClocks = millisSinceLastEntry(entry.getWallMs());
    if (!entry.getBeginReign().hasSinceLastLeaderMs()) {
      return byWallClocks;
    }
    long least = entry.getBeginReign().getSinceLastLeaderMs();
    long most = least + LEADER_MISSED_WITHIN_MILLIS;
    return least <= byWallClocks && byWallClocks <= most ? byWallClocks : most;
  }

  /**
   * An override sets the log's time back with the log. It catches up here, so that the write ids of
   * the lost past lie before it. An operator may also end the comparing of rows that cannot be
   * read, and any entity may then have lost receipts.
   *
   * @return whether the entry is the first after an override
   */
  private boolean noteOverride(LogEntry entry) {
    BeginReign begin = entry.getBeginReign();
    boolean isOverridden = false;
    for (Database next : begin.getDatabasesList()) {
      if (begin.getDatabasesVersion() > queues.version() && queues.isListed(next.getId())) {
        long through = queues.withId(next.getId()).database().getOverriddenThrough();
        isOverridden |= next.getOverriddenThrough() > through;
        if (next.getOverriddenThrough() < through && next.getImporting()) {
          receipts.noteLoss(Receipts.ALL_ENTITIES, next.getId(), through);
        }
      }
    }
    if (isOverridden) {
      // An earlier reign may have ended the outage.
      long leapMillis = Math.max(leaderlessMillis, millisSinceLastEntry(entry.getWallMs()));
      leaderlessMillis -= leapMillis;
      leapInTime(leapMillis);
      receipts.overriddenAt(timeMillis);
    }
    return isOverridden;
  }

  private void leapInTime(long millis) {
    if (millis > 0) {
      timeMillis += millis;
      receipts.leapInTime(millis);
    }
  }

  /** The wall clock tells it from an earlier leap, from the same ceiling, that was lost in turn. */
  private void noteLeap(long skippedTokens) {
    if (skippedTokens > 0) {
      lastLeap = tokenCeiling + skippedTokens + wallMillis;
      queues.all().forEach(ApplyQueue::voidImportBookmark);
    }
  }

  /** Both go on from the same token ceiling, receipts and log time, each in a reign of its own. */
  private void divide(BeginReign begin, Splits splits) {
    long at = begin.getSplit().getAt();
    if (canSplitAt(at)) {
      if (begin.getSplit().getShedsLater()) {
        queues.all().forEach(queue -> queue.beginShedding(range));
      }
      ShardImage.Builder child = image().get().toBuilder().setInherited(true);
      double childsShare = (double) (range.getUntil() - at) / (range.getUntil() - range.getFrom());
      child.setReceipts(receipts.divide(childsShare));
      splits.found(begin.getSplit(), child.setRange(range.toBuilder().setFrom(at)).build());
      keepOnly(range.toBuilder().setUntil(at).build());
    }
  }

  private void keepOnly(HashRange kept) {
    range = kept;
    queues.all().forEach(queue -> queue.keepOnly(kept));
  }

  private void begin(BeginReign begin, boolean isOverridden) {
    boolean wasWaiting = Restored.isAnyAt(Database.RestoreStage.WAITING, queues);
    if (reign == 0) {
      range = begin.getRange();
    }
    if (reign == 0 || begin.getDatabasesVersion() > queues.version()) {
      List<ApplyQueue> before = queues.all();
      for (ApplyQueue queue : before) {
        lostPastThrough = Math.max(lostPastThrough, Restored.lostPastThrough(queue.database()));
      }
      queues.relist(begin.getDatabasesVersion(), begin.getDatabasesList(), tokenCeiling);
      rights = rightsIn(begin.getAccess(), queues);
      replacedParts.relisted(tokenCeiling);
      if (!queues.all().containsAll(before)) {
        removedADatabase = true;
        records.dropUnlistedParts();
      }
    }
    boolean followsOutage =
        begin.getTerm() != term
            && (!begin.hasSinceLastLeaderMs()
                || begin.getSinceLastLeaderMs() > LEADER_MISSED_WITHIN_MILLIS);
    reign++;
    term = begin.getTerm();
    nextSequence = 0;
    begin
        .getDatabasesList()
        .forEach(it -> reserve(Math.max(0, it.getTokensAbove() - tokenCeiling)));
    reserve(begin.getSkipTokens());
    firstTokenOfReign = tokenCeiling + 1;
    if (wasWaiting) {
      receipts.doubtBelow(firstTokenOfReign);
    }
    lineage.beganReign(queues.all(), firstTokenOfReign);
    if (followsOutage) {
      lineage.beganAfterOutage(firstTokenOfReign);
    }
    queues
        .all()
        .forEach(
            it -> it.earlierOffers().beganReign(firstTokenOfReign, wasWaiting || isOverridden));
    reserve(begin.getReserveTokens());
  }

  /** Thousands of overrides could use them all up. That must end only the shard's writes. */
  private void reserve(long tokens) {
    tokenCeiling = Math.min(tokenCeiling + tokens, Limits.TOKEN_LIMIT - 1);
  }

  static long commitMicrosOf(LogEntry entry) {
    return entry.getWallMs() * 1_000 + entry.getWallMoreUs();
  }

  private boolean save(Intent intent, LogEntry entry, long index) {
    String entity = intent.getEntity();
    for (Receipt receipt : intent.getReceiptsList()) {
      // A commit's identity is its token, and a second copy of one fails the version check.
      if (!receipt.hasToken() && receipts.find(entity, receipt) != null) {
        return false;
      }
    }
    if (intent.getStepsCount() > 0 && !update(intent, entry, index)) {
      return false;
    }
    for (Receipt receipt : intent.getReceiptsList()) {
      receipts.put(entity, receipt, timeMillis);
    }
    intent.getStepsList().forEach(step -> noteDeletions(entity, step));
    return true;
  }

  private void noteDeletions(String entity, Step step) {
    for (StepPart part : step.getPartsList()) {
      if (part.getValue().isEmpty() && !part.getAdopted() && !part.getKeepsValue()) {
        receipts.noteDeletion(entity, part.getDatabase(), step.getToken());
      }
    }
  }

  /**
   * A leader builds only on versions that it has replayed. If this replica has refused nothing so
   * far, it has replayed that version too, and has lost it since. Any other refusal may be the
   * leader's fault, and must not stop all the sound replicas.
   */
  private void noteRefusal(Intent intent) {
    checkState(
        refusedAnIntent || intent.getBaseVersion() <= records.read(intent.getEntity()).getVersion(),
        "This replica has lost the update with token %s. Start the node again. If it stops here"
            + " again while the others serve, start it on an empty folder.",
        intent.getBaseVersion());
    refusedAnIntent = true;
  }

  private boolean update(Intent intent, LogEntry entry, long index) {
    RecordDraft before = replacedParts.before(intent);
    if (!records.amend(intent)) {
      return false;
    }
    long queuedMillis = timeMillis + leaderlessMillis();
    for (Step step : intent.getStepsList()) {
      for (StepPart part : step.getPartsList()) {
        ByteString replaced =
            replacedParts.replace(before, intent.getEntity(), step.getToken(), part);
        if (part.getAdopted()) {
          noteAdoption(intent.getEntity(), part, step.getToken());
          continue;
        }
        ApplyQueue queue = queues.withId(part.getDatabase());
        long position = queue.line().end();
        queue.add(
            QueueEntry.of(
                position, entry, index, intent.getEntity(), step, part, replaced, queuedMillis));
      }
    }
    return true;
  }

  /** A row with a token from before a leap was written by a past whose receipts are lost. */
  private void noteAdoption(String entity, StepPart part, long token) {
    queues.withId(part.getDatabase()).witnesses().adopted(token);
    if (mayBeOfLostPast(queues.withId(part.getDatabase()).database(), part.getPrevious())) {
      receipts.noteLoss(entity, part.getDatabase(), part.getPrevious());
    }
  }

  private void control(QueueControl control) {
    ApplyQueue queue = queues.named(control.getDatabase());
    if (queue != null) {
      queue.replay(control);
    }
  }
}
