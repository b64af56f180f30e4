package io.fencepost.core.state;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.core.base.Failures;
import io.fencepost.protocol.BeginReign;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;

/**
 * The formats of log entries, images and charters. In a rolling upgrade a new node leads old ones,
 * and those stop at a format that they do not know. So an entry carries the oldest format that can
 * replay it, an image the newest of the entries behind it, and a format may be used only once the
 * cluster has {@linkplain #reachedBy reached} it: placement writes that into the charter when every
 * member has said that it reads the format.
 *
 * <p>To add something that an older replica could not read, or would replay differently:
 *
 * <ol>
 *   <li>Return its format from the {@code neededBy} method of the message that carries it. For an
 *       operator's {@link QueueControl} or {@link PlacementChange} that is all: the command is then
 *       refused until all nodes are upgraded, with the names of those that are not.
 *   <li>What a leader logs of its own accord, it logs only if {@code ProgressLog.mayLog(format)}
 *       says so, and it does without until then. A leader that forgets to ask stops, rather than
 *       stop its followers. The answer can change from no to yes in mid-reign, but never back.
 *   <li>What placement writes into the charter of its own accord, it writes only if {@code
 *       reachedBy(charter)} is high enough. A node drops every field that it does not know, from
 *       what it receives and from what it reads, and so cannot carry one for a newer node.
 *   <li>Let replay and images go by the entry alone. An image's new field must follow from an entry
 *       of the new format, or else be one that an older replica may lose.
 * </ol>
 *
 * A test sets the format with {@code Shard.limitFormat}.
 */
public final class Formats {
  /** What every version reads, and so all that may be assumed of a node that does not say. */
  public static final int USUAL = 3;

  /** Changes to the list of databases, imports, missed splits, and retrying one entity. */
  public static final int REAL_DATABASES = 4;

  /** A split that leaves the backlogs to be divided afterwards. */
  public static final int SHEDDING = 5;

  /** A split after an override, whose child's log does not begin at index 1. */
  public static final int LEAPING_CHILDREN = 5;

  /** A charter that lists overrides. An override raises it without asking the silent nodes. */
  public static final int LISTED_OVERRIDES = 5;

  /** Chains that are parked as failing, which an older replica would not let be given up. */
  public static final int FAILING_CHAINS = 5;

  /** Its token may go into a table of the database's that an older leader does not look at. */
  public static final int GIVING_UP = 5;

  /** A charter whose founding id is part of its groups' names. */
  public static final int FOUNDING_IDS = 5;

  /** A charter from before those, with an id for clients. An older node would drop it. */
  public static final int LATE_FOUNDING_IDS = 8;

  /** A charter that records that an operator has split a shard. */
  public static final int SPLITS_BY_HAND = 5;

  /** A database's own statements that read, or its import. An older node would drop the one. */
  public static final int READING_STATEMENTS = 6;

  /** Chains that are parked for a conflict, and shards that merge their updates. */
  public static final int CONFLICTS = 6;

  /** The losses and decisions that repairs note, which an older replica would not keep. */
  public static final int REPAIR_NOTES = 6;

  /**
   * Chains that are parked for a changed row, updates that keep the part that they replace, and
   * columns that are being adopted. An older leader would overwrite those rows.
   */
  public static final int CHANGED_ROWS = 6;

  /** A reign's name, without which its marks in the databases would pass for a lost past's. */
  public static final int MARKS = 6;

  /** Updates with events, and options that name their types. An older node would drop both. */
  public static final int EVENTS = 7;

  /** Waiting for delivery, and so the note of a loss for each update that is given up. */
  public static final int WAITING = 7;

  /** Write ids over HTTP. An older node would file their receipts as those of keys. */
  public static final int DATED_KEYS = 8;

  /** Repairs that hold only for the row that was looked at. An older node would drop the terms. */
  public static final int CONDITIONAL_REPAIRS = 8;

  /** Losses that are unsure, withdrawn, or kept once accepted. An older replica would not tell. */
  public static final int FATES = 8;

  /** A database whose entities are declared independent. An older node would drop that. */
  public static final int DECLARATIONS = 8;

  /** Updates that may have arrived before their fence went back. An older leader would run them. */
  public static final int UNDECIDED = 8;

  /** Marks that say that nothing was saved since an upgrade. An older node would drop that. */
  public static final int IDLE_MARKS = 8;

  /** Parts that are compared with their rows after an override. An older node would serve them. */
  public static final int COMPARING_OVERRIDES = 8;

  /** Notes of how a chain goes on after a repair, and the parts that are kept for queued events. */
  public static final int RESUMPTIONS = 8;

  /** A charter that says whose fence a database has inherited. */
  public static final int FORMER_FENCES = 8;

  /** Updates that tell their databases of their keys. An older node would read those as marks. */
  public static final int KEY_TRACES = 8;

  /** A leap of the log's time at a take-over. An older replica would not make it. */
  public static final int LEAPING_TIME = 8;

  /** Adoptions of a row's token alone. An older replica would give the part another token. */
  public static final int ADOPTED_TOKENS = 8;

  /**
   * All nodes stop for the upgrade to this one. No node of an earlier one can be a peer or open a
   * folder again, so what it brings needs no gate.
   */
  public static final int ONE_ENGINE = 9;

  /** The newest that this version reads. Since format 5, nodes say so. */
  public static final int NEWEST = 9;

  /** Only a node can add which of its peers are old. */
  public static final Failure NOT_REACHED =
      Failures.ofThisCopy(
          Code.PRECONDITION_FAILED, "Nothing was changed, because an upgrade is unfinished.");

  private Formats() {}

  /**
   * The newest format that the cluster may use. A charter from before nodes said what they read may
   * show by itself that format 4 is in use.
   */
  public static int reachedBy(Charter charter) {
    boolean usesRealDatabases =
        charter.getDatabasesVersion() > 0
            || charter.getDatabasesList().stream().anyMatch(Database::getImporting);
    return Math.max(charter.getFormat(), usesRealDatabases ? REAL_DATABASES : USUAL);
  }

  public static LogEntry stamp(LogEntry.Builder entry) {
    return entry.setFormat(neededBy(entry)).build();
  }

  public static int neededBy(PlacementChange change) {
    if (change.hasAddDatabase() || change.hasReplaceDatabase()) {
      Database wish =
          change.hasAddDatabase() ? change.getAddDatabase() : change.getReplaceDatabase();
      return Math.max(REAL_DATABASES, neededBy(wish));
    }
    return change.hasRemoveDatabase() ? REAL_DATABASES : USUAL;
  }

  public static int neededBy(Database database) {
    if (database.getJdbc().getIndependentEntities()) {
      return DECLARATIONS;
    }
    if (database.getTakenBack()) {
      return KEY_TRACES;
    }
    if (database.getJdbc().getEventsCount() > 0 || database.getTokensAbove() > 0) {
      return EVENTS;
    }
    if (database.getAdoptingColumnsCount() > 0) {
      return CHANGED_ROWS;
    }
    boolean readsStatements =
        database.getJdbc().hasStatements()
            && (database.getImporting() || !database.getJdbc().getStatements().getRead().isBlank());
    return readsStatements ? READING_STATEMENTS : USUAL;
  }

  public static int neededBy(QueueControl control) {
    if (EarlierOffers.areJudgedBy(control)) {
      return UNDECIDED;
    }
    if (control.getResumptionsCount() > 0) {
      return RESUMPTIONS;
    }
    if (control.getAcceptedLossesCount() + control.getWithdrawnLossesCount() > 0
        || control.getLossesList().stream().anyMatch(Loss::getUnsure)) {
      return FATES;
    }
    if (control.getDecisionsList().stream().anyMatch(Decision::hasSeen)) {
      return CONDITIONAL_REPAIRS;
    }
    if (control.getGiveUp().getNotesLoss()) {
      return WAITING;
    }
    if (control.getLossesCount() + control.getForgottenLossesCount() + control.getDecisionsCount()
        > 0) {
      return REPAIR_NOTES;
    }
    if (control.hasGiveUp()) {
      return GIVING_UP;
    }
    return control.hasRetryEntity() || control.hasImportBookmark() ? REAL_DATABASES : USUAL;
  }

  static int checked(int format) {
    checkState(
        format <= NEWEST,
        "The shard's data has format %s, but this version of Fencepost reads only up to %s."
            + " Upgrade this node.",
        format,
        NEWEST);
    return format;
  }

  /**
   * Witnesses and their alarms do not count. Nobody asks for them, and a replica that passes over
   * them has the same records and queues. Nor does the mark on a part's first update: a replica
   * that passes over it has the same updates to deliver, and offers them as its version always did.
   * Nor does the note that a fence was made, which a leader that lacks it logs again. Nor does the
   * trace of a key, which only the databases heed.
   */
  private static int neededBy(LogEntry.Builder entry) {
    int format = entry.hasDigestsAfter() ? CHANGED_ROWS : neededBy(entry.getBeginReign());
    if (entry.getLineageNotesCount() > 0) {
      format = Math.max(format, MARKS);
    }
    if (entry.getKeepingPartsCount() > 0) {
      format = Math.max(format, RESUMPTIONS);
    }
    for (QueueControl control : entry.getControlsList()) {
      format = Math.max(format, neededBy(control));
    }
    for (Progress progress : entry.getProgressList()) {
      format = Math.max(format, neededBy(progress));
    }
    for (Intent intent : entry.getIntentsList()) {
      format = Math.max(format, neededBy(intent));
    }
    return format;
  }

  private static int neededBy(BeginReign begin) {
    if (begin.getLeastTimeMs() > 0) {
      return LEAPING_TIME;
    }
    if (begin.getDatabasesList().stream().anyMatch(it -> it.getJdbc().getEventsCount() > 0)) {
      return EVENTS;
    }
    if (begin.getSplit().getShedsLater()) {
      return SHEDDING; // The records that shed come only after this one, so they need no stamp.
    }
    if (begin.getSplit().getLeaptTerm() > 0) {
      return LEAPING_CHILDREN;
    }
    boolean missedSplit = begin.hasSplit() && begin.getSplit().getVotersCount() == 0;
    return begin.getDatabasesVersion() > 0 || missedSplit ? REAL_DATABASES : USUAL;
  }

  private static int neededBy(Progress progress) {
    if (progress.getDoubtedThrough() > 0) {
      return UNDECIDED;
    }
    if (progress.getUnsureGiveUpsCount() + progress.getEarlierGiveUpsCount() > 0) {
      return FATES;
    }
    if (progress.getParkedList().stream()
        .anyMatch(chain -> chain.getReason() == ParkedChain.Reason.CONFLICT)) {
      return CONFLICTS;
    }
    if (progress.getParkedList().stream()
        .anyMatch(chain -> chain.getReason() == ParkedChain.Reason.ROW_CHANGED)) {
      return CHANGED_ROWS;
    }
    for (ParkedChain chain : progress.getParkedList()) {
      if (chain.getReason() == ParkedChain.Reason.FAILING) {
        return FAILING_CHAINS;
      }
    }
    return USUAL;
  }

  private static int neededBy(Intent intent) {
    int format = USUAL;
    for (Step step : intent.getStepsList()) {
      for (StepPart part : step.getPartsList()) {
        if (part.getEventsCount() > 0) {
          return EVENTS;
        }
        if (part.getAdopted()) {
          format = part.getKeepsValue() ? ADOPTED_TOKENS : REAL_DATABASES;
        }
      }
    }
    return format;
  }
}
