package io.fencepost.core.state;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says which queued updates keep the part that they replace. A table tells by a digest whether
 * someone else has changed a row, but has none for a row that was imported, or that was last
 * written by an earlier version or under another mapping. That entity's next update lets it compare
 * the row with the part instead. See journal/changed-rows.md.
 *
 * <p>A part that follows a queued update with only events keeps it too. Those events must find that
 * part, and if the database loses it, no other copy is left. The same goes for an imported row that
 * a department's statement is to build on, and for a deletion with events, which run before it.
 */
public final class ReplacedParts {
  private static final long NOT_BEGUN = -1;

  private final ApplyQueues queues;
  private final Records records;

  private final Set<Integer> keepingParts = new TreeSet<>();

  /** The parts with higher tokens were committed under the present list, and get their digests. */
  private long digestsAfter;

  /** Of the entry that is being replayed. Earlier formats counted a deletion's bytes without. */
  private boolean keepsDeletedParts;

  ReplacedParts(ApplyQueues queues, Records records, ShardImage image) {
    this.queues = queues;
    this.records = records;
    keepingParts.addAll(image.getKeepingPartsList());
    digestsAfter = image.hasDigestsAfter() ? image.getDigestsAfter() : NOT_BEGUN;
  }

  /** Whether a leader is to log {@code digests_after}. */
  public boolean awaitsBeginning() {
    return digestsAfter == NOT_BEGUN
        && queues.all().stream().anyMatch(queue -> keepsDigests(queue.database()));
  }

  /** For a leader whose replicas can all follow: adds what must be logged with that intent. */
  public void announce(Intent intent, LogEntry.Builder entry) {
    for (Step step : intent.getStepsList()) {
      for (StepPart part : step.getPartsList()) {
        if ((part.getKeepsValue() || buildsOnImportedRow(part))
            && !keepingParts.contains(part.getDatabase())) {
          entry.addKeepingParts(part.getDatabase());
        }
      }
    }
  }

  void replay(LogEntry entry) {
    keepsDeletedParts = entry.getFormat() >= Formats.KEEPS_DELETED_PARTS;
    keepingParts.addAll(entry.getKeepingPartsList());
    if (entry.hasDigestsAfter()) {
      digestsAfter = entry.getDigestsAfter();
    }
  }

  /** A mapping may have changed, or an import may have ended. */
  void relisted(long tokenCeiling) {
    if (digestsAfter != NOT_BEGUN) {
      digestsAfter = tokenCeiling;
    }
  }

  /** The record that the intent is about to change. It is read only if some update needs it. */
  @Nullable RecordDraft before(Intent intent) {
    boolean hasEvents = false;
    for (Step step : intent.getStepsList()) {
      for (StepPart part : step.getPartsList()) {
        if (isNeededBy(intent.getEntity(), part) || (hasEvents && mayFollowEvents(part))) {
          return new RecordDraft(records.read(intent.getEntity()));
        }
        hasEvents |= part.getKeepsValue();
      }
    }
    return null;
  }

  /** Takes the result of {@link #before} and each of the intent's parts in turn. */
  @Nullable ByteString replace(
      @Nullable RecordDraft record, String entity, long token, StepPart part) {
    if (record == null) {
      return null;
    }
    ByteString replaced = record.value(part.getDatabase());
    record.put(token, part);
    // A copy, since the value would keep its whole record in memory.
    return isNeededBy(entity, part) ? ByteString.copyFrom(replaced.asReadOnlyByteBuffer()) : null;
  }

  void addTo(ShardImage.Builder image) {
    image.addAllKeepingParts(keepingParts);
    if (digestsAfter != NOT_BEGUN) {
      image.setDigestsAfter(digestsAfter);
    }
  }

  private boolean isNeededBy(String entity, StepPart part) {
    if (part.getFirst() || part.getAdopted()) {
      return false;
    }
    return mayLackDigest(part)
        || (keepsDeletedParts && deletesAfterEvents(part))
        || (buildsOnImportedRow(part) && keepingParts.contains(part.getDatabase()))
        || (mayFollowEvents(part)
            && queues.withId(part.getDatabase()).holdsOnlyEvents(entity, part.getPrevious()));
  }

  private static boolean deletesAfterEvents(StepPart part) {
    return part.getEventsCount() > 0 && !part.getKeepsValue() && part.getValue().isEmpty();
  }

  private boolean buildsOnImportedRow(StepPart part) {
    return part.getPrevious() == 0
        && !part.getFirst()
        && !part.getAdopted()
        && queues.withId(part.getDatabase()).database().getJdbc().hasStatements();
  }

  private boolean mayFollowEvents(StepPart part) {
    return !part.getKeepsValue() && keepingParts.contains(part.getDatabase());
  }

  private boolean mayLackDigest(StepPart part) {
    if (digestsAfter == NOT_BEGUN) {
      return false;
    }
    Database database = queues.withId(part.getDatabase()).database();
    return (part.getPrevious() <= digestsAfter || database.getImporting())
        && keepsDigests(database);
  }

  static boolean keepsDigests(Database database) {
    return database.getAddress().startsWith("jdbc:") && !database.getJdbc().hasStatements();
  }
}
